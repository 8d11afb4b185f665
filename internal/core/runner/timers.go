package runner

import (
	"cmp"
	"container/heap"
	"errors"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/view"
)

const (
	// timerOverhead is about what a timer takes in a step or on disk, beyond its name.
	timerOverhead = 16
	// After a missing key, up to timersAhead are tried for theirs, until idleProbes in a row have needed none.
	timersAhead, idleProbes = 4 * lookAhead, 16
	// A timer that sets another moves its unit's clock by leastTick, so that a quick one catches up with the present.
	leastTick = time.Millisecond
)

type timer struct {
	unit *unit
	name string
	setting
	// asked is when the component set it for, which is due unless the time was corrected since.
	asked int64
	// inherited is the due that an earlier epoch left. Another clock set that, so firesAt adds the margin to it.
	inherited, firesAt int64
	// stored is whether the timer was set as of the last step, and saved is how.
	saved  savedTimer
	stored bool
	dirty  bool
	// void is set if it only records that the log has none of that name.
	void bool
	slot int // in the heap, plus one
}

type setting struct {
	// order is due as the Time of an origin.
	due, order int64
	set        bool
	// late is that of its call.
	late record.Lateness
}

func (t *timer) size() int { return len(t.name) + timerOverhead }

func (u *unit) timer(name string) *timer {
	t := u.timers[name]
	if t == nil {
		if u.timers == nil {
			u.timers = map[string]*timer{}
		}
		t = &timer{unit: u, name: strings.Clone(name)}
		u.timers[t.name], u.timerBytes = t, u.timerBytes+len(name)
	} else if t.void {
		t.void, u.left, u.leftBytes = false, u.left+1, u.leftBytes+len(name)
	}
	return t
}

// TimerDue returns when a timer that was saved in an epoch is due, if the Body's time has taken
// steps since. A timer keeps its duration, unless its component keeps dates.
func TimerDue(processor component.Processor, clock view.Clock, saved int64, epoch uint64) int64 {
	if _, dated := processor.(component.Dated); dated {
		return saved
	}
	return clock.Corrected(saved, epoch)
}

// corrected is TimerDue. A component whose dates did not move with the time, or go by the zone's former rules, works them out again.
func (u *unit) corrected(saved int64, epoch uint64) int64 {
	r := u.runner
	due := TimerDue(u.instance.Processor, r.Clock, saved, epoch)
	outdated := u.isDated() && due > r.planned && r.Plan.Zone != nil && epoch < r.Plan.Zone.Since
	u.begun = u.begun && (u.hasRead || due == r.Clock.Corrected(saved, epoch) && !outdated)
	return due
}

func (u *unit) isDated() bool {
	_, dated := u.instance.Processor.(component.Dated)
	return dated
}

// withMargin returns when a time that an earlier epoch noted has surely come.
func (r *Runner) withMargin(at int64) int64 { return unixNano(time.Unix(0, at).Add(r.Margin)) }

func (u *unit) tidyTimer(t *timer) {
	switch {
	case t.set || t.stored || t.dirty || t.void || u.timers[t.name] != t:
	case u.edge != nil:
		t.void, u.left, u.leftBytes = true, u.left-1, u.leftBytes-len(t.name)
	default:
		delete(u.timers, t.name)
		u.timerBytes -= len(t.name)
	}
}

// dueAt is false for one that is nil, or not set.
func (t *timer) dueAt() (time.Time, bool) {
	if t != nil && t.set {
		return time.Unix(0, t.due), true
	}
	return time.Time{}, false
}

// earliest is the least that the timer's call may see as the time.
func (t *timer) earliest() int64 {
	if t.unit.live {
		return t.firesAt
	}
	return t.due
}

// dueTimer returns the unit's first timer, if that is due. It holds its place from then on, though it may fire a little later.
func (u *unit) dueTimer() *timer {
	if u.isTimerParked() {
		return nil
	}
	return u.timerBeforeValues()
}

// timerBeforeValues is dueTimer for a unit that has a value to take. Even a parked timer then keeps its place:
// a value that goes after it and may be taken shows that nothing which is stuck goes before it.
func (u *unit) timerBeforeValues() *timer {
	if len(u.pending) == 0 || u.pending[0].earliest() > u.runner.now {
		return nil
	}
	return u.pending[0]
}

// timerAgainst returns the timer that a value is held against. A value can be later than this host's clock, and must
// then wait for a timer that was due before it. See journal/bugs/two-seeds-out-of-order.md.
func (u *unit) timerAgainst(value *record.Origin) *timer {
	if now := u.runner.now; value.Now > now && len(u.pending) > 0 && !u.live && !stall.InFuture(value.Now, now) {
		return u.pending[0]
	}
	return u.timerBeforeValues()
}

func (u *unit) wakeUp(ctx component.Context, name string, due int64) error {
	waker, ok := u.instance.Processor.(component.Waker)
	if !ok {
		return errors.New("a timer fired, but the component handles none")
	}
	return waker.Wake(ctx, name, time.Unix(0, due))
}

