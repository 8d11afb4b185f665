package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Slow turns and long gaps move the taker between its two ways of waiting. A pass that is lost hangs the test.
func TestNoPassOfABatonIsLost(t *testing.T) {
	t.Parallel()
	ctx, stop := context.WithCancel(t.Context())
	b, random := &baton{signal: newSignal()}, rand.New(rand.NewPCG(1, 0))
	b.polled.Store(true)
	var asked atomic.Bool
	var taker sync.WaitGroup
	answered := make(chan bool)
	taker.Go(func() {
		b.serve(ctx, func() {
			if asked.Swap(false) {
				answered <- b.listening.Load() != nil
			}
			if random.IntN(30) == 0 {
				time.Sleep(briskWork)
			}
		})
	})
	for rung := 0; rung < 2000; {
		asked.Store(true)
		if b.pass(); <-answered {
			rung++
		}
	}
	stop()
	taker.Wait()
	b.pass()
}
