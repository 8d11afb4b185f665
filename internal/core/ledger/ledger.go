package ledger

import (
	"encoding/json"
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/invariant"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shield"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Ledger is one replica's saved state: the Metadata as of one log position, with the component
// state and the waiting values that go with them.
type Ledger struct {
	judge.Metadata
	// Index and Term are the position of the last entry applied.
	Index, Term uint64
	// KeepFrom is the leader's last word on how much log a lagging holder still needs.
	KeepFrom uint64
	// Dissent is set once a committed record has shown that this state is not the leader's. No checkpoint has it.
	Dissent Dissent
	// Mishap is the last panic that has cost a step its traces. Whoever reports it clears it.
	Mishap *shield.Panic
	// ReplicaID is that of the replica which applies entries, if it has said.
	ReplicaID uint64
	// newest is the highest version whose records it may apply.
	newest version.Number
	// rejected counts such records since Open, under any rules.
	rejected       int
	firstRejection string

	keys
	blobUses
	lacking
	arrivals *arrivals
	tail     tail
	// stocks is by stream. It has nil for most, since their values never wait.
	stocks []*stock
	// heard has the last value of each inbox, outbox and source's main port, unless that was large.
	heard    [][]byte
	touched  touched
	holding  touched // the streams with values in memory
	lenders  map[folder]*lender
	proposed []proposal
	untidy   int
	dropped  []folder
	broker   brokerBytes
	stowed   map[uint64]int // by parcel: how much of it the checkpoints hold
}

// Apply applies one committed entry, and calls each with the verdict on each of its records. Its data must never change.
func (l *Ledger) Apply(index, term uint64, data []byte, each func(record.Result, *record.Rejection)) {
	invariant.Check(index == l.Index+1 && term >= l.Term, "entries are applied once each, in order")
	if term != l.Term {
		l.endTerm()
		l.proposed = nil
	}
	l.Index, l.Term = index, term
	if len(data) == 0 || l.View.Version > l.newest {
		return
	}
	packed := data
	if len(l.proposed) > 0 { // a leader reads every value
		packed = nil
	}
	unpacked, err := l.unpackOwn(data)
	if l.fail(err); err != nil {
		return
	}
	if unpacked != nil {
		l.Implied += len(unpacked) - len(data)
		data = unpacked
	}
	l.prefetch(len(data))
	l.beginEntry(unpacked, packed)
	defer l.endEntry()
	time, keepFrom, records := record.ReadEntry(data)
	l.Time, l.KeepFrom, l.untidy = time, keepFrom, l.untidy+max(len(data), tidyBytes/tidyEntries)
	first := l.View
	for record := range records {
		before := l.View
		result, rejection := l.Judge(term, record)
		if l.View.Version > l.newest {
			// This build would reject what follows, and a replica that dissents is replaced.
			l.fail(version.TooNew{Needed: l.View.Version, Newest: l.newest})
			return
		}
		if l.View != before && len(before.Holders.Outgoing) == 0 && len(l.View.Holders.Outgoing) > 0 {
			l.View.JointAt = view.Place{Index: index, Term: term} // nobody has seen the new View yet
		}
		if rejection != nil {
			l.Void = true
			l.dissent(record, rejection)
		}
		each(result, rejection)
	}
	if l.endConsumedUses(); l.View != first && l.View.BlobSecret() != first.BlobSecret() {
		l.keepSecrets(first.BlobSecret())
	}
}

// Remote reports whether this is a remote holder's. That runs nothing, and shares its host's memory with hundreds.
func (l *Ledger) Remote() bool {
	if l.ReplicaID == 0 {
		return false
	}
	self := l.View.MemberByReplica(l.ReplicaID)
	return self != nil && self.Remote
}

// Err returns the first error in reading the disk. Nothing read since then can be trusted.
func (l *Ledger) Err() error { return l.err }

// State returns the value of one key of a component's state, which may be a blob.Ref, or nil.
func (l *Ledger) State(c int, key []byte) []byte { return l.get(l.stateFolder(c, false), key) }

// AllState returns all of a component's state.
func (l *Ledger) AllState(c int) []Pair { return l.all(l.stateFolder(c, false)) }

// Timers returns all of a component's timers.
func (l *Ledger) Timers(c int) []Pair {
	if l.Accounts[c].Timers == 0 {
		return nil
	}
	return l.all(l.stateFolder(c, true))
}

// Source returns the deployed program as EncodeProgram wrote it, or a blob.Ref to that.
func (l *Ledger) Source() []byte { return l.get(folder{kind: programKeys}, nil) }

// History returns the first record of the chain and the most recent ones.
func (l *Ledger) History() []record.Link {
	var history []record.Link
	for _, pair := range l.all(folder{kind: historyKeys}) {
		history = append(history, l.decodeLink(pair.Value))
	}
	return history
}

// HashAt returns the hash of the chain's record at a height, if that is still kept.
func (l *Ledger) HashAt(height uint64) (ident.Hash, bool) {
	if height >= l.View.Height {
		return l.View.Head, height == l.View.Height
	}
	stored := l.get(folder{kind: historyKeys}, numberKey(height))
	if stored == nil {
		return ident.Hash{}, false
	}
	return l.decodeLink(stored).Hash, l.err == nil
}

func (l *Ledger) decodeLink(stored []byte) (link record.Link) {
	if err := json.Unmarshal(stored, &link); err != nil {
		l.fail(fmt.Errorf("%w: history: %w", disk.ErrDamaged, err))
	}
	return link
}

// DoubtsWithValues returns the values in doubt. Past maxBytes, it leaves out the values themselves.
func (l *Ledger) DoubtsWithValues(maxBytes int) []record.Doubt {
	doubts := append([]record.Doubt(nil), l.Doubts...)
	for i := 0; i < len(doubts) && maxBytes > 0; i++ {
		r := wire.NewReader(l.DoubtValue(l.Graph.Outbox(doubts[i].Component), doubts[i].Seq))
		value, named := r.Marked()
		if ref, _ := blob.Read(value); named {
			doubts[i].Named, maxBytes = value, maxBytes-ref.Bytes()
		} else {
			doubts[i].Value, maxBytes = value, maxBytes-len(value)
		}
	}
	return doubts
}

// Traffic counts what has passed through each component.
func (l *Ledger) Traffic() map[string]Traffic {
	all := make(map[string]Traffic, len(l.Accounts))
	for c, node := range l.Graph.Nodes {
		traffic := Traffic{StateBytes: l.Accounts[c].Bytes + l.Doubted(c), Timers: int(l.Accounts[c].Timers), Failed: l.Accounts[c].Failed}
		for edge := range node.Edges {
			traffic.In += l.Cursors[edge]
			traffic.Waiting += l.Flows[l.Graph.Edges[edge].Stream].Head - l.Cursors[edge]
		}
		for _, flow := range l.Flows[node.Out : node.Out+node.Outs] {
			traffic.Out += flow.Head
		}
		if node.Outbox != graph.None {
			traffic.Unacknowledged = l.Flows[node.Outbox].Head - l.Gone(node.Outbox)
		}
		all[l.Graph.Components[c].Name] = traffic
	}
	return all
}

// StoredBytes is about the size of all state and backlog, and of what is in doubt or reserved.
func (l *Ledger) StoredBytes() (total int64) {
	total = l.KeyedBytes() + l.lentBytes()
	for stream, s := range l.eachStock {
		total += l.ownBytesAfter(stream, l.Gone(stream)) + l.namedBacklog(stream) + s.doubtedBytes
	}
	total -= l.sharing.saved
	l.keepArrivals()
	for n := l.tail.dropped + 1; n <= l.tail.added; n++ { // Filing them would copy them.
		if c := l.tail.at(n); c.Last() > l.Gone(c.stream) {
			total += int64(c.valueBytes() + len(c.Origins))
		}
	}
	for _, r := range l.Reserved {
		total += int64(r.Size)
	}
	return total
}

// KeyedBytes is the part of StoredBytes that is state, and not waiting values.
func (l *Ledger) KeyedBytes() (total int64) {
	total = l.broker.State + l.broker.Users
	for c := range l.Accounts {
		total += l.Accounts[c].Bytes
	}
	return total
}

// Held is about how many bytes of changed keys and waiting values are in memory.
func (l *Ledger) Held() (total int) {
	total = l.fresh.bytes + l.tail.bytes
	for _, stream := range l.holding.list {
		total += l.stockOf(stream).recent.bytes
	}
	for _, f := range l.discardedLenders() {
		total += l.lenders[f].recent.bytes
	}
	return total
}

func (l *Ledger) stateFolder(c int, timers bool) folder {
	if timers {
		return folder{timerKeys, l.Accounts[c].ID}
	}
	return folder{stateKeys, l.Accounts[c].ID}
}
