package ledger

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The kinds of stored key.
const (
	metadataKeys = 'b'
	programKeys  = 'p'
	historyKeys  = 'h' // by height
	termKeys     = 'e' // by ended term
	stateKeys    = 's' // by account, then key
	pageKeys     = 'g' // by account, in place of its stateKeys
	timerKeys    = 't' // by account, then name
	chunkKeys    = 'c' // by flow, then last sequence number
	doubtKeys    = 'd' // by flow, then sequence number
	parcelKeys   = 'u' // by unfinished parcel, then offset
	senderKeys   = 'r' // as the judge names them
	brokerKeys   = 'q' // by table, then as the MQTT broker names them
	layoutKeys   = 'l' // by account
	handoverKeys = 'o'
	traceKeys    = 'w' // by account or flow, then as package trace names them
	segmentKeys  = 'k'
	secretKeys   = 'y' // by blob, if that is sealed under a former secret
	useKeys      = 'n' // by the folder and key that name a blob
)

// folder is the keys of one kind that belong to one account or flow.
type folder struct {
	kind byte
	id   uint64
}

// folderBytes of each stored key name its area and folder.
const folderBytes = 10

func numberKey(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// keys is a Ledger's stored keys, under the changes that are not yet in a checkpoint.
type keys struct {
	state disk.Reader
	// area starts every key. A copy of another replica's state arrives in the other area.
	area byte
	// fresh is what changed since the last checkpoint began, and flushing what that one is writing.
	fresh, flushing overlay
	pages
	// err is the first failed read. The Ledger is unusable after it.
	err error
}

func (k *keys) path(f folder, key []byte) []byte {
	path := append(make([]byte, 0, folderBytes+len(key)), k.area, f.kind)
	return append(binary.BigEndian.AppendUint64(path, f.id), key...)
}

func (k *keys) end(f folder) []byte { return k.path(folder{f.kind, f.id + 1}, nil) }

func (k *keys) put(f folder, key, value []byte) {
	write := record.AppendWrite(wire.Grow(wire.Borrow(), len(key)+len(value)+2*binary.MaxVarintLen32), key, value)
	k.fresh.write(f, write)
	wire.GiveBack(write)
}

// turnOver gives the fresh changes to a checkpoint.
func (k *keys) turnOver() {
	if k.fresh.unindexed < min(k.fresh.bytes/2, leisureBytes+leisureBytes/2) { // An index that is nearly whole spares the checkpoint its own.
		k.fresh.indexSome(math.MaxInt)
	}
	k.flushing, k.fresh = k.fresh, overlay{}
}

// get returns a copy of a value, or nil.
func (k *keys) get(f folder, key []byte) []byte {
	for _, layer := range [...]*overlay{&k.fresh, &k.flushing} {
		if value, changed := layer.changed(f)[string(key)]; changed {
			return append([]byte(nil), value...)
		}
	}
	return k.getStored(f, key)
}

// Pair is a key and its value.
type Pair struct{ Key, Value []byte }

// all returns a copy of a folder, in order of key.
func (k *keys) all(f folder) []Pair { return k.first(f, math.MaxInt) }

// first returns a copy of up to n pairs from the start of a folder.
func (k *keys) first(f folder, n int) []Pair {
	pairs, _ := k.page(f, nil, n, math.MaxInt)
	return pairs
}

// page returns a copy of a folder's pairs from a key on, until it has n or so many bytes. It reports whether more may follow.
func (k *keys) page(f folder, from []byte, n, maxBytes int) (pairs []Pair, more bool) {
	fresh, flushing, size := k.fresh.changed(f), k.flushing.changed(f), 0
	var last []byte
	present := 0
	k.scanStored(f, from, k.end(f), func(key, value []byte) bool {
		newer, changed := fresh[string(key)]
		if !changed {
			newer, changed = flushing[string(key)]
		}
		if !changed {
			pairs = append(pairs, Pair{key, value}.clone())
		} else if value = newer; len(value) == 0 {
			return true
		}
		if present, size = present+1, size+len(key)+len(value); present >= n || size >= maxBytes {
			last, more = bytes.Clone(key), true
		}
		return !more
	})
	// Changes are in no order, so the first n are sifted out of them. Once there are more, nothing after last counts.
	sift := func() {
		if slices.SortFunc(pairs, func(a, b Pair) int { return bytes.Compare(a.Key, b.Key) }); len(pairs) > n {
			pairs, last, more = pairs[:n], pairs[n-1].Key, true
		}
	}
	for i, layer := range [...]iter.Seq2[string, []byte]{k.fresh.leading(f, from, n, nil), k.flushing.leading(f, from, n, fresh)} {
		for key, value := range layer {
			if len(value) == 0 || key < string(from) || more && key > string(last) {
				continue
			}
			if _, newer := fresh[key]; i == 0 || !newer {
				if pairs = append(pairs, Pair{[]byte(key), value}); len(pairs)/2 >= n {
					sift()
				}
			}
		}
	}
	sift()
	for i := range pairs {
		pairs[i] = pairs[i].clone()
		if maxBytes -= len(pairs[i].Key) + len(pairs[i].Value); maxBytes <= 0 && i+1 < len(pairs) {
			return pairs[:i+1], true
		}
	}
	return pairs, more
}

func (p Pair) clone() Pair {
	both := slices.Concat(p.Key, p.Value)
	return Pair{Key: both[:len(p.Key):len(p.Key)], Value: both[len(p.Key):]}
}

// Timer returns one of a component's timers, or nil.
func (l *Ledger) Timer(c int, name []byte) []byte { return l.get(l.stateFolder(c, true), name) }

// TimersFrom returns one page of a component's timers, from a name on, and reports whether more may follow.
func (l *Ledger) TimersFrom(c int, name []byte, n, maxBytes int) (timers []Pair, more bool) {
	return l.page(l.stateFolder(c, true), name, n, maxBytes)
}

// StateFrom returns one page of a component's state, from a key on.
func (l *Ledger) StateFrom(c int, key []byte, n, maxBytes int) []Pair {
	pairs, _ := l.page(l.stateFolder(c, false), key, n, maxBytes)
	return pairs
}

// changes lists the writes that bring the stored keys up to the end of flushing, in order of key.
func (k *keys) changes(state disk.Reader) ([]disk.Change, error) {
	runs := runsOf(k.flushing.blocks)
	changes, err := k.appendPages(nil, state, runs)
	for number := range runs {
		if k.isPaged(folderOf(number)) {
			continue
		}
		for key, value := range k.flushing.keysOf(number, runs[number]) {
			change := disk.Change{Key: k.path(folderOf(number), []byte(key))}
			if len(value) > 0 {
				change.Value = value
			}
			changes = append(changes, change)
		}
	}
	slices.SortFunc(changes, func(a, b disk.Change) int { return bytes.Compare(a.Key, b.Key) })
	return changes, err
}

func (k *keys) fail(err error) {
	if k.err == nil {
		k.err = err
	}
}
