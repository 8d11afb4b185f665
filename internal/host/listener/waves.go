package listener

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/loop"
)

// Most of what a wave costs is the same however many events it has. See journal/device-path.md.
const (
	// ackHold is how long a client's acknowledgement waits for a wave to join.
	ackHold = 50 * time.Millisecond
	// A hub is crowded if crowdEvents have come within crowdTime, each while another was unanswered.
	crowdEvents, crowdTime = 40, 50 * time.Millisecond
	// Its waves then leave every waveGap, unless one has so many events or bytes that it is worth its cost.
	waveGap               = 2 * time.Millisecond
	waveEvents, waveBytes = 16, 16 << 10
)

// waves decides when a hub's events go to the broker. The hub's lock guards it.
type waves struct {
	// events are the next wave's, in a borrowed buffer. Clients await so many of them, and so many of earlier waves.
	events            []byte
	awaited, underway int
	// sent counts the waves.
	sent uint64
	// timer posts the wave at due, unless that is zero.
	timer  *loop.Job
	due    time.Time
	posted bool

	crowded       bool
	overlaps      int
	overlapsSince time.Time
}

// acks counts a connection's acknowledgements in the wave that follows so many others. The broker
// sends a client nothing more once it has left quota deliveries unacknowledged.
type acks struct {
	quota, count int
	wave         uint64
}

func (w *waves) append(e brokerlink.Event) {
	if w.events == nil {
		w.events = wire.Borrow()
	}
	w.events = e.Append(wire.Grow(w.events, brokerlink.Weight(len(e.Body))))
}

// add takes an event, and returns how long it may wait for others.
func (w *waves) add(e brokerlink.Event, from *acks, now time.Time) time.Duration {
	if w.append(e); e.Kind == brokerlink.Complete {
		if from.wave != w.sent {
			from.wave, from.count = w.sent, 0
		}
		if from.count++; from.count <= from.quota/8 {
			return ackHold
		}
	}
	if !e.IsAwaited() {
		return 0
	}
	if span := now.Sub(w.overlapsSince); span >= crowdTime {
		w.crowded, w.overlaps, w.overlapsSince = int64(w.overlaps/crowdEvents) >= int64(span/crowdTime), 0, now
	}
	if w.awaited++; w.awaited+w.underway > 1 {
		w.overlaps++
	}
	if !w.crowded || w.awaited >= waveEvents || len(w.events) >= waveBytes {
		return 0
	}
	return untilGrid(now)
}

// untilGrid is how soon a crowd's next wave leaves. On a grid of the calendar clock, the leader gets all hosts' waves together.
func untilGrid(now time.Time) time.Duration { return waveGap - time.Duration(now.UnixNano())%waveGap }

// cut returns the events of a wave that leaves now.
func (w *waves) cut() (events []byte) {
	events, w.events, w.posted, w.sent = w.events, nil, false, w.sent+1
	w.awaited, w.underway = 0, w.underway+w.awaited
	return events
}

func (w *waves) saved(e brokerlink.Event) {
	if e.IsAwaited() {
		w.underway--
	}
}

// queue takes an event that has its credit.
func (ch *channel) queue(e brokerlink.Event) {
	h, now := ch.hub, time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	ch.closed = ch.closed || e.Kind == brokerlink.Close || e.Kind == brokerlink.Quit
	h.allowance.queue(e.IsAwaited(), now)
	switch hold := h.add(e, &ch.acks, now); {
	case h.posted:
	case hold == 0:
		h.post()
	case h.due.IsZero() || hold < h.due.Sub(now)-waveGap:
		h.due = now.Add(hold)
		h.timer.WakeAfter(hold)
	}
}

// release posts a wave whose time has come.
func (h *hub) release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.post()
}

func (h *hub) post() {
	if !h.due.IsZero() {
		h.due = time.Time{}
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
	events, crowded := h.cut(), h.crowded
	h.mu.Unlock()
	if events != nil {
		if h.link.Send(events); crowded {
			h.link.Expect(untilGrid(time.Now()))
		}
		wire.GiveBack(events)
	}
}
