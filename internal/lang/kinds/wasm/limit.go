package wasm

import (
	"context"
	"time"
)

// limitSteps is how many waits make up a time limit. A pause of the host costs a call at most one of them.
const limitSteps = 10

// withLimit returns a context that is cancelled once the host has run for limit. A deadline
// would also pass while the process is stopped or its machine is paused, and fail a good value.
func withLimit(parent context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	step := limit / limitSteps
	first := time.AfterFunc(step, func() {
		defer cancel()
		for range limitSteps - 1 {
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
