package sim

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
)

// Sweep runs the seeds from first to last on every processor, until they are done or ctx ends.
// It calls report from one goroutine at a time, in no fixed order.
func Sweep(ctx context.Context, config Config, first, last uint64, report func(seed uint64, result Result)) {
	var taken atomic.Uint64
	var reporting sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := taken.Add(1) - 1; n <= last-first && ctx.Err() == nil; n = taken.Add(1) - 1 {
				one := config
				one.Seed = first + n
				result := Run(one)
				reporting.Lock()
				report(first+n, result)
				reporting.Unlock()
			}
		})
	}
	workers.Wait()
}
