package body

import "time"

const (
	// quickTrip is the longest round trip whose answer is taken as the time.
	quickTrip = 400 * time.Millisecond
	// timingPatience is how long a new line waits for one, before it makes do with the best so far.
	timingPatience = 3 * time.Second
)

// timing is how a member follows the leader's steady time. The leader read it at some moment of a
// round trip, which gives the clock its two bounds. The message that opens a line is the first question.
type timing struct {
	openedAt, askedAt time.Duration
	// answered is set from the line's first answer on, and asking while a further question is out.
	answered, asking bool
}

func (m *Member) askTime() {
	if u := &m.uplink; u.timing.answered && !u.timing.asking {
		u.timing.askedAt, u.timing.asking = m.env.Now(), true
		u.line.put(upTime, 0, nil)
	}
}

// takeTime takes the answer to a question. To raise the latest bound would hurry the running timers,
// so that happens only before a line's work starts, or if the answer proves it wrong.
func (m *Member) takeTime(steady int64, setbacks, term uint64) {
	c, t, now := &m.clock, &m.uplink.timing, m.env.Now()
	earliest, latest := wallOffset(steady, now), wallOffset(steady, t.askedAt)
	quick := latest-earliest <= quickTrip
	if term != c.term || quick && !t.answered || earliest > c.latest+quickTrip {
		c.latest, c.term, c.checked = latest, term, false
	}
	c.latest = min(max(c.latest, earliest), latest)
	// Another leader's time may be behind the last one's, so its first answer voids the earliest bound.
	if quick || !t.answered || c.earliest < earliest || c.earliest > c.latest {
		c.earliest = earliest
	}
	c.teller, c.setbacks, t.answered, t.asking = m.uplink.line.term, setbacks, true, false

	settled := c.margin() <= quickTrip || now >= t.openedAt+timingPatience
	if c.checked = c.checked || settled; c.checked {
		m.wakeAt(m.now)
	}
	if !settled {
		m.askTime()
	}
}
