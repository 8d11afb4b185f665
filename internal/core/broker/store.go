package broker

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The broker's tables. Their numbers, keys and values are a stored format.
const (
	waitingTable      = record.BrokerWaiting   // by session and number: a page of items that wait
	flightTable       = record.BrokerInFlight  // by session and number: a page of items that are not acknowledged
	totalsTable       = record.BrokerTable(3)  // the last id, the bytes stored, and the first expiry of a retained message; and pulseKey
	listenerTable     = record.BrokerTable(4)  // by listener: how far its events and batches have come
	batchTable        = record.BrokerBatches   // by listener and number: orders that are not confirmed
	sessionTable      = record.BrokerTable(6)  // by session: its terms, in JSON
	progressTable     = record.BrokerTable(7)  // by session: its queues and packet identifiers
	subscriptionTable = record.BrokerTable(8)  // by session and filter: a subscription, in JSON
	retainedTable     = record.BrokerTable(9)  // by topic: an item
	largeTable        = record.BrokerLarge     // by message: one that is too large to copy
	usesTable         = record.BrokerTable(11) // by message: how many items and batches name it
	departureTable    = record.BrokerTable(12) // by session: a departure, in JSON; since version 5
	trailTable        = record.BrokerTable(13) // by session and number: a page of its last messages; only at version 6
	tableCount        = 14
)

// Saved is the part of a ledger.Ledger that the broker reads.
type Saved interface {
	BrokerValue(table record.BrokerTable, key []byte) []byte
	BrokerPage(table record.BrokerTable, from []byte, n, maxBytes int) (pairs []ledger.Pair, more bool)
	BrokerUser(name string) *record.BrokerUser
	Err() error
}

// store is the saved keys, under the changes that are not saved yet. Nobody modifies a value that it takes or gives.
type store struct {
	saved   Saved
	unsaved [tableCount]map[string]*change
	// open has the changes of the step that is being made, and noted its other writes, encoded.
	open  []*change
	noted []byte
	// bytes is the size of what insert has added, less what remove has taken.
	bytes int64
	// effort measures reads and writes, so that a step can be kept short.
	effort int
	// lastLarge is the id of the last large message that this term has stored.
	lastLarge uint64
	err       error
}

// change is the value that one step gives a key. An empty one deletes it.
type change struct {
	table  record.BrokerTable
	key    string
	value  []byte
	closed bool
}

func numberKey(n uint64) string { return string(binary.BigEndian.AppendUint64(make([]byte, 0, 8), n)) }

func pairKey(owner, n uint64) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), owner), n))
}

func (s *store) get(table record.BrokerTable, key string) (value []byte) {
	if c := s.unsaved[table][key]; c != nil {
		value = c.value
	} else {
		value = s.saved.BrokerValue(table, []byte(key))
	}
	s.effort += keyEffort + len(value)
	return value
}

// need is get for a key that must be there.
func (s *store) need(table record.BrokerTable, key string) []byte {
	value := s.get(table, key)
	if len(value) == 0 {
		s.check(fmt.Errorf("table %d lacks the key %x", table, key))
	}
	return value
}

// put changes a key without counting its size, for values that are small or short-lived.
func (s *store) put(table record.BrokerTable, key string, value []byte) {
	s.effort += keyEffort + len(value)
	c := s.unsaved[table][key]
	if c == nil || c.closed {
		if s.unsaved[table] == nil {
			s.unsaved[table] = map[string]*change{}
		}
		c = &change{table: table, key: key}
		s.unsaved[table][key], s.open = c, append(slices.Grow(s.open, 4), c)
	}
	c.value = value
}

// note is put for a key that only a new broker reads. It keeps neither argument.
func (s *store) note(table record.BrokerTable, key string, value []byte) {
	if s.effort += keyEffort + len(value); s.noted == nil {
		s.noted = wire.Borrow()
	}
	s.noted = record.AppendBrokerWrite(s.noted, table, key, value)
}

// insert adds a key that is not there, and counts its size.
func (s *store) insert(table record.BrokerTable, key string, value []byte) {
	s.bytes += int64(len(key) + len(value))
	s.put(table, key, value)
}

// remove deletes a key that insert has added, given the size of its value.
func (s *store) remove(table record.BrokerTable, key string, size int) {
	s.bytes -= int64(len(key) + size)
	s.put(table, key, nil)
}

// replace changes a counted key that may or may not be there.
func (s *store) replace(table record.BrokerTable, key string, value []byte) {
	if old := s.get(table, key); len(old) > 0 {
		s.remove(table, key, len(old))
	}
	if len(value) > 0 {
		s.insert(table, key, value)
	}
}

// A scan reads so many keys, or so many bytes, at a time.
const scanKeys, scanBytes = 256, 64 << 10

// scanEffort is what even the shortest scan costs, since it goes through all of a table's recent changes.
const scanEffort = 8 << 10

// scan returns about so many of a table's pairs in order, from a key on. If more may follow, next is where to go on.
func (s *store) scan(table record.BrokerTable, from string, count int) (pairs []ledger.Pair, next string, more bool) {
	s.effort += scanEffort
	pairs, more = s.saved.BrokerPage(table, []byte(from), count, scanBytes)
	if more {
		next = string(pairs[len(pairs)-1].Key) + "\x00"
	}
	unsaved := s.unsaved[table]
	pairs = slices.DeleteFunc(pairs, func(p ledger.Pair) bool {
		s.effort += keyEffort + len(p.Value)
		return unsaved[string(p.Key)] != nil
	})
	for key, c := range unsaved {
		if len(c.value) > 0 && key >= from && (!more || key < next) {
			pairs = append(pairs, ledger.Pair{Key: []byte(key), Value: c.value})
		}
	}
	slices.SortFunc(pairs, func(a, b ledger.Pair) int { return bytes.Compare(a.Key, b.Key) })
	return pairs, next, more
}

// allSaved returns a whole table, as it was before any unsaved change.
func (s *store) allSaved(table record.BrokerTable) []ledger.Pair {
	pairs, _ := s.saved.BrokerPage(table, nil, math.MaxInt, math.MaxInt)
	return pairs
}

// cut ends a step. It returns its writes in a borrowed buffer, and the changes to settle once they are saved.
func (s *store) cut() (writes []byte, changes []*change) {
	writes, changes, s.noted, s.open = s.noted, s.open, nil, nil
	for _, c := range changes {
		writes, c.closed = record.AppendBrokerWrite(wire.Grow(writes, keyEffort+len(c.key)+len(c.value)), c.table, c.key, c.value), true
	}
	return writes, changes
}

// settle lets go of changes that the ledger now has.
func (s *store) settle(changes []*change) {
	for _, c := range changes {
		if s.unsaved[c.table][c.key] == c {
			delete(s.unsaved[c.table], c.key)
		}
	}
}

func (s *store) decodeJSON(text []byte, into any) { s.check(json.Unmarshal(text, into)) }

// check notes an error in decoding a stored value.
func (s *store) check(err error) {
	if err != nil && s.err == nil {
		s.err = fmt.Errorf("%w: the MQTT broker's state: %w", disk.ErrDamaged, err)
	}
}

func (s *store) failure() error { return cmp.Or(s.saved.Err(), s.err) }
