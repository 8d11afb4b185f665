package body

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
)

const (
	// Calendar clocks within clockTolerance of each other agree.
	clockTolerance = 2 * time.Second
	// A time that is ahead by up to maxEase runs slow for a while. It does not step back, which could
	// bring a date round twice.
	maxEase = time.Minute
	// loneJumpDelay is how long the only calendar clock must insist before it is believed.
	loneJumpDelay = 10 * time.Minute
)

// earliestWall is before any Body. A clock that reads less has not been set.
var earliestWall = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()

// clock keeps the Body's steady time as an offset from this host's steady clock, so that no jump of
// a calendar moves it. The leader tells it to the others, and the ledger's Clock makes it the Body's time.
//
// No timer is early, because of three rules. A timer is set by the latest that the time can be. One
// from an earlier epoch is fired by the earliest. And a new leader carries on from the earliest.
type clock struct {
	// The leader's offset is between these two. On the leader they are equal.
	earliest, latest time.Duration
	// term is that of the leader which started this steady time, or 0 while there is none, and
	// teller that of the leader which the bounds are from.
	term, teller uint64
	// setbacks is how many of the Clock's Setbacks the bounds have taken.
	setbacks uint64
	// checked says that it is near enough to the leader's to run components by.
	checked bool
	// unset says that this member started it without a calendar.
	unset bool

	// wallOffset follows this host's calendar clock, which last jumped at jumpedAt.
	wallOffset time.Duration
	jumps      int
	jumpedAt   time.Duration
}

func wallOffset(wall int64, now time.Duration) time.Duration { return time.Duration(wall) - now }

func (c *clock) steady(now time.Duration) int64 { return int64(c.earliest + now) }

func (c *clock) margin() time.Duration { return c.latest - c.earliest }

// Time is the earliest that the Body's time can be.
func (m *Member) Time() time.Time { return time.Unix(0, m.timeAt(m.env.Now())) }

// runnerTime is the latest that the Body's time can be in this round.
func (m *Member) runnerTime() int64 { return m.timeAt(m.now + m.clock.margin()) }

// timeAt returns the Body's time, in Unix nanoseconds, at a reading of the steady clock.
func (m *Member) timeAt(now time.Duration) int64 {
	if m.clock.term == 0 {
		return int64(m.clock.wallOffset + now)
	}
	return m.View().Clock.At(m.clock.steady(now))
}

func (m *Member) watchWall() {
	if offset := wallOffset(m.env.Wall().UnixNano(), m.now); (offset - m.clock.wallOffset).Abs() > clockTolerance {
		m.clock.wallOffset, m.clock.jumps, m.clock.jumpedAt = offset, m.clock.jumps+1, m.now
		if m.leader != nil {
			m.leader.clockDue = m.now
		}
	}
}

// time is the Body's time at the tip of the log.
func (l *leader) time() int64 { return l.tip.View.Clock.At(l.member.clock.steady(l.member.now)) }

// expire drops what an output no longer keeps. The time and the ages must have taken the same steps.
func (l *leader) expire(stream int) {
	l.saved.Expire(stream, l.saved.View.Clock.At(l.member.clock.steady(l.member.now)))
}

// startClock carries on the steady time that this member or a peer has kept. Only if there is none
// does it go by calendars. Either way the time is not before the log's last entry.
func (l *leader) startClock() {
	m, c, kept := l.member, &l.member.clock, l.tip.View.Clock
	offset, setbacks, found := l.keptOffset()
	if c.term = kept.Term; !found {
		if founding := l.tip.View.Plan.Epoch == 0; !founding {
			m.env.Log("nobody in reach has kept the Body's time, so it is taken from the calendars")
		}
		target, found := l.calendar(true)
		if !found {
			target -= kept.Ahead
		}
		offset, c.term, c.unset = wallOffset(target-kept.Skew, m.now), l.term, !found
	}
	// A step back would reorder steps. While the time is being eased, each round makes up most of the rest.
	for c.earliest = offset; l.time() < l.tip.Time; {
		c.earliest += time.Duration(l.tip.Time - l.time())
	}
	c.latest, c.teller, c.setbacks, c.checked = c.earliest, l.term, setbacks, true
}

