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
	askedAt time.Duration
	// answers counts those on this leader stream, and out is set while a further question is out.
	answers int
	out     bool
}

// mostAnswers are sought in the hope of a quick one.
const mostAnswers = 5

// StreamOpened starts afresh with a new leader.
func (c *Clock) StreamOpened() { c.asking = asking{askedAt: c.member.Now} }

// Ask asks the leader for the time, unless a question is out.
func (c *Clock) Ask(to *leaderstream.Stream) {
	if a := &c.asking; a.answers > 0 && !a.out {
		a.askedAt, a.out = c.member.Env.Now(), true
		to.Put(msg.UpTime, 0, nil)
	}
}

// Take takes the answer to a question. To raise the latest bound would hurry the running timers,
// so that happens only before a leader stream's work starts, or if the answer proves it wrong.
func (c *Clock) Take(from *leaderstream.Stream, steady int64, setbacks uint64, held time.Duration, term uint64) {
	// A deposed leader may not know it yet. It takes its successor's time, and nobody takes its own.
	if from.Local() || from.Term < c.teller {
		return
	}
	m, t, now := c.member, &c.asking, c.member.Env.Now()
	earliest, latest := timing.Offset(steady, now), timing.Offset(steady, min(t.askedAt+held, now))
	quick, first := latest-earliest <= timing.QuickTrip, t.answers == 0
	if term != c.term || quick && first || earliest > c.latest+timing.QuickTrip {
		c.latest, c.term, c.checked = latest, term, false
	}
	c.latest = min(max(c.latest, earliest), latest)
	// Another leader's time may be behind the last one's, so its first answer voids the earliest bound.
	if quick || first || c.earliest < earliest || c.earliest > c.latest {
		c.earliest = earliest
	}
	c.teller, c.setbacks, t.answers, t.out = from.Term, setbacks, t.answers+1, false

	// A margin only delays the timers of earlier epochs, so work waits for a second answer only if no link explains the first.
	if c.checked = c.checked || !first || c.Margin() <= timing.MaxRoundTrip+timing.Slack; c.checked {
		m.WakeAt(m.Now)
	}
	if c.Margin() > timing.QuickTrip && t.answers < mostAnswers {
		c.Ask(from)
	}
}
