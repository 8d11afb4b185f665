// Package hung lets go of calls that may never return, such as those to a lost network drive.
package hung

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// grace is how long a call has to clear up after its context has ended.
	grace = time.Second
	// patience is how long a call waits for an earlier one that was let go.
	patience = 3 * time.Second
)

// ErrHung says that a call was not made.
var ErrHung = errors.New("an earlier backup still waits for a drive that does not answer")

// abandoned has, by key, a channel that is closed when the call that was let go returns.
var abandoned sync.Map

// Call returns what call does, or the context's cause soon after it ends. In that case call goes on by itself,
// and later Calls with the same key fail until it has returned, since each would take up another thread for good.
func Call[T any](ctx context.Context, key any, call func() (T, error)) (T, error) {
	var none, result T
	if earlier, found := abandoned.Load(key); found {
		select {
		case <-earlier.(chan struct{}):
		case <-time.After(patience):
			return none, ErrHung
		}
	}
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = call()
	}()
	select {
	case <-done:
		return result, err
	case <-ctx.Done():
	}
	select {
	case <-done:
		return result, err
	case <-time.After(grace):
	}
	abandoned.Store(key, done)
	go func() {
		<-done
		abandoned.CompareAndDelete(key, done)
	}()
	return none, context.Cause(ctx)
}

// Do is Call without a result.
func Do(ctx context.Context, key any, call func() error) error {
	_, err := Call(ctx, key, func() (struct{}, error) { return struct{}{}, call() })
	return err
}
