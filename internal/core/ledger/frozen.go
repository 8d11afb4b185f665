package ledger

import (
	"slices"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Frozen is one component's state at one moment. It is read off the loop, by any goroutines, and then closed.
type Frozen struct {
	snapshot disk.Snapshot
	stored   keys
	folder   folder
	// blocks have the writes that no checkpoint had. From them, the first scan finds each key's latest
	// value, which is empty for a deletion, and sorts the keys that are present.
	blocks  [][]byte
	indexed sync.Once
	latest  map[string][]byte
	present []string
}

// Freeze copies and indexes nothing, so it takes no longer for a large state. The store must be the Ledger's own.
func (l *Ledger) Freeze(c int, store disk.State) *Frozen {
	return l.freeze(l.stateFolder(c, false), store)
}

func (l *Ledger) freeze(f folder, store disk.State) *Frozen {
	snapshot := store.Snapshot()
	return &Frozen{
		snapshot: snapshot, folder: f, stored: keys{state: snapshot, area: l.area, pages: pages{paged: l.paged, next: l.next}},
		blocks: slices.Concat(l.flushing.blocks, l.fresh.blocks), // They are only ever added to.
	}
}

func (f *Frozen) index() {
	var runs [][]byte
	for _, block := range f.blocks {
		for r := wire.NewReader(block); r.More(); {
			if number, writes := r.Uint(), r.Bytes(); number == f.folder.number() {
				runs = append(runs, writes)
			}
		}
	}
	f.indexRuns(runs)
}

func (f *Frozen) indexRuns(runs [][]byte) {
	f.latest = map[string][]byte{}
	new(sifter).index(f.latest, runs)
	for key, value := range f.latest {
		if len(value) > 0 {
			f.present = append(f.present, key)
		}
	}
	slices.Sort(f.present)
	f.stored.pageOf(f.folder) // Scans then only read its cache.
}

// Scan visits the keys from one up to another, in order, until visit returns false. Its arguments are valid only during the call.
func (f *Frozen) Scan(from, to string, visit func(key string, stored []byte) bool) error {
	f.indexed.Do(f.index)
	// The store must know the end, or it would pass over any number of deleted keys in search of one that is past it.
	return f.scan(from, f.stored.path(f.folder, []byte(to)), func(key string, stored []byte) bool { return key < to && visit(key, stored) })
}

func (f *Frozen) scanFrom(from string, visit func(key string, stored []byte) bool) error {
	return f.scan(from, f.stored.end(f.folder), visit)
}

func (f *Frozen) scan(from string, end []byte, visit func(key string, stored []byte) bool) error {
	names, changed := f.present, f.latest
	next, _ := slices.BinarySearch(names, from)
	more := true
	visitChangesBefore := func(key string) {
		for ; more && next < len(names) && names[next] < key; next++ {
			more = visit(names[next], changed[names[next]])
		}
	}
	stored := f.stored // Each scan has its own error.
	stored.scanStored(f.folder, []byte(from), end, func(name, value []byte) bool {
		key := wire.View(name)
		visitChangesBefore(key)
		if _, replaced := changed[key]; more && !replaced {
			more = visit(key, value)
		}
		return more
	})
	for ; more && next < len(names); next++ {
		more = visit(names[next], changed[names[next]])
	}
	return stored.err
}

// Close lets the store forget the moment.
func (f *Frozen) Close() { f.snapshot.Close() }
