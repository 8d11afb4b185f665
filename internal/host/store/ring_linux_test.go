package store

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// Each confined command ends a thread, and Linux cancels the writes that a thread leaves under way.
func TestAppendsOutlastTheThreadsThatBeganThem(t *testing.T) {
	testkit.Long(t)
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
				runtime.Gosched() // or on two cores Go runs little else; see journal/steady-tests.md
			}
		})
	}
	for i := range uint64(500) {
		check(t, appendNow(s.Share(0).Log, batchOf(i+1, 1, 20_000)))
	}
}

// journal/bugs/refused-write-fails-store.md
func TestAWriteThatTheRingRefusesGoesThroughTheCache(t *testing.T) {
	dir, opts := t.TempDir(), Options{MarkerDir: t.TempDir(), Loop: newLoop(t)}
	s, steps := mustOpen(t, dir, opts), script(3, 30)
	r, ok := s.log.direct.writer.(*ring)
	if !ok {
		t.Skip("this system has no direct writes")
	}
	for i, fd := range []int{r.fd, -1, r.fd} {
		s.appends.flush()
		r.fd = fd
		runAll(t, s, steps[10*i+1:10*i+11])
	}
	check(t, s.Close())
	check(t, holdsOneOf(mustOpen(t, dir, opts), steps[30:][:1]))
}