// ring is the call for one timer.
type ring struct {
	name          string
	due, earliest int64
	origin        record.Origin
}

// ringOf returns the call for a timer that follows a call of the origin last, and goes before one of the origin next.
func (u *unit) ringOf(t *timer, last, next *record.Origin) ring {
	origin := u.originOf(t, last)
	now := max(origin.Now, last.Now, u.clock)
	ended, late := origin.Noted(u.runner.Plan.Epoch), t.lateness()
	// The last call may have had the place of its return, or that of the next value. Only its birth then tells its own time.
	if r := u.runner; wasPassed(last) || last.IsAhead() && next.IsAhead() && last.Due().Time == next.Due().Time {
		ended = view.Noted{At: max(t.order, r.Clock.Corrected(last.Birth.At, last.Birth.Epoch)), Epoch: r.Plan.Epoch}
	}
	origin = u.placeBehind(t, u.placeAhead(t, origin, last, next)).Dated(&u.runner.Clock)
	origin.Lower(*next)
	origin.Now = now
	if u.live && !u.instance.Paced { // It speaks of the present.
		ended, late = view.Noted{At: now, Epoch: u.runner.Plan.Epoch}, t.late
	}
	origin.Birth = late.Birth(ended)
	return ring{t.name, t.due, t.earliest(), origin}
}

// fire makes the call for a timer, and returns false if it must be made again.
func (u *unit) fire(alarm *ring, wake func(*call) error) bool {
	t := u.timers[alarm.name]
	was, wasDirty := t.setting, t.dirty
	u.pending.set(t, setting{})
	t.dirty = true // keeps the timer known if the call is undone
	c := u.runner.call.open(u, &alarm.origin)
	c.ring(alarm)
	c.timer = alarm.name
	done := c.close(wake(c), nil, nil)
	if t.dirty = wasDirty; done {
		u.runner.produced += t.size()
		u.changeTimer(t)
	} else {
		u.pending.set(t, was)
	}
	return done
}

// fireHere fires a timer on the loop.
func (u *unit) fireHere(t *timer, next *record.Origin) {
	if t == u.edge {
		u.take(rereadsTimers)
		return
	}
	alarm := u.ringOf(t, &u.last, next)
	if u.fire(&alarm, func(c *call) error { return guard(func() error { return u.wakeUp(c, alarm.name, alarm.due) }) }) {
		return
	}
	if len(u.runner.cache.missing.Keys) > 0 {
		u.probeTimers(&alarm.origin)
	}
	u.fetch()
}

// probeTimers is probe for timers, due or not. Each sees what those before it did, since one may set the next.
func (u *unit) probeTimers(origin *record.Origin) {
	r := u.runner
	c := r.call.open(u, origin)
	for n, idle := 0, 0; n < timersAhead && idle < idleProbes && len(u.pending) > 0 && u.pending[0] != u.edge && c.bytes < stepBytes && r.work < r.turnEnd+2*turnSteps; n++ {
		t, known := u.pending[0], len(r.cache.missing.Keys)
		due := t.due
		c.now, c.evaluator.Spent = max(c.now, t.earliest()), 0
		_ = guard(func() error { // the calls are undone whatever they give
			c.setTimer(t, setting{})
			return u.wakeUp(c, t.name, due)
		})
		if r.work, idle = r.work+callSteps+int(min(c.evaluator.Spent, quickSteps)), idle+1; len(r.cache.missing.Keys) > known {
			idle = 0
		}
	}
	c.undo()
}

// adopt gives a timer a setting, but not yet its place.
func (t *timer) adopt(to setting) {
	t.setting, t.firesAt = to, to.due
	if r := t.unit.runner; !t.unit.live { // its wait counts from the leader's time for a value, which may have been sent later
		t.firesAt = unixNano(time.Unix(0, to.due).Add(r.Margin + r.Slack))
	} else if t.unit.isDated() { // a date has the same place on every host
		t.firesAt, t.order = r.withMargin(to.due), max(to.order, to.due)
	} else if to.due == t.inherited {
		t.firesAt = r.withMargin(to.due)
	}
}

// timerHeap orders the timers that a unit has set by when they fire.
type timerHeap []*timer

func (h *timerHeap) set(t *timer, to setting) {
	switch t.adopt(to); {
	case to.set && t.slot == 0:
		heap.Push(h, t)
	case to.set:
		heap.Fix(h, t.slot-1)
	case t.slot != 0:
		heap.Remove(h, t.slot-1)
	}
}

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool { return compareTimers(h[i], h[j]) < 0 }

func compareTimers(a, b *timer) int {
	if a.firesAt != b.firesAt {
		return cmp.Compare(a.firesAt, b.firesAt)
	}
	return strings.Compare(a.name, b.name)
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].slot, h[j].slot = i+1, j+1
}

func (h *timerHeap) Push(x any) {
	t := x.(*timer)
	*h = append(*h, t)
	t.slot = len(*h)
}

func (h *timerHeap) Pop() any {
	t := (*h)[len(*h)-1]
	*h, t.slot = (*h)[:len(*h)-1], 0
	return t
}
