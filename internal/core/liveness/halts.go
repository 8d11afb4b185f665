package liveness

import (
	"cmp"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// halts adds up the standstills of a peer's stream. A link that flaps lets a little through
// before any one of them has lasted long enough, and would so keep a session that carries next to nothing.
type halts struct {
	// haltedAt is when the present one began, if a datagram has come since, or 0.
	haltedAt time.Duration
	// halted is their sum, less half of the time between them, as of flowedAt.
	halted, flowedAt time.Duration
}

// leastHalt is longer than one lost packet or a bad radio explains.
func (l *Link) leastHalt() time.Duration {
	return max(timing.Slack+l.roundTrip, timing.Margin+timing.RadioMargin)
}

// haltBegan is when the stream was next due, less what either host answers for.
func (l *Link) haltBegan() time.Duration {
	return cmp.Or(l.haltedAt, l.detector.after(l.detector.Slack))
}

// flow notes that the stream has moved.
func (l *Link) flow(now time.Duration) {
	if l.stuckAt != 0 && now-l.stuckAt > timing.ResendMargin/2 {
		l.missedAt = now
	}
	stood := now - l.haltBegan()
	if stood < l.leastHalt() || now-l.expected > harmless {
		stood = 0
	}
	l.halted = max(l.halted-(now-stood-l.flowedAt)/2, 0) + stood
	l.haltedAt, l.flowedAt = 0, now
}

// haltEnd is when the present halt brings their sum to what one silence may last.
func (l *Link) haltEnd() time.Duration {
	began := l.haltBegan()
	sum := l.halted - (began-l.flowedAt)/2
	if sum <= 0 {
		return timing.Never
	}
	return began + max(l.leastHalt(), timing.Silence(l.roundTrip)-sum)
}
