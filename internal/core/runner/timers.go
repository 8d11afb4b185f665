package runner

import (
	"cmp"
	"container/heap"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/ledger"
)

const (
	// timersPerRound keeps a burst of due timers from holding up values.
	timersPerRound = 1024
	// timerOverhead is about what a timer takes in a step or on disk, beyond its name.
	timerOverhead = 16
)

type timer struct {
	unit *unit
	name string
	due  int64
	set  bool
	// asked is when the component set it for, which is due unless the time was corrected since.
	asked int64
	// inherited is the due that an earlier epoch left. Another clock set that, so firesAt adds the margin to it.
	inherited, firesAt int64
	// stored is whether the timer was set as of the last step.
	stored bool
	dirty  bool
	slot   int // in the heap, plus one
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
	}
	return t
}

// TimerDue returns when a timer that was saved in an epoch is due, if the Body's time has taken
// steps since. A timer keeps its duration, unless its component keeps dates.
func TimerDue(processor component.Processor, clock ledger.Clock, saved int64, epoch uint64) int64 {
	if _, dated := processor.(component.Dated); dated {
		return saved
	}
	return clock.Corrected(saved, epoch)
}

// corrected is TimerDue. A component whose dates did not move with the time works them out again.
func (u *unit) corrected(saved int64, epoch uint64) int64 {
	due := TimerDue(u.instance.Processor, u.runner.Clock, saved, epoch)
	u.begun = u.begun && due == u.runner.Clock.Corrected(saved, epoch)
	return due
}

// withMargin returns when a time that an earlier epoch noted has surely come.
func (r *Runner) withMargin(at int64) int64 { return unixNano(time.Unix(0, at).Add(r.Margin)) }

func (u *unit) tidyTimer(t *timer) {
	if !t.set && !t.stored && !t.dirty && u.timers[t.name] == t {
		delete(u.timers, t.name)
		u.timerBytes -= len(t.name)
	}
}

func (u *unit) timerDue(name string) (time.Time, bool) {
	if t := u.timers[name]; t != nil && t.set {
		return time.Unix(0, t.due), true
	}
	return time.Time{}, false
}

func (r *Runner) fireTimers() {
	r.turnEnd = r.work + turnSteps
	for n := 0; n < timersPerRound && len(r.timers) > 0 && r.inTurn(); n++ {
		t := r.timers[0]
		if t.firesAt > r.call.now {
			return
		}
		u, due := t.unit, t.due
		if u.mayRun() && !u.begun && !u.runsApart() && u.errand == nil {
			u.begin() // which may move the timer
		} else if !u.mayRun() || u.runsApart() || u.errand != nil {
			u.park(t)
			r.wake(u)
		} else {
			u.fire(t, func(c *call) error { return guard(func() error { return u.wakeUp(c, t.name, due) }) })
		}
	}
}

func (u *unit) wakeUp(ctx component.Context, name string, due int64) error {
	waker, ok := u.instance.Processor.(component.Waker)
	if !ok {
		return errors.New("a timer fired, but the component handles none")
	}
	return waker.Wake(ctx, name, time.Unix(0, due))
}

// fire makes the call for a timer, and returns false if it must be made again.
func (u *unit) fire(t *timer, wake func(*call) error) bool {
	due, timers := t.due, &u.runner.timers
	timers.set(t, 0, false)
	wasDirty := t.dirty
	t.dirty = true // keeps the timer known if the call is undone
	c := u.runner.call.open(u)
	done := c.close(wake(c), nil, nil)
	t.dirty = wasDirty
	if done {
		u.runner.produced += t.size()
		u.changeTimer(t)
		return true
	}
	timers.set(t, due, true)
	u.park(t)
	u.fetch()
	u.runner.wake(u)
	return false
}

// park takes a due timer out of the heap until the unit can take it, or it is let go.
func (u *unit) park(t *timer) {
	heap.Remove(&u.runner.timers, t.slot-1)
	u.parked = append(u.parked, t)
}

func (t *timer) isParked() bool { return t.set && t.slot == 0 }

// unpark leaves the timers of a unit that runs apart for its errands.
func (u *unit) unpark() {
	if u.runsApart() || u.errand != nil {
		return
	}
	for _, t := range u.parked {
		u.runner.timers.set(t, t.due, t.set)
	}
	u.parked = nil
}

// Hold keeps these components, which are in order, from taking values and firing timers until the next Hold.
func (r *Runner) Hold(components []int) {
	for c, u := range r.units {
		if u != nil {
			u.disturb()
			_, u.held = slices.BinarySearch(components, c)
			if u.unpark(); len(u.waiting)+len(u.parked) > 0 || u.errand != nil || !u.begun && u.instance.Err == nil {
				r.wake(u)
			}
		}
	}
}

// timerHeap orders the timers that are set by when they fire.
type timerHeap []*timer

func (h *timerHeap) set(t *timer, due int64, set bool) {
	if t.due, t.firesAt, t.set = due, due, set; due == t.inherited {
		t.firesAt = t.unit.runner.withMargin(due)
	}
	switch {
	case set && t.slot == 0:
		heap.Push(h, t)
	case set:
		heap.Fix(h, t.slot-1)
	case t.slot != 0:
		heap.Remove(h, t.slot-1)
	}
}

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	a, b := h[i], h[j]
	if a.firesAt != b.firesAt {
		return a.firesAt < b.firesAt
	}
	return cmp.Or(cmp.Compare(a.unit.index, b.unit.index), strings.Compare(a.name, b.name)) < 0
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
