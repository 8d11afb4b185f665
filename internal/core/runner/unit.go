package runner

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/tracer"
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
	// parts counts those that it has put in steps, and is negative once one has left the version as it was.
	parts int64
	// passive is set if acting on the primer's values has failed. They then only fill its slots.
	passive bool
	// turns are the calls with present values that it has yet to make, and place is the first. paid is set from one of them until its step.
	turns []handover.Turn
	place handover.Turn
	paid  bool
	// untimed is set while it starts the timers that a deploy has left missing.
	untimed *untimed
	// settled is set once nothing from before the deploy can reach it.
	settled    bool
	timers     map[string]*timer
	timerBytes int // of their names
	// timersHeld is their memory, as the Runner's sum has it.
	timersHeld int64
	// loadFrom is the name with which its next page begins. hasRead is set once it has been through all its pages.
	loadFrom string
	hasRead  bool
	remainder
	savedDue int64
	timerEstate
	meter tracer.Meter // of the calls that take no value
	absence
}

// turnState is all of a unit that its turn needs, if its chain does the work.
type turnState struct {
	runner *Runner
	index  int
	// waiting holds the inlets that have values, oldest first.
	waiting []*inlet
	pending timerHeap
	sleep
	standing
	// chain is nil unless the unit is a routine.
	chain *chain
	// errand is set from when one leaves until its results are taken.
	errand *errand
	// unprimed is set until the unit has been given the present values of a deploy.
	unprimed bool
	// yielding is set before that, while it takes older values.
	yielding bool
	// stops counts the shipments that the unit waits for.
	stops       int32
	begun, held bool
	// owedTurn is set from a landing that left it with work until its next turn.
	owedTurn bool
	// head is set for the first of a chain.
	head bool
	// fetching is set while keys are on their way, and away while an errand is.
	fetching, away bool
	// loading is set until it has all its timers, and listing while it waits for a page of its keys.
	loading, listing bool
	// cramped is set while its next call needs more memory than the host allows.
	cramped bool
	// seeking is set while timers that it has named are on their way, and readAhead from then until a call has used them.
	seeking, readAhead bool
	chore              chore
	// checksDue is set until it has held its first timer against savedDue.
	checksDue bool
	// signed is set until it has looked for state under a zero with a sign.
	signed bool
	// long is set while a built-in component's next call is taken to be too long for the loop.
	long bool
}

func newUnit(r *Runner, c int) *unit {
	instance := &r.Instances[c]
	u := &unit{turnState: turnState{runner: r, index: c}, instance: instance, state: newState(instance.State)}
	_, timed := instance.Processor.(component.Waker)
	u.keepsClock = timed && r.graph.Nodes[c].Ins > 0 || len(instance.From) > 1 || r.readsALiveJoin(c)
	u.last, u.live = record.FirstOrigin, instance.Live || r.graph.Nodes[c].Ins == 0
	return u
}

// readsALiveJoin reports whether the times on a component's only connection can go back at a plan. A join that sees the present saves no other time.
func (r *Runner) readsALiveJoin(c int) bool {
	for from := range r.graph.Before(c) {
		return r.Instances[from].Live && (r.graph.Nodes[from].Ins > 1 || r.readsALiveJoin(from))
	}
	return false
}

func inGraphOrder(a, b *unit) int { return a.index - b.index }

func (u *unit) mayRun() bool {
	return !u.fetching && !u.held && u.stops == 0 && !u.away && !u.loading && !u.listing && !u.cramped && !u.seeking &&
		(u.chore == noChore || u.errand != nil)
}

// turn takes values and due timers: turnSteps' worth, and share bytes for each inlet, of those that are fed.
func (u *unit) turn(share int) {
	r := u.runner
	r.turnEnd, u.owedTurn = r.work+turnSteps, false
	defer u.setAlarm()
	if u.errand != nil && !u.takeResults() {
		return
	}
	if !u.begun && !u.runsApart() {
		u.begin()
	}
	if u.checksDue && u.begun {
		u.checkDue()
	}
	if u.skims && u.begun && u.mayRun() {
		u.skim()
	}
	if !u.takeInOrder(share * max(len(u.waiting), 1)) {
		return
	}
	if u.runsApart() {
		u.leave()
	} else if len(u.waiting) > 0 || u.dueTimer() != nil || !u.begun || u.yielding {
		r.wake(u)
	}
}

