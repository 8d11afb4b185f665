package bodytime

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// earliestWall is before any Body. A clock that reads less has not been set.
var earliestWall = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()

// Lead carries on the steady time that this member or a peer has kept. Only if there is none
// does it go by calendars. Either way the time is not before the log's last entry.
func (c *Clock) Lead(speculative *ledger.Speculative, term uint64) {
	m, kept := c.member, speculative.View.Clock
	offset, setbacks, found := c.keptOffset(speculative.View)
	if c.term = kept.Term; !found {
		if founding := speculative.View.Plan.Epoch == 0; !founding {
			m.Env.Log("nobody in reach has kept the Body's time, so it is taken from the calendars")
		}
		c.term = term
		target, found := c.calendar(speculative, true)
		if !found {
			target -= kept.Ahead
		}
		offset, c.unset = timing.Offset(target-kept.Skew, m.Now), !found
		c.guessed, c.guessedAt = true, m.Now
	}
	// A step back would reorder steps. While the time is being eased, each round makes up most of the rest.
	for c.earliest = offset; c.BodyTime(speculative) < speculative.Time; {
		c.earliest += time.Duration(speculative.Time - c.BodyTime(speculative))
	}
	c.latest, c.teller, c.setbacks, c.checked = c.earliest, term, setbacks, true
	c.began = c.BodyTime(speculative)
	c.gap = max(1, c.began-speculative.Time)
	led := c.lastLed(c.term)
	for _, p := range c.peers.All {
		if p.Present() && p.Greeting.TimeTerm == c.term {
			led = max(led, p.Greeting.Led)
		}
	}
	if led != 0 { // an idle Body saves nothing, so its log does not show how long it was up
		speculative.WasLed(min(kept.At(led), c.began))
	}
}

// Prepared reports whether a leader elected at a moment should go ahead. One that would have to go by
// calendars first gives the other members time to get in touch, since any may have kept the time.
func (c *Clock) Prepared(v *view.View, elected time.Duration) bool {
	absent := func(member view.Member) bool {
		p := c.peers.ByKey(member.Key)
		return member.Key != c.member.Key && (p == nil || !p.Greeted)
	}
	_, _, found := c.keptOffset(v)
	until := max(c.member.Started+timing.FarDial, min(elected, c.peers.LastGreeted())+timing.KeeperWait)
	return found || !slices.ContainsFunc(v.Members, absent) || c.member.Due(until)
}

// bound is the earliest that the steady time can be, by one member.
type bound struct {
	offset time.Duration
	// It is from the leader of the term teller, and has taken so many setbacks. fresh is how far it has just been set back for want of a later one.
	teller, setbacks uint64
	fresh            time.Duration
}

// boundOf returns that of a member, and whether it keeps the Body's steady time. Each leader may be a little behind the
// one before, so a bound from before the last plan's leader is set back to allow for that. It also takes the setbacks that it has missed.
func boundOf(v *view.View, term, teller, taken uint64, offset time.Duration) (b bound, keeps bool) {
	b = bound{teller: min(teller, v.Plan.Term), setbacks: max(taken, v.Clock.Setbacks)}
	if b.teller < v.Plan.Term {
		b.setbacks, b.fresh = b.setbacks+1, timing.QuickTrip
	}
	b.offset = offset - time.Duration(b.setbacks-taken)*timing.QuickTrip
	return b, term != 0 && term == v.Clock.Term
}

// keptOffset returns the best earliest bound in reach. A blind holder's is believed only as far as it spares the home's a new setback.
func (c *Clock) keptOffset(v *view.View) (offset time.Duration, setbacks uint64, found bool) {
	best, found := boundOf(v, c.term, c.teller, c.setbacks, c.earliest)
	var blind *bound
	for _, p := range c.peers.All {
		b, keeps := boundOf(v, p.Greeting.TimeTerm, p.Greeting.Teller, p.Greeting.Setbacks, p.TimeOffset)
		switch {
		case !keeps || !p.Present():
		case p.Blind:
			blind = &b
		case !found || b.teller > best.teller || b.teller == best.teller && b.offset > best.offset:
			best, found = b, true
		}
	}
	if !found {
		return 0, v.Clock.Setbacks, false
	}
	if blind != nil && blind.fresh == 0 && best.fresh != 0 && blind.offset > best.offset {
		best.offset, best.setbacks = min(blind.offset, best.offset+best.fresh), best.setbacks-1
	}
	return best.offset, best.setbacks, true
}

