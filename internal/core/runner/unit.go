package runner

import (
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	// turnTime is about how long one component may keep the others waiting.
	turnTime = 2 * time.Millisecond
	// A component whose values take over slowValueTime gains little from long turns, and gets short ones,
	// unless its host spends longer between rounds. It would then fall behind those that feed it.
	slowValueTime = 50 * time.Microsecond
	slowTurnTime  = 500 * time.Microsecond
	firstQuota    = 8
	maxQuota      = 4096
	// lookAhead values are tried after a missing key, to fetch their keys in the same trip.
	lookAhead = 256
)

// unit is one component as it runs here.
type unit struct {
	runner   *Runner
	desk     *desk
	index    int
	instance *component.Instance
	inlets   []inlet
	outlets  []*window
	// waiting holds the inlets that may have values, in the order in which they get a turn.
	waiting []*inlet

	version uint64
	begun   bool
	// primer is set until the unit has been given the present values of a deploy.
	primer *handover.Primer
	// The state has had layout earlier types. If any, converter reads them.
	layout    int
	converter *handover.Converter

	cells map[string]*cell
	// whole is set while cells holds every key that exists.
	whole bool
	// aliases is set if state can share memory with the values that it was made from.
	aliases bool
	// fetching is set while keys that were asked for in the round fetchedIn are on their way.
	fetching   bool
	fetchedIn  uint64
	timers     map[string]*timer
	timerBytes int      // of their names
	parked     []*timer // due, but waiting for a fetch or held
	held       bool
	// stops counts the shipments that the unit waits for.
	stops int

	// quota values take about turnTime. Reading the clock costs as much as a cheap component,
	// so turns are timed only while there is reason to.
	quota int
	timed bool

	changes
}

func newUnit(r *Runner, c int) *unit {
	u := &unit{runner: r, desk: &r.desk, index: c, instance: &r.Instances[c], quota: firstQuota, timed: true}
	u.aliases = u.instance.State != nil && u.instance.State.HasText()
	return u
}

func inGraphOrder(a, b *unit) int { return a.index - b.index }

// arena is nil for a component that might keep a value past its call.
func (u *unit) arena() *value.Arena {
	if u.instance.Unchecked {
		return nil
	}
	return &u.desk.arena
}

func (u *unit) mayRun() bool { return !u.fetching && !u.held && u.stops == 0 }

// turn handles waiting values: at most the quota, and share bytes from each fed inlet.
func (u *unit) turn(share int) {
	r := u.runner
	if !u.begun && !u.begin() {
		return
	}
	var began time.Duration
	timed := u.timed || r.slow
	if timed {
		began = r.Link.Now()
	}
	done := 0
	for turns := len(u.waiting); turns > 0 && done < u.quota && u.mayRun(); turns-- {
		in := u.waiting[0]
		taken := u.drain(in, u.quota-done, share)
		// A value that waits for keys stays first, or the other inlets' keys could evict them for ever.
		if done += taken; taken > 0 || u.mayRun() {
			u.rotate(in.available() > 0)
		}
	}
	quota := u.quota
	u.timed = done >= quota
	if timed && done > 0 {
		took := r.Link.Now() - began
		u.desk.spent += took
		each := max(1, took/time.Duration(done))
		length := turnTime
		if each > slowValueTime {
			length = min(max(r.away, slowTurnTime), turnTime)
		}
		u.quota = int(min(max(length/each, 1), maxQuota))
		u.timed = u.timed || u.quota < maxQuota/16
	}
	if len(u.waiting) > 0 {
		r.wake(u)
	}
	// After bulk the next turn may be a shipment away, so a quota that has proved far too low does not end this one.
	if done >= quota && u.quota >= 2*quota && !u.desk.side && len(r.bulky) > 0 {
		u.turn(share)
	}
}

// rotate takes the first inlet off the queue, and puts it last if it has more.
func (u *unit) rotate(more bool) {
	in := u.waiting[0]
	if len(u.waiting) == 1 {
		u.waiting = u.waiting[:0]
	} else {
		u.waiting = u.waiting[1:]
	}
	if in.queued = more; more {
		u.waiting = append(u.waiting, in)
	}
}

// drain processes values of one inlet and returns how many.
func (u *unit) drain(in *inlet, quota, share int) (done int) {
	d, w := u.desk, in.window
	items := w.after(in.cursor)
	// Values from this round that only this inlet reads will not be written.
	private := len(items)
	if w.local && !w.written() && len(w.readers) == 1 {
		private -= w.fresh
	}
	for ; done < min(len(items), quota) && (w.local || share > 0) && d.hasRoom(); done++ {
		item := &items[done]
		if !u.handle(in, item.value) {
			if d.abandoned = d.side; !d.side {
				u.probe(in, items[done+1:])
			}
			break
		}
		share -= item.size + 1
		if done >= private {
			d.passed += item.size + 1
		}
		in.cursor++
	}
	if done > 0 {
		u.took(in, done)
		d.stir(w)
	}
	return done
}

// handle makes the call for an inlet's next value, and returns false if it must be made again.
func (u *unit) handle(in *inlet, v component.Value) bool {
	c, w := u.desk.call.open(u), in.window
	if w.unreadable != nil && w.unreadable[in.cursor+1] != nil {
		return c.close(fmt.Errorf("the value cannot be read: %w", w.unreadable[in.cursor+1]), nil, v)
	}
	return c.close(c.process(in.input, v), w.valueType, v)
}

// probe runs later values only to learn which keys they need, then fetches them all.
func (u *unit) probe(in *inlet, later []item) {
	began := u.runner.Link.Now()
	for _, item := range later[:min(len(later), lookAhead, u.quota)] {
		if u.stops > 0 || u.runner.Link.Now()-began >= turnTime {
			break
		}
		c := u.runner.call.open(u)
		_ = c.process(in.input, item.value) // the call is undone whatever it gives
		c.undo()
	}
	u.fetch()
}

// touch makes the unit part of the step being drafted.
func (u *unit) touch() {
	if !u.inStep {
		u.inStep = true
		u.desk.touched = append(u.desk.touched, u)
	}
}

func (u *unit) took(in *inlet, count int) {
	if in.taken == 0 {
		u.takenFrom = append(u.takenFrom, in)
	}
	in.taken += count
	u.desk.calls += count
	u.touch()
}