// takeInOrder reports false if it has stopped because there is nothing that it may take.
func (u *unit) takeInOrder(share int) (any bool) {
	r := u.runner
	t := taking{share: share, broken: r.readings}
	r.readings, any = nil, true
	for any && t.share > 0 && r.inTurn() && u.begun && u.mayRun() && !u.runsApart() {
		var next choice
		switch next, any = u.choose(); {
		case !any:
		case next.timer != nil:
			u.fireHere(next.timer, &next.limit)
		case next.inlet != nil:
			if u.drain(next.inlet, next.limit, &t); u.skims && u.mayRun() {
				u.skim()
			}
		}
	}
	r.endWave()
	r.readings, r.stinted = slices.Delete(t.broken, 0, len(t.broken)), r.stinted || t.share <= 0
	return any
}

// taking is what a turn keeps from one choice to the next.
type taking struct {
	share int
	// The chain is left once it has turned down two values in a row.
	refusals int
	// broken holds the places at which inlets were left, which would take long to find again.
	broken []reading
}

// reading is an inlet's values, up to the one numbered end.
type reading struct {
	inlet *inlet
	items
	end uint64
}

func (t *taking) read(in *inlet) reading {
	if i := slices.IndexFunc(t.broken, func(r reading) bool { return r.inlet == in }); i >= 0 {
		rest := t.broken[i]
		t.broken = slices.Delete(t.broken, i, i+1)
		return rest
	}
	return reading{in, in.window.after(in.cursor), in.end()}
}

// drain processes values of one inlet, as far as an origin or a timer that goes first.
func (u *unit) drain(in *inlet, limit record.Origin, t *taking) {
	r, w, done := u.runner, in.window, 0
	// Values from this round that only this inlet reads will not be written.
	public := w.last()
	if w.local && !w.written() && len(w.readers) == 1 {
		public -= uint64(w.fresh)
	}
	rest, origins := t.read(in), in.origins(limit)
	for origins.last = rest.end; t.share > 0 && r.inTurn(); {
		origin, count := origins.peek()
		if timer := u.timerAgainst(&origin); count == 0 || timer != nil && u.isOverdue(timer.order, &origin) {
			break
		}
		taken, bytes, share := 0, 0, t.share
		if w.local {
			share = memoryBytes
		}
		leads := u.leads() && t.refusals < 2 && !in.hasGaps() && !in.isTraced() && u.chain.isClear()
		if leads {
			if taken, bytes = u.chain.run(&rest.items, &origins, share); taken > 0 {
				t.refusals = 0
				in.testifyToChain(taken)
			}
		}
		if taken == 0 {
			next := rest.next()
			if !u.handle(in, &next, &origin) {
				u.probe(in, rest.items, rest.end-in.cursor-1, &origin)
				rest.end = 0
				break
			}
			origins.skip(1, &origin)
			if taken, bytes, t.refusals = 1, next.size+1, t.refusals+1; leads && t.refusals < 2 {
				u.chain.catchUp()
			}
		}
		if in.cursor >= public {
			r.passed += bytes
		}
		if !w.local {
			r.Taken, t.share = r.Taken+bytes, t.share-bytes
		}
		in.cursor, done = in.cursor+uint64(taken), done+taken
	}
	if u.took(in, done); in.cursor < rest.end && t.share > 0 && r.inTurn() && !u.skims {
		t.broken = append(t.broken, rest)
	}
}

// handle makes the call for an inlet's next value, and returns false if it must be made again.
func (u *unit) handle(in *inlet, next *item, origin *record.Origin) bool {
	c := u.runner.call.open(u, origin)
	return c.close(c.process(in, next), in, next)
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
func (u *unit) probe(in *inlet, later items, count uint64, origin *record.Origin) {
	r := u.runner
	for n := min(count, lookAhead); n > 0 && u.stops == 0 && !u.long && r.work < r.turnEnd; n-- {
		c, next := r.call.open(u, origin), later.next()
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
		u.runner.Tracer.Count(&in.meter, u.runner.now, count, !in.window.local)
		in.advanced(count)
	}
}

// advanced follows each move of an inlet's cursor.
func (in *inlet) advanced(count int) {
	r := in.unit.runner
	if in.main == nil {
		r.addTake(in, count)
	} else {
		in.noteSkim(count)
	}
	r.stir(in.window)
	in.queue()
}
