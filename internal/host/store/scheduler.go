package store

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// scheduler lets Pebble run one compaction at a time, and none after a failure.
// Pebble's own wakes ten times a second, and retries a failing compaction for ever.
type scheduler struct {
	fuse *fuse
	busy atomic.Bool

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

func (s *scheduler) claim() bool { return s.fuse.err() == nil && s.busy.CompareAndSwap(false, true) }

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
func (*scheduler) Started()                                          {}
func (*scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
