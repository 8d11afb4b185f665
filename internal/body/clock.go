package body

import (
	"slices"
	"time"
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

// clock keeps the Body's time as an offset from the steady clock, so that no jump of this host's
// calendar moves it. The leader chooses the time, and tells the others.
type clock struct {
	offset time.Duration
	// running is set once offset means something, and anchored if it came from a calendar.
	running, anchored bool
	slewing           bool
	slewedAt          time.Duration

	// wallOffset follows this host's calendar clock, which last jumped at jumpedAt.
	wallOffset time.Duration
	jumps      int
	jumpedAt   time.Duration
}

func wallOffset(wall int64, now time.Duration) time.Duration { return time.Duration(wall) - now }

// Time is the Body's time.
func (m *Member) Time() time.Time { return time.Unix(0, m.timeAt(m.env.Now())) }

// timeAt returns the Body's time, in Unix nanoseconds, at a reading of the steady clock.
func (m *Member) timeAt(now time.Duration) int64 {
	if !m.clock.running {
		return int64(m.clock.wallOffset + now)
	}
	return int64(m.clock.offset + now)
}

// setTime follows the leader. The news is a little old, so timers are never early by it.
func (m *Member) setTime(leaders int64, anchored bool) {
	m.clock.offset, m.clock.running, m.clock.anchored = wallOffset(leaders, m.env.Now()), true, anchored
}

func (m *Member) watchWall() {
	if offset := wallOffset(m.env.Wall().UnixNano(), m.now); (offset - m.clock.wallOffset).Abs() > clockTolerance {
		m.clock.wallOffset, m.clock.jumps, m.clock.jumpedAt = offset, m.clock.jumps+1, m.now
		if m.leader != nil {
			m.leader.clockDue = m.now
		}
	}
}

// chooseTime sets the leader's clock, and reports whether it changed. Calendar clocks move it
// only if most of them agree, or if there is nothing better.
func (m *Member) chooseTime(lastSaved int64) (changed bool) {
	c, before := &m.clock, m.clock
	m.inheritTime()
	walls := []time.Duration{c.wallOffset}
	for _, p := range m.peers {
		if p.present() {
			walls = append(walls, p.wallOffset)
		}
	}
	walls = slices.DeleteFunc(walls, func(offset time.Duration) bool { return int64(offset+m.now) < earliestWall })
	slices.Sort(walls)
	floor := wallOffset(lastSaved, m.now)

	target, found := agreed(walls)
	alone := len(m.View().Members) == 1 && m.now-c.jumpedAt >= loneJumpDelay
	if !found && (!c.anchored || alone) {
		walls = slices.DeleteFunc(walls, func(offset time.Duration) bool { return offset < floor-clockTolerance && !alone })
		if found = len(walls) > 0; found {
			target = walls[(len(walls)-1)/2]
		}
	}
	c.slewing = c.slewing && found
	switch {
	case found && (!c.anchored || (target-c.offset).Abs() > maxSlew):
		c.offset, c.anchored, c.slewing = target, true, false
	case found && (c.slewing || (target-c.offset).Abs() > clockTolerance):
		c.slew(target, m.now)
	case !c.running:
		c.offset = floor
	}
	// A small step back, as from a follower's delayed view of the time, would reorder steps.
	if behind := floor - c.offset; behind > 0 && (behind <= clockTolerance || !found) {
		c.offset = floor
	}
	c.running = true
	return *c != before
}

// inheritTime lets a leader that has just started carry on the time that its peers have kept.
func (m *Member) inheritTime() {
	c := &m.clock
	if c.anchored {
		return
	}
	for _, p := range m.peers {
		if p.present() && p.greeting.Time != 0 && (!c.anchored || p.timeOffset > c.offset) {
			c.offset, c.running, c.anchored = p.timeOffset, true, true
		}
	}
}

// slew moves the clock a little toward target. A step would fire running timers early.
func (c *clock) slew(target, now time.Duration) {
	if now >= c.slewedAt+slewInterval {
		c.offset, c.slewedAt = c.offset+min(max(target-c.offset, -slewStep), slewStep), now
	}
	c.slewing = (target - c.offset).Abs() > slewStep
}

// agreed returns the reading that most of the sorted clocks, and at least two, are close to.
func agreed(walls []time.Duration) (offset time.Duration, ok bool) {
	most := max(2, len(walls)/2+1)
	for i := 0; i+most <= len(walls); i++ {
		if walls[i+most-1]-walls[i] <= clockTolerance {
			return walls[i+(most-1)/2], true
		}
	}
	return 0, false
}
