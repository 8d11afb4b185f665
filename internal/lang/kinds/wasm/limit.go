package wasm

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// limitSteps is how many times a limit is looked at, if the guest has a processor to itself.
const limitSteps = 10

// withLimit returns a context that is cancelled once the caller, which is locked to its thread, has had limit of processor time.
// A deadline would also pass while the host is busy with other work, and fail a good value.
//
// No wait counts for more than its own length, since a virtual machine that was paused may charge the pause to its threads.
func withLimit(parent context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	step, clock := max(limit/limitSteps, 1), threadClock()
	last := clock.read()
	first := time.AfterFunc(step, func() {
		defer cancel()
		for left := limit; ; {
			now := clock.read()
			if left, last = left-min(now-last, step), now; left <= 0 {
				return
			}
			select {
			case <-time.After(step):
			case <-ctx.Done():
				return
			}
		}
	})
	return ctx, func() {
		first.Stop()
		cancel()
	}
}

// processorClock is the system's number for a clock of processor time.
type processorClock int32

func (c processorClock) read() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(int32(c), &used) // it fails only once the thread has ended, and the call with it
	return time.Duration(used.Nano())
}