// keptOffset returns the best earliest bound in reach. Each leader may be a little behind the one
// before, so a bound from before the last plan's leader is the last resort, and is set back to allow
// for that. Any bound also takes the setbacks that it has missed.
func (l *leader) keptOffset() (best time.Duration, setbacks uint64, found bool) {
	m, view := l.member, l.tip.View
	var bestTeller uint64
	consider := func(term, teller, taken uint64, offset time.Duration) {
		due := max(taken, view.Clock.Setbacks)
		if teller = min(teller, view.Plan.Term); teller < view.Plan.Term {
			due++
		}
		offset -= time.Duration(due-taken) * quickTrip
		if term != 0 && term == view.Clock.Term && (!found || teller > bestTeller || teller == bestTeller && offset > best) {
			best, bestTeller, setbacks, found = offset, teller, due, true
		}
	}
	consider(m.clock.term, m.clock.teller, m.clock.setbacks, m.clock.earliest)
	for _, p := range m.peers {
		if p.present() {
			consider(p.greeting.TimeTerm, p.greeting.Teller, p.greeting.Setbacks, p.timeOffset)
		}
	}
	return best, max(setbacks, view.Clock.Setbacks), found
}

// calendar returns the time by the calendars in reach, if most of them agree. With nothing better
// to go by, it takes the earliest that the log allows, which fires no timer early if any is true.
func (l *leader) calendar(guess bool) (reading int64, found bool) {
	m := l.member
	walls := append(make([]int64, 0, 8), int64(m.clock.wallOffset+m.now))
	for _, p := range m.peers {
		if p.present() {
			walls = append(walls, int64(p.wallOffset+m.now))
		}
	}
	walls = slices.DeleteFunc(walls, func(wall int64) bool { return wall < earliestWall })
	slices.Sort(walls)
	if wall, ok := agreed(walls); ok {
		return wall, true
	}
	alone := len(m.View().Members) == 1 && m.now-m.clock.jumpedAt >= loneJumpDelay
	for _, wall := range walls {
		if alone || guess && wall >= l.tip.Time-int64(clockTolerance) {
			return wall, true
		}
	}
	return l.tip.Time, false
}

// retiming returns what the next plan must say of the time.
func (l *leader) retiming() (r ledger.Retiming) {
	c, kept := &l.member.clock, l.tip.View.Clock
	r.Fresh, r.Setbacks = c.term != kept.Term, max(c.setbacks, kept.Setbacks)-kept.Setbacks
	unset := r.Fresh && c.unset || !r.Fresh && kept.Unset
	target, found := l.calendar(unset)
	steady := c.steady(l.member.now)
	switch off := time.Duration(target - steady - kept.Skew); {
	case !found:
		r.Unset = unset
	case off > clockTolerance || off < -maxEase || unset && off > 0:
		r.By = int64(off)
	case off < -clockTolerance:
		r.Ease, r.From = int64(-off), steady
	}
	return r
}

// reviewClock asks for a plan if the calendars find the time wrong.
func (l *leader) reviewClock() {
	if r := l.retiming(); r.By != 0 || r.Ease != 0 {
		l.replan("the time was corrected", 0)
	}
}

// agreed returns the reading that most of the sorted clocks, and at least two, are close to.
func agreed(walls []int64) (wall int64, ok bool) {
	most := max(2, len(walls)/2+1)
	for i := 0; i+most <= len(walls); i++ {
		if walls[i+most-1]-walls[i] <= int64(clockTolerance) {
			return walls[i+(most-1)/2], true
		}
	}
	return 0, false
}