// walls returns the readings of the calendars in reach that have been set, in order.
func (c *Clock) walls() []int64 {
	m := c.member
	walls := append(make([]int64, 0, 8), int64(c.wallOffset+m.Now))
	for _, p := range c.peers.All {
		if p.Present() {
			walls = append(walls, int64(p.WallOffset+m.Now))
		}
	}
	walls = slices.DeleteFunc(walls, func(wall int64) bool { return wall < earliestWall })
	slices.Sort(walls)
	return walls
}

// calendar returns the time by the calendars in reach, if most of them agree. With nothing better
// to go by, it takes the earliest that the log allows, which fires no timer early if any is true.
func (c *Clock) calendar(speculative *ledger.Speculative, guess bool) (reading int64, found bool) {
	m, walls := c.member, c.walls()
	kept, insists := c.Steady(m.Now)+speculative.View.Clock.Skew, m.Now-c.jumpedAt >= timing.LoneJumpDelay
	early, late, agree := agreed(walls)
	// Until its first outage, a Body has nothing to set against them but the calendar that it was founded by.
	young := c.term == speculative.View.Clock.Term && speculative.View.Clock.Since == 1
	switch c.guessed = c.guessed && !agree; {
	case agree && !guess: // a calendar that has only begun to stray must not move the time
		return min(max(kept, early), late), true
	case agree && (insists || young || early >= speculative.Time-int64(timing.MaxEase)): // boards start with old dates, all alike
		return early, true
	}
	// A board's calendar is put forward soon after it starts, and a time that was taken from it is no better.
	setRight := c.guessed && c.jumpedAt > c.guessedAt && c.jumpedAt-c.guessedAt < timing.LoneJumpDelay
	alone := len(walls) == 1 && (len(speculative.View.Members) == 1 || c.guessed)
	for _, wall := range walls {
		if alone && (insists || setRight && wall > kept) || guess && wall >= speculative.Time-int64(timing.ClockTolerance) {
			return wall, true
		}
	}
	return speculative.Time, false
}

// Unrecorded reports whether the leader has started the time afresh, and no plan says so yet. A time that is noted
// meanwhile passes for one from before the outage, and is moved with those.
func (c *Clock) Unrecorded(speculative *ledger.Speculative) bool {
	return c.term != speculative.View.Clock.Term
}

// Retiming returns what the next plan must say of the time.
func (c *Clock) Retiming(speculative *ledger.Speculative) (r view.Retiming) {
	kept := speculative.View.Clock
	r.Fresh, r.Setbacks = c.Unrecorded(speculative), max(c.setbacks, kept.Setbacks)-kept.Setbacks
	steady := c.Steady(c.member.Now)
	if r.Fresh {
		r.Gap, r.Soon = c.gap, kept.Began != 0 && c.began-kept.Began < int64(timing.LoneJumpDelay) || kept.Offline()
		r.Mixed = kept.Offline() && (c.confirms(steady+kept.Skew) || c.anyJumped())
	}
	if r.Fresh && speculative.View.Plan.Epoch > 0 {
		r.Began, r.Margin = c.began, int64(timing.OutageMargin)
		r.Last = speculative.LastTurn.Through(c.began - c.gap)
	}
	unset := r.Fresh && c.unset || !r.Fresh && kept.Unset
	target, found := c.calendar(speculative, unset)
	switch off := time.Duration(target - steady - kept.Skew); {
	case !found:
		r.Unset = unset
	case off > timing.ClockTolerance || off < -timing.MaxEase || unset && off > 0:
		r.By, r.Keeps = int64(off), true
	case off < -timing.ClockTolerance:
		r.Ease, r.From = int64(-off), steady
	}
	reading := steady + kept.Skew + r.By - r.Ease
	r.Lag = max(0, c.lag(speculative, reading)-kept.KeptLag(&r))
	if confirmed := c.confirms(reading); r.Fresh {
		if r.Unsynced = !confirmed && c.mostUnsynced(); confirmed {
			r.Began = 0
		}
	} else {
		r.Synced = confirmed && kept.Unsynced
		r.Trusted = r.Synced
	}
	return r
}

