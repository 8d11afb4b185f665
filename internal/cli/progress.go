package cli

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

const progressEvery = 2 * time.Second

// showProgress says on standard error how something is getting on, if it takes long, until stopped.
func showProgress(state func() string) (stop func()) {
	began, ticker, stopped := time.Now(), time.NewTicker(progressEvery), make(chan struct{})
	go func() {
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				fmt.Fprintf(stderr, "%v: %s\n", time.Since(began).Round(time.Second), state())
			case <-stopped:
				return
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}

// counter counts the bytes written to it.
type counter struct{ atomic.Int64 }

func (c *counter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// poll waits until nothing stands in the way, and otherwise says what last did.
func poll(ctx context.Context, obstacle func() error) error {
	for {
		err := obstacle()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// awaitSettled waits for as long as a copy keeps growing, and otherwise for --timeout.
func (a *app) awaitSettled(ctx context.Context, c *client.Client) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	limit := time.AfterFunc(a.timeout, func() { cancel(fmt.Errorf("no progress for %v", a.timeout)) })
	defer limit.Stop()

	var state atomic.Value
	state.Store("waiting for an answer")
	defer showProgress(func() string { return state.Load().(string) })()
	var copied int64
	var lag planLag
	return poll(ctx, func() error {
		status, err := c.Status(ctx)
		if err == nil {
			if status.Copy != nil && status.Copy.Bytes != copied {
				copied = status.Copy.Bytes
				limit.Reset(a.timeout)
			}
			status.Settled = lag.outlasts(status) || status.Settled
			err = unsettled(status, c.HomeKey())
		}
		if err != nil && ctx.Err() != nil {
			return errors.New(state.Load().(string)) // says more than the request that was cut short
		} else if err != nil {
			state.Store(err.Error())
		}
		return err
	})
}

// planLag tells a plan that has been put off from one that is on its way, and may yet move work to a member that is back.
type planLag struct{ since time.Time }

func (l *planLag) outlasts(s *api.Status) bool {
	if !s.PlanLags || l.since.IsZero() {
		l.since = time.Now()
	}
	return time.Since(l.since) > timing.MaxReturnDelay+timing.MaxRoundTrip
}

func unsettled(s *api.Status, homeKey string) error {
	switch {
	case fromAnother(s, homeKey):
		return errors.New("this host is not answering")
	case s.Copy != nil:
		return fmt.Errorf("copying the state: %s of about %s", size(s.Copy.Bytes), size(s.Copy.Total))
	case !s.Majority:
		return errors.New(s.Reason)
	case !s.Settled:
		return errors.New("the plan and the holders have not settled")
	}
	return nil
}
