package runner

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/keytable"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/shown"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// causeBytes bounds the cause of a failure, and failureSteps is the price of writing one.
const causeBytes, failureSteps = 4 << 10, 500

// call is the component's call in progress, from open to close. As its Context (context.go) it
// changes things in place, and keeps what is needed to change them back.
type call struct {
	runner *Runner
	scope

	emitted  []emission
	rebirths []rebirth
	cells    []cellUndo
	timers   []timerUndo
	reports  []string
	// counts is set if the call's value is to be its source's last.
	counts bool
	// lost holds the states that it could not convert.
	lost []*record.Failure
	// found is the last cell that the call looked up. Most calls load one key and then store it.
	found int32
	// former holds what the registers of the cells held.
	former vm.Registers
	// missed is set once the call has read a key that is not here, and long once it has proved too long
	// for the loop. Its results are then worthless.
	missed, long bool
	// lacksAllTimers is set if it has missed by asking for all of them.
	lacksAllTimers bool
	// timer names the one that it is for, if it is ringing.
	timer string
}

// emission is the value numbered seq.
type emission struct {
	*window
	seq uint64
}

type cellUndo struct {
	id    int32
	holds keytable.Holding
}

type timerUndo struct {
	timer *timer
	setting
	asked int64
}

func (c *call) open(u *unit, origin *record.Origin) *call {
	u.disturb()
	c.unit, c.found, c.missed, c.long = u, keytable.NoCell, false, false
	c.begin(origin, c.runner.now)
	c.emitted, c.cells, c.timers, c.reports = c.emitted[:0], c.cells[:0], c.timers[:0], c.reports[:0]
	c.lost, c.counts, c.lacksAllTimers, c.rebirths = nil, false, false, c.rebirths[:0]
	c.former.Words, c.former.Values = c.former.Words[:0], slices.Delete(c.former.Values, 0, len(c.former.Values))
	return c
}

// charge counts the call's work toward its turn.
func (c *call) charge() {
	c.runner.work += callSteps + int(min(c.evaluator.Spent, quickSteps)) + max(0, c.bytes-len(c.reports)*reportBytes)/bytesPerStep
}

// close keeps the call's changes or, if it failed, reports v instead. It returns false if the
// call must be made again once its keys have been fetched, there is room for its bulk, or apart.
func (c *call) close(err error, in *inlet, v *item) bool {
	r, t := c.runner, in.valueType()
	if c.charge(); !c.missed && (c.long || c.evaluator.Spent > quickSteps) {
		c.unit.long, c.missed = true, true
	}
	if c.missed || err != nil && c.unit.noteDefect(err) || err == nil && c.bytes > c.runner.LargeBytes && !c.runner.admitBulk(c.unit) {
		if c.undo(); c.lacksAllTimers {
			c.unit.take(claimsTimers)
		}
		return false
	}
	c.unit.readAhead = false
	origin := c.unit.inTurn(c.origin)
	if in != nil && in.overtakes() {
		origin = origin.Passing()
	}
	if origin.IsAhead() {
		c.unit.led = max(c.unit.led, origin.Due().Time)
	}
	place := origin.Compare(&c.unit.last)
	if place != 0 {
		c.unit.branches = c.unit.firstBranch(&origin)
	}
	if c.unit.touch(); c.origin.Seq != record.BeginSeq {
		if c.unit.clock = max(c.origin.Now, c.unit.clock); !origin.IsPassing() && (place > 0 || !c.unit.mixed && !origin.IsAhead() || !c.unit.fine) {
			c.unit.last = origin
		}
	}
	if c.trace(err, in, v); err != nil {
		c.undo()
		c.fail(fmt.Sprint(err), t, v) // unlike err.Error, this survives an error that panics
		return true
	}
	r.produced, c.unit.emitted = r.produced+c.bytes, c.unit.emitted || len(c.emitted) > 0
	if !c.unit.fine {
		origin = origin.Coarse()
	}
	rebirths := c.rebirths
	for i, e := range c.emitted {
		for ; len(rebirths) > 0 && rebirths[0].first <= i; rebirths = rebirths[1:] {
			origin.Birth = rebirths[0].Birth
		}
		e.runs.Note(e.seq, origin.Step(c.unit.branches))
		c.unit.branches++
	}
	for _, e := range c.emitted {
		r.announce(e.window)
	}
	for _, undo := range c.cells {
		c.unit.changeCell(undo.id)
	}
	for _, undo := range c.timers {
		c.unit.changeTimer(undo.timer)
	}
	if c.counts {
		c.unit.keepCounted(v.encoded(t))
	}
	for _, lost := range c.lost {
		c.report(*lost)
	}
	for _, cause := range c.reports {
		c.fail(cause, t, v)
		t = nil // only the first repeats the value
	}
	return true
}

func (c *call) undo() {
	for _, w := range c.emitted {
		w.made, w.fresh = w.made[:len(w.made)-1], w.fresh-1
	}
	for i := len(c.cells) - 1; i >= 0; i-- {
		u, id := c.unit, c.cells[i].id
		u.Cell(id).Holds = c.cells[i].holds
		copy(u.Registers(id).Words, c.former.Words[i*u.Shape.Words:])
		copy(u.Registers(id).Values, c.former.Values[i*u.Shape.Values:])
	}
	for i := len(c.timers) - 1; i >= 0; i-- {
		undo := c.timers[i]
		undo.timer.asked = undo.asked
		c.unit.pending.set(undo.timer, undo.setting)
	}
	for _, undo := range c.timers {
		c.unit.tidyTimer(undo.timer)
	}
}

func (u *unit) failure(cause string) record.Failure {
	return record.Failure{Component: u.runner.graph.Components[u.index].Name, Cause: cause[:min(len(cause), causeBytes)]}
}

func (c *call) fail(cause string, t *component.Type, v *item) {
	failure := c.unit.failure(cause)
	switch instance := c.unit.instance; t {
	case nil:
	case instance.Inbox:
		failure.Attach(shown.Result(instance, v.encoded(t)))
	default:
		failure.Attach(shown.Input(instance, t, v.encoded(t)))
	}
	c.report(failure)
}

func (c *call) report(failure record.Failure) {
	r, u := c.runner, c.unit
	if r.graph.Components[u.index].Twin {
		return
	}
	before := len(u.failures)
	if failure.Packed != nil && len(failure.Packed.Data) > r.LargeBytes && u.instance.Err == nil { // so it is shipped
		u.failures = failure.AppendDraft(u.failures)
	} else {
		u.failures = failure.Append(u.failures)
	}
	u.failed++
	r.produced, r.work = r.produced+len(u.failures)-before, r.work+failureSteps+len(u.failures)-before
	if len(u.failures)-before > r.LargeBytes {
		r.bulky = append(r.bulky, u)
	}
}
