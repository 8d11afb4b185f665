package listener

import (
	"os"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/loop"
)

var (
	ackHold, _  = time.ParseDuration(os.Getenv("A"))
	gridGap, _ = time.ParseDuration(os.Getenv("P"))
	waveHold, _ = time.ParseDuration(os.Getenv("H"))
)

// waves gathers a hub's events, since most of what a wave costs is the same however many it has. The hub's lock guards it.
type waves struct {
	// events are the next wave's, in a borrowed buffer. So many of them are awaited, and so many of earlier waves.
	events            []byte
	awaited, underway int
	// sent counts the waves.
	sent uint64
	// timer releases the wave after hold, unless that is 0. It has been released if posted is set.
	timer  *loop.Job
	hold   time.Duration
	posted bool

	countedSince time.Time
	count        int
	busy         bool
}

// queue takes an event that has its credit.
func (ch *channel) queue(e brokerlink.Event) {
	h := ch.hub
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.events == nil {
		h.events = wire.Borrow()
	}
	if h.events = e.Append(h.events); e.IsAwaited() {
		h.awaited++
	}
	switch hold := ch.holdFor(e); {
	case h.posted:
	case hold == 0:
		h.post()
	case h.hold == 0 || h.hold == ackHold && hold < h.hold:
		h.hold = hold
		h.timer.WakeAfter(hold)
	}
}

// holdFor says how long an event may wait for others.
func (ch *channel) holdFor(e brokerlink.Event) time.Duration {
	h := ch.hub
	if e.Kind == brokerlink.Complete {
		if ch.ackWave != h.sent {
			ch.ackWave, ch.acks = h.sent, 0
		}
		// The broker sends nothing more once the client's quota is used up.
		if ch.acks++; ch.acks <= ch.quota/8 && ackHold > 0 {
			return ackHold
		}
	}
	if gridGap > 0 {
		now := time.Now()
		if span := now.Sub(h.countedSince); span >= 50*time.Millisecond {
			h.busy, h.count, h.countedSince = time.Duration(h.count)*time.Millisecond >= span, 0, now
		}
		if h.count++; h.busy && h.awaited < 16 && e.IsAwaited() && len(h.events) < 16<<10 {
			return gridGap - time.Duration(now.UnixNano())%gridGap
		}
		return 0
	}
	if h.underway > 0 {
		return waveHold
	}
	return 0
}

// answered follows an event that is saved.
func (h *hub) answered(e brokerlink.Event) {
	if e.IsAwaited() {
		if h.underway--; h.underway == 0 && h.hold == waveHold && h.hold != 0 {
			h.post()
		}
	}
}

func (h *hub) release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.post()
}

func (h *hub) post() {
	if h.hold != 0 {
		h.hold = 0
		h.timer.StopTimer()
	}
	if !h.posted && h.events != nil {
		h.posted = true
		h.run.Do(h.flush)
	}
}

// flush runs on the member's loop.
func (h *hub) flush(*body.Member) {
	h.mu.Lock()
	events := h.events
	h.events, h.posted, h.sent = nil, false, h.sent+1
	h.awaited, h.underway = 0, h.underway+h.awaited
	h.mu.Unlock()
	if events != nil {
		h.link.Send(events)
		wire.GiveBack(events)
	}
}
