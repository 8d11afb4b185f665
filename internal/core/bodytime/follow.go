package bodytime

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// asking is how a member follows the leader's steady time. The leader read it at some moment of a
// round trip, which gives the clock its two bounds. The message that opens a leader stream is the first question.
type asking struct {
	openedAt, askedAt time.Duration
	// answered is set from the leader stream's first answer on, and out while a further question is out.
	answered, out bool
}

// StreamOpened starts afresh with a new leader.
func (c *Clock) StreamOpened() { c.asking = asking{openedAt: c.member.Now, askedAt: c.member.Now} }

// Ask asks the leader for the time, unless a question is out.
func (c *Clock) Ask(to *leaderstream.Stream) {
	if a := &c.asking; a.answered && !a.out {
		a.askedAt, a.out = c.member.Env.Now(), true
		to.Put(msg.UpTime, 0, nil)
	}
}

// Take takes the answer to a question. To raise the latest bound would hurry the running timers,
// so that happens only before a leader stream's work starts, or if the answer proves it wrong.
func (c *Clock) Take(from *leaderstream.Stream, steady int64, setbacks, term uint64) {
	// A deposed leader may not know it yet. It takes its successor's time, and nobody takes its own.
	if from.Local() || from.Term < c.teller {
		return
	}
	m, t, now := c.member, &c.asking, c.member.Env.Now()
	earliest, latest := timing.Offset(steady, now), timing.Offset(steady, t.askedAt)
	quick := latest-earliest <= timing.QuickTrip
	if term != c.term || quick && !t.answered || earliest > c.latest+timing.QuickTrip {
		c.latest, c.term, c.checked = latest, term, false
	}
	c.latest = min(max(c.latest, earliest), latest)
	// Another leader's time may be behind the last one's, so its first answer voids the earliest bound.
	if quick || !t.answered || c.earliest < earliest || c.earliest > c.latest {
		c.earliest = earliest
	}
	c.teller, c.setbacks, t.answered, t.out = from.Term, setbacks, true, false

	settled := c.Margin() <= timing.QuickTrip || now >= t.openedAt+timing.ClockPatience
	if c.checked = c.checked || settled || c.Margin() <= timing.FarTrip; c.checked {
		m.WakeAt(m.Now)
	}
	if !settled {
		c.Ask(from)
	}
}
