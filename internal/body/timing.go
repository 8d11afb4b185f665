package body

import "time"

const (
	// quickTrip is the longest round trip whose answer is taken as the time.
	quickTrip = 400 * time.Millisecond
	// timingPatience is how long a new line waits for one, before it makes do with the best so far.
	timingPatience = 3 * time.Second
	// timeJitter is how far a reading may set the clock back without being checked.
	timeJitter = 10 * time.Millisecond
)

// timing is how a member follows the leader's steady time. A reading that was held up leaves its
// clock behind, so that the timers that it sets are early by any better one. Only a round trip shows
// how old a reading can be. The message that opens a line is the first question.
type timing struct {
	openedAt, askedAt time.Duration
	answered          bool
}

func (m *Member) askTime() {
	u := &m.uplink
	u.timing.askedAt, u.timing.answered = m.env.Now(), false
	u.line.put(upTime, 0, nil)
}

// hearTime takes a reading that nobody asked for. If it is early, it may only have been held up.
func (m *Member) hearTime(steady int64) {
	if offset := wallOffset(steady, m.env.Now()); offset >= m.clock.offset-timeJitter {
		m.clock.offset = offset
	} else if m.uplink.timing.answered {
		m.askTime()
	}
}

// takeTime takes the answer to a question. A slow one moves the clock only as far as it proves it wrong.
func (m *Member) takeTime(steady int64, term uint64) {
	c, t, now := &m.clock, &m.uplink.timing, m.env.Now()
	least, trip := wallOffset(steady, now), now-t.askedAt
	if trip <= quickTrip || term != c.term || least > c.offset+quickTrip {
		c.offset, c.term, c.checked = least, term, trip <= quickTrip
	}
	c.offset, t.answered = min(max(c.offset, least), least+trip), true
	if c.checked = c.checked || now >= t.openedAt+timingPatience; c.checked {
		m.wakeAt(m.now)
	} else {
		m.askTime()
	}
}
