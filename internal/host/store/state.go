package store

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// The first bytes of keys in the state database.
const (
	statePrefix    = 's' // then the share, a zero, and the share's own key
	droppingPrefix = 'd' // then a share whose log is yet to be dropped
)

// maxStateWrite stays clear of the batch size at which Pebble panics.
const maxStateWrite = 1 << 30

// A batch takes at most these bytes beyond its keys and values.
const batchOverhead, changeOverhead = 1 << 10, 32

func shareKey(prefix byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 48), prefix), id)
}

func stateKey(id uint64, key []byte) []byte {
	return append(append(shareKey(statePrefix, id), 0), key...)
}

// stateLimit is stateKey for an upper bound, where an empty key means no bound.
func stateLimit(id uint64, key []byte) []byte {
	if len(key) == 0 {
		return append(shareKey(statePrefix, id), 1)
	}
	return stateKey(id, key)
}

// stateWrite is one atomic write to one share's state.
type stateWrite struct {
	id      uint64
	changes []disk.Change
	// dropping leaves a reminder that the share's log must go too, and dropped removes it.
	dropping, dropped bool
}

// size is at least what w takes in a batch.
func (w *stateWrite) size() (size int) {
	for _, change := range w.changes {
		if size += len(change.Key) + len(change.Value) + len(change.End) + changeOverhead; size > maxStateWrite {
			break // before it can overflow
		}
	}
	return size
}

// stage adds w to a plain batch, whose methods cannot fail.
func (w *stateWrite) stage(batch *pebble.Batch) {
	for _, change := range w.changes {
		switch key := stateKey(w.id, change.Key); {
		case change.End != nil:
			if end := stateLimit(w.id, change.End); bytes.Compare(key, end) < 0 {
				_ = batch.DeleteRange(key, end, nil)
			}
		case change.Value == nil:
			_ = batch.Delete(key, nil)
		default:
			_ = batch.Set(key, change.Value, nil)
		}
	}
	if w.dropping {
		_ = batch.Set(shareKey(droppingPrefix, w.id), nil, nil)
	}
	if w.dropped {
		_ = batch.Delete(shareKey(droppingPrefix, w.id), nil)
	}
}

// forgetValues leaves only the deletions, so that the rest can be collected while Pebble copies the batch again.
func (w *stateWrite) forgetValues() {
	var deletions []disk.Change
	for _, change := range w.changes {
		if change.Value == nil || change.End != nil {
			deletions = append(deletions, change)
		}
	}
	w.changes = deletions
}

func (s *Store) commitState(writes []*stateWrite) error {
	return s.commit(&s.stateSyncs, func() error {
		s.claimReserve()
		size := batchOverhead
		for _, write := range writes {
			size += write.size()
		}
		batch := s.state.NewBatch(pebble.WithInitialSizeBytes(size)) // growing would double it
		defer batch.Close()
		for _, write := range writes {
			write.stage(batch)
			write.forgetValues()
		}
		next := s.stamp()
		next.State++
		if err := s.state.commit(batch, next); err != nil {
			return err
		}
		for _, write := range writes {
			if len(write.changes) > 0 {
				s.squeezer.note(write.id)
			}
			for _, change := range write.changes {
				if change.End != nil {
					s.state.reclaim(stateKey(write.id, change.Key), stateLimit(write.id, change.End))
				}
			}
		}
		return nil
	})
}

// finishDrops completes the drops that a crash interrupted.
func (s *Store) finishDrops() error {
	var ids []uint64
	err := scan(s.state, []byte{droppingPrefix}, []byte{droppingPrefix + 1}, func(key, _ []byte) bool {
		ids = append(ids, binary.BigEndian.Uint64(key[1:]))
		return true
	})
	for _, id := range ids {
		if err == nil {
			err = s.finishDrop(id)
		}
	}
	return err
}

// reader is one Body's disk.Reader.
type reader struct {
	store *Store
	from  pebble.Reader
	id    uint64
}

func (r *reader) Get(key []byte) (value []byte, err error) {
	err = r.read(func() (err error) {
		r.store.state.cache.sought()
		value, err = get(r.from, stateKey(r.id, key))
		return err
	})
	return value, err
}

func (r *reader) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	prefix := len(stateKey(r.id, nil))
	return r.read(func() error {
		cache, uncounted := &r.store.state.cache, 0
		cache.sought()
		return scan(r.from, stateKey(r.id, lo), stateLimit(r.id, hi), func(key, value []byte) bool {
			if uncounted += len(key) + len(value); uncounted >= seekBytes {
				cache.scanned(uncounted)
				uncounted = 0
			}
			return visit(key[prefix:], value)
		})
	})
}

func (r *reader) read(work func() error) error {
	if r.from == nil {
		return ErrClosed
	}
	return r.store.use(work)
}

// stateShare is one Body's disk.State.
type stateShare struct{ reader }

func (s *stateShare) Keys(lo, hi []byte, visit func(key []byte) bool) error {
	prefix := len(stateKey(s.id, nil))
	return s.read(func() error {
		s.store.state.cache.sought()
		return walk(s.from, stateKey(s.id, lo), stateLimit(s.id, hi), func(at *pebble.Iterator) bool { return visit(at.Key()[prefix:]) })
	})
}

func (s *stateShare) Write(changes []disk.Change) error {
	write := &stateWrite{id: s.id, changes: changes}
	size := write.size()
	if size > maxStateWrite {
		return fmt.Errorf("a state write is over the limit of %d MiB", maxStateWrite>>20)
	}
	release, err := s.store.admit(size)
	if err != nil {
		return err
	}
	defer release()
	return s.store.writes.wait(write, size)
}

func (s *stateShare) Snapshot() disk.Snapshot {
	store := s.store
	view := &snapshot{reader: reader{store: store, id: s.id}}
	store.mu.Lock()
	defer store.mu.Unlock()
	if !store.closed {
		view.fixed = store.state.NewSnapshot()
		view.from = view.fixed
		store.snapshots[view] = struct{}{}
	}
	return view
}

// snapshot is a disk.Snapshot. Closing the Store closes those that are still open.
type snapshot struct {
	reader
	fixed *pebble.Snapshot
}

func (v *snapshot) Close() {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	if v.from != nil && !v.store.closed {
		delete(v.store.snapshots, v)
		_ = v.fixed.Close()
	}
	v.from = nil
}
