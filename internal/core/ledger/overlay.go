package ledger

import (
	"encoding/binary"
	"iter"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// overlay holds the changes to stored keys that no checkpoint has yet, by folder.
type overlay map[folder]*edits

// edits is one folder's changes, in order. Most replicas never read them before the checkpoint, so
// a change is only appended, and the first read after it does the indexing. The collector then
// has nothing to scan, and the checkpoint finds each key's last value while the cache is warm.
type edits struct {
	// list holds keys and values in turn, each appended with wire.AppendBytes. An empty value is a
	// deletion. A checkpoint may be reading it, and touches nothing else.
	list []byte
	// latest gives the position of each key's last value in list[:indexed].
	latest  map[string]int
	indexed int
}

// open returns a folder's edits, to add to.
func (o overlay) open(f folder) *edits {
	e := o[f]
	if e == nil {
		e = new(edits)
		o[f] = e
	}
	return e
}

// put returns how many bytes it has added.
func (e *edits) put(key, value []byte) int {
	before := len(e.list)
	// Left to append, a long list would be copied five times over.
	if need := len(e.list) + len(key) + len(value) + 2*binary.MaxVarintLen32; need > cap(e.list) {
		e.list = append(make([]byte, 0, max(need, 2*len(e.list))), e.list...)
	}
	e.list = wire.AppendBytes(wire.AppendBytes(e.list, key), value)
	return len(e.list) - before
}

// get returns a key's last value, which must not be modified. e may be nil.
func (e *edits) get(key []byte) (value []byte, changed bool) {
	if e == nil {
		return nil, false
	}
	if e.latest == nil {
		e.latest = map[string]int{}
	}
	e.index(e.latest, e.indexed)
	e.indexed = len(e.list)
	at, changed := e.latest[string(key)]
	if !changed {
		return nil, false
	}
	return e.valueAt(at), true
}

// all gives each changed key once, with its last value, in no order. It changes nothing in e, which may be nil.
func (e *edits) all() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		if e == nil {
			return
		}
		latest := map[string]int{}
		e.index(latest, 0)
		for key, at := range latest {
			if !yield(key, e.valueAt(at)) {
				return
			}
		}
	}
}

func (e *edits) index(latest map[string]int, from int) {
	for r := wire.NewReader(e.list[from:]); r.More(); r.Bytes() {
		key := r.Bytes()
		latest[wire.View(key)] = len(e.list) - len(r.Rest())
	}
}

func (e *edits) valueAt(at int) []byte {
	r := wire.NewReader(e.list[at:])
	return r.Bytes()
}
