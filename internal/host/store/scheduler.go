package store

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// errCramped ends a compaction that would fill the disk. It is the only failure that Pebble is shown.
var errCramped = errors.New("the disk has no room for this compaction")

// scheduler lets Pebble run one compaction at a time, with half the free room, and none after a failure.
// Pebble's own wakes ten times a second, and retries a failing compaction for ever.
type scheduler struct {
	files *watchedFS
	busy  atomic.Bool
	// budget is what the running compaction may still write.
	budget atomic.Int64
	// After one has run out, the next waits for pause to pass, or for more room than hadFree.
	cramped   atomic.Bool
	crampedMu sync.Mutex
	crampedAt time.Time
	pause     time.Duration
	hadFree   uint64

	mu sync.Mutex // held while calling db
	db pebble.DBForCompaction
}

func (s *scheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

func (s *scheduler) Unregister() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.db = nil
}

func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) { return s.claim(), s }

func (s *scheduler) claim() bool {
	return s.files.fuse.err() == nil && !s.cramped.Load() && s.busy.CompareAndSwap(false, true)
}

// running stays true while the turn passes from one compaction to the next.
func (s *scheduler) running() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.busy.Load()
}

func (s *scheduler) Started() { s.budget.Store(int64(s.files.freeSpace() / 2)) }

// spend counts a write of the running compaction.
func (s *scheduler) spend(bytes int) error {
	if s.budget.Add(-int64(bytes)) >= 0 {
		return nil
	}
	s.crampedMu.Lock()
	defer s.crampedMu.Unlock()
	if !s.cramped.Swap(true) {
		s.crampedAt, s.pause, s.hadFree = time.Now(), min(max(2*s.pause, time.Second), 10*time.Minute), s.files.freeSpace()
	}
	return errCramped
}

// wake lets compactions go on if one might fit now.
func (s *scheduler) wake(free uint64) {
	s.crampedMu.Lock()
	if free > 4*s.hadFree {
		s.pause = 0
	}
	due := time.Since(s.crampedAt) >= s.pause && s.cramped.Swap(false)
	s.crampedMu.Unlock()
	if due && s.claim() {
		s.Done()
	}
}

// Done passes the turn on, because Pebble does not ask again for a compaction that it was denied.
func (s *scheduler) Done() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.busy.Store(false); s.db != nil; s.busy.Store(false) {
		if waiting, _ := s.db.GetWaitingCompaction(); !waiting || !s.claim() || s.db.Schedule(s) {
			return
		}
	}
}

func (*scheduler) UpdateGetAllowedWithoutPermission()                {}
func (*scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
