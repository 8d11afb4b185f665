package store

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// Each confined command ends a thread, and Linux cancels the writes that a thread leaves under way.
func TestAppendsOutlastTheThreadsThatBeganThem(t *testing.T) {
	s := mustOpen(t, t.TempDir(), Options{MarkerDir: t.TempDir(), Loop: newLoop(t)})
	if s.log.direct.writer == nil {
		t.Skip("this system has no direct writes")
	}
	var done atomic.Bool
	var enders sync.WaitGroup
	defer func() { done.Store(true); enders.Wait() }()
	for range 4 {
		enders.Go(func() {
			for !done.Load() {
				var ended sync.WaitGroup
				ended.Go(runtime.LockOSThread)
				ended.Wait()
			}
		})
	}
	for i := range uint64(500) {
		check(t, appendNow(s.Share(0).Log, batchOf(i+1, 1, 20_000)))
	}
}
