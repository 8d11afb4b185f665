package runner

import (
	"fmt"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/ledger"
)

const (
	// causeBytes bounds the cause of a failure. Each report counts as reportBytes of what a call may make.
	causeBytes  = 4 << 10
	reportBytes = 64 << 10
)

// call is the component's call in progress, from open to close. As its Context (context.go) it
// changes things in place, and keeps what is needed to change them back.
type call struct {
	runner *Runner
	unit   *unit
	now    int64

	emitted []*window
	cells   []cellUndo
	timers  []timerUndo
	reports []string
	bytes   int
	// found is the last cell that the call looked up. Most calls load one key and then store it.
	found *cell
	// missed is set once the call has read a key that is not here, or was barred; its results are then worthless.
	missed bool

	evaluator component.Evaluator
}

type cellUndo struct {
	cell *cell
	content
}

type timerUndo struct {
	timer      *timer
	due, asked int64
	set        bool
}

func (c *call) open(u *unit) *call {
	c.unit, c.found, c.bytes, c.missed = u, nil, 0, false
	c.emitted, c.cells, c.timers, c.reports = c.emitted[:0], c.cells[:0], c.timers[:0], c.reports[:0]
	return c
}

func (c *call) process(input int, v component.Value) (err error) {
	defer catch(&err)
	if c.unit.instance.Unchecked {
		v = v.Keep()
	}
	return c.unit.instance.Processor.Process(c, input, v)
}

func (c *call) guard(f func() error) (err error) {
	defer catch(&err)
	return f()
}

// refusal is the panic by which a Context method stops a call that breaks a limit.
type refusal struct{ error }

func refuse(format string, args ...any) { panic(refusal{fmt.Errorf(format, args...)}) }

func catch(err *error) {
	switch cause := recover().(type) {
	case nil:
	case refusal:
		*err = cause.error
	default:
		*err = fmt.Errorf("panic: %v", cause)
	}
}

// close keeps the call's changes or, if it failed, reports v instead. It returns false if the
// call must be made again once its keys have been fetched, or there is room for its bulk.
func (c *call) close(err error, t *component.Type, v component.Value) bool {
	d := c.unit.desk
	if d.side && (err != nil || len(c.reports) > 0 || c.bytes > c.runner.LargeBytes) {
		c.missed = true
	}
	if c.missed || err == nil && c.bytes > c.runner.LargeBytes && !c.runner.admitBulk(c.unit) {
		c.undo()
		return false
	}
	if err != nil {
		c.undo()
		c.fail(fmt.Sprint(err), t, v) // unlike err.Error, this survives an error that panics
		return true
	}
	d.produced += c.bytes
	for _, w := range c.emitted {
		d.announce(w)
	}
	for _, undo := range c.cells {
		c.unit.changeCell(undo.cell)
	}
	for _, undo := range c.timers {
		c.unit.changeTimer(undo.timer)
	}
	for _, cause := range c.reports {
		c.fail(cause, t, v)
		t = nil // only the first repeats the value
	}
	return true
}

func (c *call) undo() {
	for _, w := range c.emitted {
		w.pop()
	}
	for i := len(c.cells) - 1; i >= 0; i-- {
		c.cells[i].cell.content = c.cells[i].content
	}
	for i := len(c.timers) - 1; i >= 0; i-- {
		undo := c.timers[i]
		undo.timer.asked = undo.asked
		c.runner.timers.set(undo.timer, undo.due, undo.set)
	}
	for _, undo := range c.timers {
		c.unit.tidyTimer(undo.timer)
	}
}

func (c *call) fail(cause string, t *component.Type, v component.Value) {
	r, u := c.runner, c.unit
	failure := ledger.Failure{Component: r.graph.Components[u.index].Name, Cause: cause[:min(len(cause), causeBytes)]}
	if t != nil {
		failure.Attach(t, t.Append(nil, v))
	}
	before := len(u.failures)
	u.failures = failure.Append(u.failures)
	u.failed++
	r.produced += len(u.failures) - before
	if len(u.failures)-before > r.LargeBytes {
		r.bulky = append(r.bulky, u)
	}
}
