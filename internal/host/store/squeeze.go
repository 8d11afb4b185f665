package store

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// A squeeze is followed by a rest of restFactor times as long, and of at least shortRest or, above tightRoom, longRest.
	restFactor          = 10
	shortRest, longRest = time.Second, time.Minute
	tightRoom           = 3 * headroom
)

// squeezer frees what has been deleted from the state, once the disk has little room beside it.
// Many small deletions are never worth a reclaim, and Pebble would wait for more writes.
type squeezer struct {
	mu sync.Mutex
	// dirty holds the shares that have had deletions. Until begun, any may have, from before Open.
	dirty          map[uint64]bool
	begun, running bool
	endedAt        time.Time
	took           time.Duration
}

func (q *squeezer) note(id uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.dirty == nil {
		q.dirty = map[uint64]bool{}
	}
	q.dirty[id] = true
}

// Tend gives back what room it can if the disk is short of it. The host calls it every few seconds.
func (s *Store) Tend() {
	_ = s.use(func() error { // a failure blows the fuse
		free, q := s.fs.freeSpace(), &s.squeezer
		s.state.compactions.wake(free)
		if s.state.hollowed.Load() && !slices.ContainsFunc(s.state.hollow, s.mayExist) {
			s.state.hollowed.Store(false)
		}
		rest := longRest
		if free < tightRoom {
			rest = shortRest
		}
		q.mu.Lock()
		defer q.mu.Unlock()
		if q.running || q.begun && len(q.dirty) == 0 || time.Since(q.endedAt) < max(rest, restFactor*q.took) || free >= 4*plenty {
			return nil
		}
		if size := storedBytes(s.state.Metrics()); size < s.state.worthReclaiming || free >= tightRoom+size {
			return nil
		}
		ids, all := slices.Sorted(maps.Keys(q.dirty)), !q.begun
		q.dirty, q.begun, q.running = nil, true, true
		s.state.reclaims.Go(func() {
			began := time.Now()
			s.squeeze(ids, all)
			q.mu.Lock()
			defer q.mu.Unlock()
			q.running, q.endedAt, q.took = false, time.Now(), min(time.Since(began), longRest)
		})
		return nil
	})
}

func (s *Store) mayExist(path string) bool {
	_, err := s.fs.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// squeeze compacts some shares, or else all and the gaps between them, where dropped ones were. One at a time takes the least room.
func (s *Store) squeeze(ids []uint64, all bool) {
	db, from := s.state, []byte{statePrefix}
	if db.startCompacting(); all {
		ids, _ = db.shares()
		ids = append(ids, math.MaxUint64)
	}
	for _, id := range ids {
		if !all {
			from = stateKey(id, nil)
		}
		if db.open.Err() != nil || db.fuse.err() != nil {
			return
		}
		if db.Compact(db.open, from, stateLimit(id, nil), false) != nil {
			s.squeezer.note(id)
		}
		from = stateLimit(id, nil)
	}
}
