package body

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/ledger"
)

const (
	// Calendar clocks within clockTolerance of each other agree.
	clockTolerance = 2 * time.Second
	// An error of up to maxSlew is worked off by slewStep every slewInterval.
	maxSlew      = time.Minute
	slewStep     = 50 * time.Millisecond
	slewInterval = time.Second
	// loneJumpDelay is how long the only calendar clock must insist before it is believed.
	loneJumpDelay = 10 * time.Minute
)

// earliestWall is before any Body. A clock that reads less has not been set.
var earliestWall = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()

// clock keeps the Body's steady time as an offset from this host's steady clock, so that no jump of
// a calendar moves it. The leader tells it to the others. With the ledger's skew, it is the Body's time.
type clock struct {
	offset time.Duration
	// term is that of the leader which started this steady time, or 0 while there is none.
	term uint64
	// checked says that it is near enough to the leader's to run components by.
	checked bool
	// unset says that this member started it without a calendar.
	unset    bool
	slewing  bool
	slewedAt time.Duration

	// wallOffset follows this host's calendar clock, which last jumped at jumpedAt.
	wallOffset time.Duration
	jumps      int
	jumpedAt   time.Duration
}

func wallOffset(wall int64, now time.Duration) time.Duration { return time.Duration(wall) - now }

func (c *clock) steady(now time.Duration) int64 { return int64(c.offset + now) }

// Time is the Body's time.
func (m *Member) Time() time.Time { return time.Unix(0, m.timeAt(m.env.Now())) }

// timeAt returns the Body's time, in Unix nanoseconds, at a reading of the steady clock.
func (m *Member) timeAt(now time.Duration) int64 {
	if m.clock.term == 0 {
		return int64(m.clock.wallOffset + now)
	}
	return m.clock.steady(now) + m.View().Clock.Skew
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
func (l *leader) time() int64 { return l.member.clock.steady(l.member.now) + l.tip.View.Clock.Skew }

// expire drops what an output no longer keeps. The time and the ages must have taken the same steps.
func (l *leader) expire(stream int) {
	l.saved.Expire(stream, l.member.clock.steady(l.member.now)+l.saved.View.Clock.Skew)
}

// startClock carries on the steady time that this member or a peer has kept. Only if there is none
// does it go by calendars. Either way the time is not before the log's last entry.
func (l *leader) startClock() {
	m, c, kept := l.member, &l.member.clock, l.tip.View.Clock
	if c.term == 0 || c.term != kept.Term {
		c.term = 0
		for _, p := range m.peers {
			if p.present() && p.greeting.TimeTerm == kept.Term && (c.term == 0 || p.timeOffset > c.offset) {
				c.offset, c.term = p.timeOffset, kept.Term
			}
		}
	}
	if c.term == 0 {
		if founding := l.tip.View.Plan.Epoch == 0; !founding {
			m.env.Log("nobody in reach has kept the Body's time, so it is taken from the calendars")
		}
		target, found := l.calendar(true)
		c.offset, c.term, c.unset = wallOffset(target-kept.Skew, m.now), l.term, !found
	}
	c.checked = true
	l.keepToLog()
}

// keepToLog undoes a step back, as from a follower's delayed view of the time, which would reorder steps.
func (l *leader) keepToLog() {
	l.member.clock.offset += time.Duration(max(0, l.tip.Time-l.time()))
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

// retiming returns what the next plan must say of the time, and how far off the calendars find it.
func (l *leader) retiming() (r ledger.Retiming, off time.Duration) {
	c, kept := &l.member.clock, l.tip.View.Clock
	r.Fresh = c.term != kept.Term
	unset := r.Fresh && c.unset || !r.Fresh && kept.Unset
	target, found := l.calendar(unset)
	if found {
		off = time.Duration(target - l.time())
	}
	if r.Unset = unset && !found; off.Abs() > maxSlew || unset && off > 0 {
		r.By, off = int64(off), 0
	}
	return r, off
}

// reviewClock works off a small error, and asks for a plan to correct a large one. It reports
// whether the members must be told the time.
func (l *leader) reviewClock() (slewing bool) {
	c, now := &l.member.clock, l.member.now
	r, off := l.retiming()
	if r.By != 0 {
		l.replan("the time was corrected", 0)
	}
	c.slewing = off.Abs() > clockTolerance || c.slewing && off.Abs() > slewStep
	if c.slewing && now >= c.slewedAt+slewInterval {
		c.offset, c.slewedAt = c.offset+min(max(off, -slewStep), slewStep), now
		l.keepToLog()
	}
	return c.slewing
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
