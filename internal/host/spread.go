package host

import (
	"runtime"
	"sync"
	"time"
)

const (
	// A round is worth waking other threads for if it makes spreadCalls, and calls come so fast
	// that running them takes a good part of the loop.
	spreadCalls = 512
	spreadPace  = time.Microsecond
	// One of backlogCalls is worth it at any pace.
	backlogCalls = 16 << 10
	// More than maxWays gain little beside the rest of the loop's work.
	maxWays = 4
)

func (*env) Ways(calls int, since time.Duration) int {
	if calls < spreadCalls || calls < backlogCalls && since > time.Duration(calls)*spreadPace {
		return 1
	}
	return min(runtime.GOMAXPROCS(0)/2, maxWays)
}

// Spread passes a panic on to its caller, which contains it to one Body.
func (*env) Spread(ways int, work func(way int)) {
	var others sync.WaitGroup
	panics := make([]any, ways)
	run := func(way int) {
		defer func() { panics[way] = recover() }()
		work(way)
	}
	for way := 1; way < ways; way++ {
		others.Go(func() { run(way) })
	}
	run(0)
	others.Wait()
	for _, cause := range panics {
		if cause != nil {
			panic(cause)
		}
	}
}
