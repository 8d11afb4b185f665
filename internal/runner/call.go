package runner

import (
	"errors"
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/ledger"
	"github.com/hearthnet/bodyline/internal/shape"
)

const (
	// callBytes bounds everything that one call emits and stores.
	callBytes      = 24 << 20
	estimatedBytes = 512 << 10
	// maxKeyBytes bounds a state key or a timer's name.
	maxKeyBytes = 4 << 10
	// These bound one component's timers and their names, which are kept in memory and read at each replan.
	maxTimers     = 1_000_000
	maxTimerBytes = 64 << 20
	// A value whose estimated size is past hopelessBytes is not encoded to find the true one.
	hopelessBytes = 8 * shape.MaxValueBytes
	// A failed value is left out of its report past reportedBytes, or if its text, which repeats
	// the names of fields, takes the report past failureBytes. The cause is cut at causeBytes.
	reportedBytes = 1 << 20
	failureBytes  = 8 << 20
	causeBytes    = 4 << 10
)

// call is the component.Context of the call in progress. It changes things in place and keeps
// what is needed to change them back.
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
	if t != nil && v.Size() <= reportedBytes {
		failure.Value = t.AppendJSON(nil, v)
	}
	before := len(u.failures)
	if u.failures = failure.Append(u.failures); t != nil && (failure.Value == nil || len(u.failures)-before > failureBytes) {
		failure.Cause += fmt.Sprintf(" (the value, of about %d bytes, is too large to repeat)", v.Size())
		failure.Value = nil
		u.failures = failure.Append(u.failures[:before])
	}
	u.failed++
	r.produced += len(u.failures) - before
	if len(u.failures)-before > r.LargeBytes {
		r.bulky = append(r.bulky, u)
	}
}

// measure returns a value's size: estimated, which can be out by four times either way, until the
// call comes near enough to a limit for that to matter.
func (c *call) measure(t *component.Type, v component.Value) int {
	size := v.Size()
	if err := v.CheckItems(); err != nil {
		refuse("%w", err)
	}
	if c.unit.instance.Unchecked && size <= hopelessBytes {
		if err := t.Check(v); err != nil {
			refuse("the component made a value that does not have its type: %w", err)
		}
	}
	if c.bytes+size > estimatedBytes && size <= hopelessBytes {
		d := c.unit.desk
		d.value = t.Append(d.value[:0], v)
		size = len(d.value)
	}
	if size > shape.MaxValueBytes {
		refuse("a value of %d bytes is over the limit of %d MiB", size, shape.MaxValueBytes>>20)
	}
	return size
}

func (c *call) spend(bytes int) {
	if c.bytes += bytes + 1; c.bytes > callBytes {
		refuse("one value led to more than %d MiB of output and state", callBytes>>20)
	}
}

func (c *call) Now() time.Time { return time.Unix(0, c.now) }

func (c *call) Evaluator() *component.Evaluator {
	c.evaluator.Now, c.evaluator.Arena = c.now, c.unit.arena()
	return &c.evaluator
}

func (c *call) Stamp(at time.Time) component.Stamp {
	return component.Stamp{Nanos: unixNano(at), Epoch: int64(c.runner.Plan.Epoch)}
}

func (c *call) When(stamp component.Stamp) time.Time {
	return time.Unix(0, c.runner.Clock.Corrected(stamp.Nanos, uint64(stamp.Epoch)))
}

// unixNano saturates where Time.UnixNano would wrap a far future into the past.
func unixNano(at time.Time) int64 { return int64(at.Sub(time.Unix(0, 0))) }

func (c *call) Emit(port int, v component.Value) {
	if port < 0 || port >= len(c.unit.instance.Ports) {
		refuse("the component has no port %d", port)
	}
	c.push(c.unit.outlets[port], v)
}

func (c *call) Hand(v component.Value) {
	if c.unit.instance.Outbox == nil {
		refuse("the component has no outbox")
	}
	c.push(c.unit.outlets[len(c.unit.outlets)-1], v)
}

func (c *call) push(w *window, v component.Value) {
	size := c.measure(w.valueType, v)
	c.spend(size)
	w.push(v, size)
	w.fresh++
	c.emitted = append(c.emitted, w)
}

func (c *call) Load(key string) (component.Value, bool) {
	if cell := c.find(key); cell != nil {
		return cell.load(), cell.present
	}
	return component.Value{}, false
}

func (c *call) Store(key string, v component.Value) {
	c.write(key, v, true)
	c.spend(len(key) + c.measure(c.unit.instance.State, v))
}

func (c *call) Delete(key string) {
	c.spend(len(key))
	c.write(key, component.Value{}, false)
}

func (c *call) write(key string, v component.Value, present bool) {
	if cell := c.find(key); cell != nil {
		c.cells = append(c.cells, cellUndo{cell, cell.content})
		cell.content = content{value: v, present: present}
	}
}

func (c *call) find(key string) *cell {
	if c.found != nil && c.found.key == key {
		return c.found
	}
	if cell := c.unit.cells[key]; cell != nil {
		cell.used, cell.seen, c.found = true, c.runner.rounds, cell
		return cell
	}
	if c.unit.instance.State == nil {
		panic(refusal{errors.New("the component declares no state")})
	}
	if checkKey(key); c.barred() {
		return nil
	}
	cell := c.unit.recall(key)
	c.missed = c.missed || cell == nil
	return cell
}

// barred comes before anything that all components share. At a side desk, it gives up the call.
func (c *call) barred() bool {
	c.missed = c.missed || c.unit.desk.side
	return c.unit.desk.side
}

func checkKey(key string) {
	if len(key) > maxKeyBytes {
		refuse("a key of %d bytes is over the limit of %d", len(key), maxKeyBytes)
	}
}

func (c *call) SetTimer(name string, at time.Time) {
	if checkKey(name); c.barred() {
		return
	}
	switch u := c.unit; {
	case u.timers[name] != nil:
	case len(u.timers) >= maxTimers:
		refuse("the component is at the limit of %d timers", maxTimers)
	case u.timerBytes+len(name) > maxTimerBytes:
		refuse("the names of the component's timers are at the limit of %d MiB", maxTimerBytes>>20)
	}
	if t, due := c.unit.timer(name), unixNano(at); !t.set || t.asked != due {
		c.setTimer(t, due, true)
	}
}

func (c *call) CancelTimer(name string) {
	if t := c.unit.timers[name]; t != nil && !c.barred() {
		c.setTimer(t, 0, false)
	}
}

func (c *call) setTimer(t *timer, due int64, set bool) {
	c.spend(t.size())
	c.timers = append(c.timers, timerUndo{t, t.due, t.asked, t.set})
	t.asked = due
	c.runner.timers.set(t, due, set)
}

func (c *call) Timer(name string) (time.Time, bool) {
	if t := c.unit.timers[name]; t != nil && t.set {
		return time.Unix(0, t.due), true
	}
	return time.Time{}, false
}

func (c *call) Report(cause string) {
	c.spend(reportedBytes / 16)
	c.reports = append(c.reports, cause)
}
