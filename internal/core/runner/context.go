package runner

import (
	"strings"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/keytable"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A call is the component.Context that a component works through on the loop.

// These bound one component's timers and their names, which are read at each replan.
const (
	maxTimers     = 1_000_000
	maxTimerBytes = 64 << 20
)

func (c *call) Emit(port int, v component.Value) {
	w := c.port(port)
	c.push(w, v, c.measureEmitted(w, v))
}

func (c *call) Hand(v component.Value) {
	w := c.outbox()
	c.push(w, v, c.measureEmitted(w, v))
}

func (c *call) push(w *window, v component.Value, size int) {
	w.made, w.fresh = append(w.made, item{value: v, size: size}), w.fresh+1
	c.emitted = append(c.emitted, emission{w, w.last()})
}

func (c *call) Load(key string) (component.Value, bool) {
	id := c.find(key)
	if id == keytable.NoCell {
		return component.Value{}, false
	}
	// Converting state runs the owner's expression, on no allowance of this call's.
	c.long = c.long || c.unit.Cell(id).Holds == keytable.Stale
	v, encoded, found := c.unit.load(id, &c.runner.arena)
	if encoded != nil {
		c.runner.work += min(len(encoded), quickSteps)
		v, found = c.unit.unpack(encoded, &c.runner.arena, quickItems)
		c.long = c.long || !found
	}
	return v, found
}

func (c *call) Store(key string, v component.Value) {
	c.checkStateKey(key)
	c.spend(len(key))
	c.measureStored(v)
	c.write(key, v, keytable.Present)
}

func (c *call) Delete(key string) {
	c.spend(len(key))
	c.write(key, component.Value{}, keytable.Absent)
}

func (c *call) write(key string, v component.Value, holds keytable.Holding) {
	u, id := c.unit, c.find(key)
	if id == keytable.NoCell {
		return
	}
	registers := u.Registers(id)
	c.cells = append(c.cells, cellUndo{id, u.Cell(id).Holds})
	c.former.Words, c.former.Values = append(c.former.Words, registers.Words...), append(c.former.Values, registers.Values...)
	if u.Cell(id).Holds = holds; holds == keytable.Present {
		registers.Set(&u.Shape.Place, v)
	}
}

func (c *call) find(key string) int32 {
	if c.found == keytable.NoCell || c.unit.Key(c.found) != key {
		c.checkStateKey(key)
		// Reads of the replica count as the call's work, so one with many goes apart, and has them gathered in turns.
		u, before := c.unit, c.runner.work
		if u.errand == nil && c.evaluator.Spent > quickSteps && !u.whole && u.Lookup(key) == keytable.NoCell {
			c.found, c.long = keytable.NoCell, true
			return keytable.NoCell
		}
		if c.found = u.find(key); c.found == keytable.NoCell {
			c.missed = true
		} else if u.errand == nil {
			c.evaluator.Spent += int64(c.runner.work - before)
		}
	}
	return c.found
}

func (c *call) SetTimer(name string, at time.Time) {
	checkKey(name)
	switch u, known := c.unit, c.known(name) != nil; {
	case u.edge != nil && u.timers[name] == nil:
		return
	case known, strings.HasPrefix(name, shape.Sequel) && !u.instance.Unchecked:
	case len(u.timers)+u.left >= maxTimers:
		refuse("the component is at the limit of %d timers", maxTimers)
	case u.timerBytes+u.leftBytes+len(name) > maxTimerBytes:
		refuse("the names of the component's timers are at the limit of %d MiB", maxTimerBytes>>20)
	}
	if t, due := c.unit.timer(name), unixNano(at); !t.set || t.asked != due {
		c.setTimer(t, setting{due: due, order: c.orderOf(due), set: true, late: c.starts(due)})
	}
}

func (c *call) CancelTimer(name string) {
	if t := c.known(name); t != nil {
		c.setTimer(t, setting{})
	}
}

func (c *call) setTimer(t *timer, to setting) {
	c.timers = append(c.timers, timerUndo{t, t.setting, t.asked})
	c.spend(t.size())
	t.asked = to.due
	c.unit.pending.set(t, to)
}

func (c *call) Timer(name string) (time.Time, bool) { return c.known(name).dueAt() }

// CountMessage makes the value that a source is processing its last one, which a deploy hands to new readers.
func (c *call) CountMessage() { c.counts = true }

func (c *call) Report(cause string) {
	c.spend(reportBytes)
	c.reports = append(c.reports, cause)
}