// lag is what the time would gain on a reading if all restarted now. Each change of leader loses a little of it.
// A calendar that is further ahead is either followed or wrong.
func (c *Clock) lag(speculative *ledger.Speculative, reading int64) int64 {
	guess, found := c.calendar(speculative, true)
	if lag := time.Duration(guess - reading); found && lag <= timing.ClockTolerance {
		return int64(lag.Round(time.Millisecond))
	}
	return 0
}

// confirms reports whether a calendar in reach that a time service has set shows about this time.
func (c *Clock) confirms(reading int64) bool {
	near := func(offset time.Duration) bool {
		return (offset - timing.Offset(reading, c.member.Now)).Abs() <= timing.MaxEase
	}
	return c.service == msg.CalendarSynced && near(c.wallOffset) ||
		slices.ContainsFunc(c.peers.All, func(p *peers.Peer) bool {
			return p.Present() && p.Greeting.Calendar == msg.CalendarSynced && near(p.WallOffset)
		})
}

// mostUnsynced reports whether most calendars in reach are waiting for their time service.
func (c *Clock) mostUnsynced() bool {
	counts := map[bool]int{c.service == msg.CalendarUnsynced: 1}
	for _, p := range c.peers.All {
		if p.Present() && !p.Blind {
			counts[p.Greeting.Calendar == msg.CalendarUnsynced]++
		}
	}
	return counts[true] > counts[false]
}

// anyJumped reports whether a calendar in reach has been set since its member started. Word of a time service comes later.
func (c *Clock) anyJumped() bool {
	return c.jumps > 0 || slices.ContainsFunc(c.peers.All, func(p *peers.Peer) bool { return p.Present() && p.Greeting.WallJumps > 0 })
}

// agreed returns the middle readings of the sorted clocks, if most of them, and at least two, are close together.
func agreed(walls []int64) (early, late int64, ok bool) {
	most := max(2, len(walls)/2+1)
	for i := 0; i+most <= len(walls); i++ {
		if walls[i+most-1]-walls[i] <= int64(timing.ClockTolerance) {
			return walls[(len(walls)-1)/2], walls[len(walls)/2], true
		}
	}
	return 0, 0, false
}

// BodyTime is the Body's time at the speculative end of the log, in this round.
func (c *Clock) BodyTime(speculative *ledger.Speculative) int64 {
	return speculative.View.Clock.At(c.Steady(c.member.Now))
}

// TimeFor is the Body's time, to be set against the times that an earlier Clock corrects. If that has yet to hear
// of an outage, it leaves out as much of that as will not count toward some of them.
func (c *Clock) TimeFor(earlier *view.Clock, speculative *ledger.Speculative) int64 {
	v, steady := speculative.View, c.Steady(c.member.Now)
	now, next := earlier.At(steady), v.Clock
	if earlier.Term == c.term {
		return now
	}
	if c.Unrecorded(speculative) {
		next = next.After(&view.Plan{Epoch: v.Plan.Epoch + 1, Term: c.term, Retiming: new(c.Retiming(speculative))})
	}
	for _, outage := range next.Outages {
		if epoch := outage.Before - 1; epoch > 0 {
			now = min(now, next.At(steady)-next.Corrected(0, epoch)+earlier.Corrected(0, epoch))
		}
	}
	return now
}

// Tell answers a member's question about the time, which has waited here for so long.
func (c *Clock) Tell(to *leaderstream.Stream, held time.Duration) {
	to.Put(msg.DownTimeAnswer, c.term, wire.AppendUints(wire.AppendInt(nil, c.Steady(c.member.Env.Now())), c.setbacks, uint64(held)))
}
