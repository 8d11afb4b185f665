package runner

import (
	"errors"
	"fmt"
	"math"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Work on the loop is counted, in the steps of an expression, which take a few nanoseconds each.
const (
	// A call that needs more than quickSteps, or to decode more than quickItems, is made apart.
	quickSteps = 125_000
	quickItems = quickSteps / 4
	// turnSteps is how long one component may keep the others waiting.
	turnSteps = 2 * quickSteps
	// Any call costs callSteps, and more for the bytes that it reads and makes.
	callSteps, bytesPerStep = 40, 2
	// readSteps is the price of a key from this member's replica.
	readSteps = 500
	// lookAhead values are tried after a missing key, to fetch their keys in the same trip.
	lookAhead = 256
)

// unit is one component as it runs here.
type unit struct {
	turnState
	changes
	state

	inlets   []inlet
	outlets  []*window
	instance *component.Instance
	// While it is fetching or leaving, the keys that it used in the round askedIn must stay.
	askedIn uint32

	// version is the account's at the start.
	version uint64
	// passive is set if acting on the primer's values has failed. They then only fill its slots.
	passive    bool
	timers     map[string]*timer
	timerBytes int      // of their names
	parked     []*timer // due, but the unit cannot take them on the loop
	absence
}

// turnState is all of a unit that its turn needs, if its chain does the work.
type turnState struct {
	runner *Runner
	index  int
	// waiting holds the inlets that may have values, in the order in which they get a turn.
	waiting []*inlet
	// chain is nil unless the unit is a routine.
	chain *chain
	// errand is set from when one leaves until its results are taken.
	errand *errand
	// primer is set until the unit has been given the present values of a deploy.
	primer *handover.Primer
	// stops counts the shipments that the unit waits for.
	stops       int32
	begun, held bool
	// head is set for the first of a chain.
	head bool
	// fetching is set while keys are on their way, and away while an errand is.
	fetching, away bool
	// long is set while a built-in component's next call is taken to be too long for the loop.
	long bool
}

func newUnit(r *Runner, c int) *unit {
	instance := &r.Instances[c]
	return &unit{turnState: turnState{runner: r, index: c}, instance: instance, state: newState(instance.State)}
}

func inGraphOrder(a, b *unit) int { return a.index - b.index }

func (u *unit) mayRun() bool { return !u.fetching && !u.held && u.stops == 0 && !u.away }

// turn handles waiting values: turnSteps' worth, and share bytes from each fed inlet.
func (u *unit) turn(share int) {
	r := u.runner
	r.turnEnd = r.work + turnSteps
	if u.errand != nil && !u.takeResults() {
		return
	}
	if !u.begun && !u.runsApart() {
		u.begin()
	}
	for turns := len(u.waiting); turns > 0 && r.inTurn() && u.begun && u.mayRun() && !u.runsApart(); turns-- {
		in := u.waiting[0]
		// A value that waits for keys stays first, or the other inlets' keys could evict them for ever.
		if taken := u.drain(in, share); !u.long && (taken > 0 || u.mayRun()) {
			u.rotate(in.available() > 0)
		}
	}
	if u.runsApart() {
		u.leave()
	} else if len(u.waiting) > 0 {
		r.wake(u)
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
func (u *unit) drain(in *inlet, share int) (done int) {
	r, w := u.runner, in.window
	// Values from this round that only this inlet reads will not be written.
	public := w.last()
	if w.local && !w.written() && len(w.readers) == 1 {
		public -= uint64(w.fresh)
	}
	// The chain is left for this turn once it has turned down two values in a row.
	leads, refusals := u.leads(), 0
	if w.local {
		share = math.MaxInt
	}
	for rest, end := w.after(in.cursor), w.last(); in.cursor < end && share > 0 && r.inTurn(); {
		taken, bytes := 0, 0
		if leads = leads && u.chain.isClear(); leads {
			if taken, bytes = u.chain.run(&rest, end-in.cursor, share); taken > 0 {
				refusals = 0
			}
		}
		if taken == 0 {
			next := rest.next()
			if !u.handle(in, &next) {
				u.probe(in, rest, end-in.cursor-1)
				break
			}
			taken, bytes, refusals = 1, next.size+1, refusals+1
			if leads = leads && refusals < 2; leads {
				u.chain.catchUp()
			}
		}
		if in.cursor >= public {
			r.passed += bytes
		}
		if !w.local {
			r.Taken += bytes
		}
		in.cursor, done, share = in.cursor+uint64(taken), done+taken, share-bytes
	}
	u.took(in, done)
	return done
}

// handle makes the call for an inlet's next value, and returns false if it must be made again.
func (u *unit) handle(in *inlet, next *item) bool {
	c := u.runner.call.open(u)
	return c.close(c.process(in, next), in.window.valueType, next)
}

func (c *call) process(in *inlet, next *item) (err error) {
	defer catch(&err)
	v := next.value
	if next.row != nil {
		c.runner.work += min(len(next.row), quickSteps)
		v, err = in.window.valueType.DecodeWithin(&c.runner.arena, next.row, quickItems)
		if c.long = errors.Is(err, value.ErrTooManyItems); err != nil {
			return unreadable(err)
		}
	}
	return c.unit.instance.Processor.Process(c, in.input, v)
}

func unreadable(cause error) error { return fmt.Errorf("the value cannot be read: %w", cause) }

// probe follows a call that must be made again. It runs later values only to learn which keys they
// need, then fetches them all.
func (u *unit) probe(in *inlet, later items, count uint64) {
	r := u.runner
	for n := min(count, lookAhead); n > 0 && u.stops == 0 && !u.long && r.work < r.turnEnd; n-- {
		c, next := r.call.open(u), later.next()
		_ = c.process(in, &next) // the call is undone whatever it gives
		c.charge()
		c.undo()
	}
	u.fetch()
}

// touch makes the unit part of the step being drafted.
func (u *unit) touch() {
	if !u.inStep {
		u.inStep = true
		u.runner.touched = append(u.runner.touched, u)
	}
}

func (u *unit) took(in *inlet, count int) {
	if count > 0 {
		u.runner.addTake(in, count)
		u.runner.stir(in.window)
	}
}
