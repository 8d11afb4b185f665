package host

import (
	"context"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
)

// farewellLimit bounds the wait for a sync and a keeper's answer. Without those, the next start may only have to wait.
const farewellLimit = 3 * time.Second

// ShuttingDown says whether the machine is about to shut down or reboot. If so, Close leaves farewells even while
// the sleepers are awake. With one, a holder can come back from a reboot while another sleeps.
func (h *Host) ShuttingDown(is bool) { h.shuttingDown.Store(is) }

// IsShuttingDown returns what ShuttingDown last said.
func (h *Host) IsShuttingDown() bool { return h.shuttingDown.Load() }

// outlastChange gives a change of holders a second to end. Most take a few round trips.
func (l *MemberRun) outlastChange(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for {
		var changing bool
		if l.Call(ctx, func(m *body.Member) { changing = m.ChangesHolders() }) != nil || !changing || within(ctx.Done(), 5*time.Millisecond) {
			return
		}
	}
}

func (h *Host) sayFarewells() {
	ctx, cancel := context.WithTimeout(h.ctx, farewellLimit)
	defer cancel()
	var farewells sync.WaitGroup
	for _, l := range h.lives() {
		farewells.Go(func() {
			l.outlastChange(ctx)
			said := make(chan struct{})
			l.Do(func(m *body.Member) { m.Farewell(h.IsShuttingDown(), func() { close(said) }) })
			select {
			case <-said:
			case <-l.done:
			case <-ctx.Done():
			}
		})
	}
	farewells.Wait()
}
