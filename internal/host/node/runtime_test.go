package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestGarbageFollowsTheCostOfCollecting(t *testing.T) {
	const board, server = 384 << 20, 12 << 30
	for _, c := range []struct {
		name          string
		live, scanned uint64
		rate          float64
		seats         int
		limit         int64
		want          int
	}{
		{"before the first collection", 0, 1 << 20, 0, 0, board, 100},
		{"a small host", 8 << 20, 2 << 20, 10e6, 1, board, 100},
		{"the same as it loads a program", 10 << 20, 9 << 20, 0, 1, board, 100},
		{"a small host at its peak", 32 << 20, 4 << 20, 800e6, 1, board, 100},
		{"the same amid two checkpoints", 56 << 20, 4 << 20, 800e6, 1, board, 20},
		{"the same with memory to spare", 56 << 20, 4 << 20, 800e6, 1, server, 50},
		{"one large program", 32 << 20, 20 << 20, 60e6, 1, server, 100},
		{"one that is a little larger", 33 << 20, 20 << 20, 60e6, 1, server, 90},
		{"some quiet Bodies", 100 << 20, 50 << 20, 1e6, 60, server, 100},
		{"the same Bodies when busy", 100 << 20, 50 << 20, 100e6, 60, server, 500},
		{"many Bodies", 400 << 20, 400 << 20, 800e6, 500, server, 200},
		{"a fleet's clients", 400 << 20, 400 << 20, 800e6, 0, server, 200},
		{"large values", 400 << 20, 4 << 20, 200e6, 1, server, 50},
	} {
		if got := gcPercent(c.live, c.scanned, c.rate, mostGarbage, c.seats, c.limit); got != c.want {
			t.Errorf("%s: %d%%, want %d%%", c.name, got, c.want)
		}
	}
}

func TestABusyHostsHeapGrowsOverMinutes(t *testing.T) {
	for worked, want := range map[time.Duration]int{0: 100, 3 * time.Minute: 300, time.Hour: 500} {
		p := pacing{worked: worked}
		if got := gcPercent(100<<20, 50<<20, 100e6, p.mostGarbage(), 60, 12<<30); got != want {
			t.Errorf("after %v: %d%%, want %d%%", worked, got, want)
		}
	}
}

func TestMemoryIsGivenBackOnceAfterABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var releases atomic.Int64
		e := newEbb(func() { releases.Add(1) }, func() uint64 { return 0 })
		for _, c := range []struct {
			gap  time.Duration
			want int64
		}{{time.Minute, 0}, {burstGap / 2, 0}, {calm / 2, 0}, {time.Minute, 1}} {
			for range 10 {
				time.Sleep(c.gap)
				e.collected()
			}
			if got := releases.Load(); got != c.want {
				t.Fatalf("%d releases after collections %v apart", got, c.gap)
			}
		}
	})
}

func TestAHostAtWorkKeepsItsMemoryUntilItRests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var releases atomic.Int64
		began := time.Now()
		e := newEbb(func() { releases.Add(1) }, func() uint64 { return uint64(2 * busyRate * min(time.Since(began), time.Minute).Seconds()) })
		e.collected()
		e.collected()
		for _, want := range []int64{0, 1} {
			if time.Sleep(time.Minute); releases.Load() != want {
				t.Fatalf("%d releases after %v", releases.Load(), time.Since(began))
			}
		}
	})
}

func TestOnlyALargeHeapAtWorkGetsHugePages(t *testing.T) {
	if !wantsHugePages(100<<20, 400, 100e6) || wantsHugePages(100<<20, 100, 1e6) || wantsHugePages(32<<20, 100, 800e6) {
		t.Error("the wrong hosts get them")
	}
}

func TestAStartingRemoteHolderFillsItsRoomWithFewCollections(t *testing.T) {
	const seats, full = 750, 750 * 400 << 10
	collections := 0
	for live := uint64(8 << 20); live < full; collections++ {
		if live += live * uint64(frugalGCPercent(live, seats)) / 100; live > full*5/4 {
			t.Fatalf("the heap may reach %d MiB", live>>20)
		}
	}
	if collections > 3 || frugalGCPercent(2*full, seats) != seatsGCPercent {
		t.Errorf("%d collections, and then %d%% of garbage", collections, frugalGCPercent(2*full, seats))
	}
}
