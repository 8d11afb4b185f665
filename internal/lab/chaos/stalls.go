package chaos

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/stalls"
)

// keepStalls keeps every member's status and stacks soon after each violation, of which a stall is one.
// The function that it returns looks a last time if anything is wrong or owed, and ends that.
func (r *run) keepStalls() (end func()) {
	const patrolEvery, lookGap = 100 * time.Millisecond, 5 * time.Second
	file := stalls.At(filepath.Join(r.cluster.Dir, stalls.Suffix))
	var mutex sync.Mutex
	var seen int64
	var last time.Time
	r.every(r.ctx, patrolEvery, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if summary := r.checker.Summary(); summary.Violations > seen && time.Since(last) > lookGap {
			seen, last = summary.Violations, time.Now()
			r.look(file, summary.First[len(summary.First)-1].Detail)
		}
	})
	return sync.OnceFunc(func() {
		mutex.Lock()
		defer mutex.Unlock()
		if r.checker.Summary().Violations > 0 || r.checker.Outstanding() > 0 {
			r.look(file, "the run has ended")
		}
		file.Close(r.Log.Printf)
	})
}

func (r *run) look(file *stalls.File, reason string) {
	if file.IsFull() {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, 3*readLimit)
	defer cancel()
	members := r.body.Members()
	var stacks sync.WaitGroup
	for _, m := range members {
		if m.Pid() != 0 {
			stacks.Go(func() { file.AddStacks(ctx, m.Name, m.Dir, func() { m.Signal(stalls.Signal) }) })
		}
	}
	file.AddStatuses(r.body.ID, reason, names(members), func(i int) (*bodyline.Status, error) { return members[i].Client.Status(ctx) })
	stacks.Wait()
}
