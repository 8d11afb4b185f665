package runner

import (
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A call is the component.Context that a component works through, within these limits.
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
)

func (c *call) Now() time.Time { return time.Unix(0, c.now) }

func (c *call) Evaluator() *component.Evaluator {
	c.evaluator.Now, c.evaluator.Arena = c.now, c.unit.arena()
	return &c.evaluator
}

func (c *call) Stamp(at time.Time) component.Stamp {
	return component.Stamp{Nanos: unixNano(at), Epoch: int64(c.runner.Plan.Epoch)}
}

func (c *call) When(stamp component.Stamp) time.Time {
	r, epoch := c.runner, uint64(stamp.Epoch)
	at := r.Clock.Corrected(stamp.Nanos, epoch)
	if epoch != r.Plan.Epoch {
		at = r.withMargin(at)
	}
	return time.Unix(0, at)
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
	if cell := c.find(key); cell != nil && cell.stale {
		return c.convert(cell)
	} else if cell != nil {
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
		refuse("the component declares no state")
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
	c.spend(reportBytes)
	c.reports = append(c.reports, cause)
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
