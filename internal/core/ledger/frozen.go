package ledger

import (
	"slices"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Frozen is one component's state at one moment. It is read off the loop, by any goroutines, and then closed.
type Frozen struct {
	snapshot disk.Snapshot
	stored   keys
	folder   folder
	// blocks have the writes that no checkpoint had. The first scan makes changes of them.
	blocks  [][]byte
	changes *frozenChanges
	indexed sync.Once
}

// frozenChanges has each key's last value, which is empty for a deletion, and in order the keys that are present.
type frozenChanges struct {
	latest  map[string][]byte
	present []string
}

// Their memory is used again, since collecting it would hold up live values. See journal/history.md.
var spareChanges = sync.Pool{New: func() any { return &frozenChanges{latest: map[string][]byte{}} }}

// Freeze copies and indexes nothing, so it takes no longer for a large state. The store must be the Ledger's own.
func (l *Ledger) Freeze(c int, store disk.State) *Frozen {
	snapshot := store.Snapshot()
	return &Frozen{
		snapshot: snapshot, folder: l.stateFolder(c, false), stored: keys{state: snapshot, area: l.area, pages: pages{paged: l.paged, next: l.next}},
		blocks: slices.Concat(l.flushing.blocks, l.fresh.blocks), // They are only ever added to.
	}
}

func (f *Frozen) index() {
	changes := spareChanges.Get().(*frozenChanges)
	for _, block := range f.blocks {
		for r := wire.NewReader(block); r.More(); {
			if number, writes := r.Uint(), r.Bytes(); number == f.folder.number() {
				for key, value := range record.EachWrite(writes) {
					changes.latest[wire.View(key)] = value
				}
			}
		}
	}
	for key, value := range changes.latest {
		if len(value) > 0 {
			changes.present = append(changes.present, key)
		}
	}
	slices.Sort(changes.present)
	f.changes = changes
	f.stored.pageOf(f.folder) // Scans then only read its cache.
}

// Scan visits the keys from one up to another, in order, until visit returns false. Its arguments are valid only during the call.
func (f *Frozen) Scan(from, to string, visit func(key string, stored []byte) bool) error {
	f.indexed.Do(f.index)
	names, changed := f.changes.present, f.changes.latest
	next, _ := slices.BinarySearch(names, from)
	more := true
	visitChangesBefore := func(key string) {
		for ; more && next < len(names) && names[next] < key; next++ {
			more = visit(names[next], changed[names[next]])
		}
	}
	stored := f.stored // Each scan has its own error.
	stored.scanStored(f.folder, []byte(from), func(name, value []byte) bool {
		key := wire.View(name)
		if key >= to {
			return false
		}
		visitChangesBefore(key)
		if _, replaced := changed[key]; more && !replaced {
			more = visit(key, value)
		}
		return more
	})
	visitChangesBefore(to)
	return stored.err
}

// Close lets the store forget the moment.
func (f *Frozen) Close() {
	f.snapshot.Close()
	if changes := f.changes; changes != nil {
		clear(changes.latest)
		clear(changes.present)
		f.changes, changes.present = nil, changes.present[:0]
		spareChanges.Put(changes)
	}
}
