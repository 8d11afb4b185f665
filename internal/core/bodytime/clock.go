// Package bodytime keeps the Body's time on one member.
//
// No jump of a calendar moves it, and it is known only to within a round trip. So the caller sets a timer by
// the latest that the time can be, and fires one from an earlier epoch by the earliest.
package bodytime

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// Clock keeps the Body's steady time as an offset from this host's steady clock, so that no jump of
// a calendar moves it. The leader tells it to the others, and the ledger's Clock makes it the Body's time.
//
// No timer is early, because of three rules. A timer is set by the latest that the time can be. One
// from an earlier epoch is fired by the earliest. And a new leader carries on from the earliest.
type Clock struct {
	member *local.Facts
	peers  *peers.Set

	// The leader's offset is between these two. On the leader they are equal.
	earliest, latest time.Duration
	// term is that of the leader which started this steady time, or 0 while there is none, and
	// teller that of the leader which the bounds are from.
	term, teller uint64
	// setbacks is how many of the Clock's Setbacks the bounds have taken.
	setbacks uint64
	// checked says that it is near enough to the leader's to run components by.
	checked bool
	// unset says that this member started it without a calendar. It began so far past the log's last entry.
	unset      bool
	began, gap int64
	// guessed says that this member started it, at guessedAt, and that no two calendars have agreed since.
	guessed   bool
	guessedAt time.Duration

	// led is the steady time at which this member last had a leader, of the steady time that ledIn started.
	led   int64
	ledIn uint64

	// wallOffset follows this host's calendar clock, which last jumped at jumpedAt, and has been nudged so far since.
	wallOffset time.Duration
	nudged     time.Duration
	jumps      int
	jumpedAt   time.Duration
	// service follows the member's Condition.
	service msg.Calendar

	asking asking
}

// New returns a clock that goes by this host's calendar until a leader tells it the time.
func New(m *local.Facts, set *peers.Set) *Clock {
	return &Clock{member: m, peers: set, jumpedAt: m.Now, wallOffset: timing.Offset(m.Env.Wall().UnixNano(), m.Now)}
}

// Checked reports whether the time is near enough to the leader's to run components by.
func (c *Clock) Checked() bool { return c.checked }

// Term is that of the leader which started the steady time.
func (c *Clock) Term() uint64 { return c.term }

// Announce fills in what a member's presence says of its time.
func (c *Clock) Announce(p *msg.Presence) {
	p.WallJumps, p.TimeTerm, p.Calendar = c.jumps, c.term, c.service
}

// Greet fills in the time that a greeting passes on.
func (c *Clock) Greet(g *msg.Greeting) {
	if g.TimeTerm != 0 {
		g.Time, g.Teller, g.Setbacks = c.Steady(c.member.Env.Now()), c.teller, c.setbacks
		g.Led = c.lastLed(c.term)
	}
}

// Led says that this member has a leader, or has had one until now.
func (c *Clock) Led() { c.led, c.ledIn = c.Steady(c.member.Now), c.term }

func (c *Clock) lastLed(term uint64) int64 {
	if c.ledIn != term {
		return 0
	}
	return c.led
}

// Steady is the earliest that the steady time can be, at a reading of this host's clock.
func (c *Clock) Steady(now time.Duration) int64 { return int64(c.earliest + now) }

// Margin is how far the latest that the time can be is past the earliest.
func (c *Clock) Margin() time.Duration { return c.latest - c.earliest }

// Latest is the latest that the Body's time can be in this round.
func (c *Clock) Latest() int64 { return c.At(c.member.Now + c.Margin()) }

// At returns the Body's time, in Unix nanoseconds, at a reading of the steady clock.
func (c *Clock) At(now time.Duration) int64 {
	if c.term == 0 {
		return int64(c.wallOffset + now)
	}
	return c.member.View().Clock.At(c.Steady(now))
}

// WatchWall reports whether the calendar clock has jumped, or been nudged or confirmed, since the last call.
func (c *Clock) WatchWall() (changed bool) {
	m := c.member
	changed, c.service = c.service != m.Condition.Calendar, m.Condition.Calendar
	moved := timing.Offset(m.Env.Wall().UnixNano(), m.Now) - c.wallOffset
	switch {
	case (c.nudged + moved).Abs() > timing.ClockTolerance:
		c.nudged, c.jumps, c.jumpedAt = 0, c.jumps+1, m.Now
	// A pause between the readings of the two clocks looks like a nudge forward.
	case moved < -timing.ClockNudge, moved > timing.ClockNudge && moved-(m.Env.Now()-m.Now) > timing.ClockNudge:
		c.nudged += moved
	default:
		return changed
	}
	c.wallOffset += moved
	return true
}
