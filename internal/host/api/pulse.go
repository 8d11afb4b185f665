package api

import (
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// pulse decides when a session must next say something, as protocol.BeatInterval lays down.
// session.mu guards it.
type pulse struct {
	// pledge is the longest silence that the client expects while it awaits no answer.
	pledge time.Duration
	due    time.Time
	timer  *time.Timer
}

// newPulse calls overdue whenever a beat is needed.
func newPulse(overdue func()) pulse {
	p := pulse{pledge: protocol.BeatInterval, timer: time.AfterFunc(time.Hour, overdue)}
	p.spoke(false)
	return p
}

// spoke starts a new silence.
func (p *pulse) spoke(owing bool) {
	if owing {
		p.arm(protocol.BeatInterval)
	} else {
		p.arm(p.pledge)
	}
}

// asked shortens the silence for a client that has begun to wait.
func (p *pulse) asked() {
	if time.Until(p.due) > protocol.BeatInterval {
		p.arm(protocol.BeatInterval)
	}
}

// delivered notes that values are flowing.
func (p *pulse) delivered() { p.pledge = protocol.BeatInterval }

// slacken returns the pledge that a beat carries.
func (p *pulse) slacken() time.Duration {
	p.pledge = min(2*p.pledge, protocol.IdleBeatInterval)
	return p.pledge
}

// arm rounds down on the calendar clock, so that the host wakes once for many clients.
func (p *pulse) arm(within time.Duration) {
	now := time.Now()
	wait := now.Add(within).Truncate(within / 4).Sub(now)
	p.due = now.Add(wait)
	p.timer.Reset(wait)
}
