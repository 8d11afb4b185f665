package trial

import (
	"container/heap"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// call is the component.Context of one call. It changes state and timers in place, with a way
// back, and holds back what others would see until the call has succeeded.
type call struct {
	*machine
	component      int
	undo, announce []func()
	postponed      bool
	// It has this origin, and sees the time now. ringing is set if it is for a timer.
	origin  record.Origin
	now     time.Time
	ringing bool
	// birth is that of what it emits next, and emitted counts what it has.
	birth   record.Birth
	emitted int
}

// Postpone implements resident.Postponer.
func (c *call) Postpone() { c.postponed = true }

// Rehearses tells an effect that its actions are only looked at.
func (*call) Rehearses() {}

func (m *machine) call(index int, run func(component.Context) error) {
	m.perform(&call{component: index, origin: m.present()}, run)
}

// perform makes a call, of which the component and the origin are given.
func (m *machine) perform(c *call, run func(component.Context) error) {
	c.machine, c.now, c.birth = m, m.timeFor(c.component, c.origin.Now), c.origin.Birth
	m.clocks[c.component] = c.now
	m.calls++
	if err := c.guard(run); err != nil {
		for i := len(c.undo) - 1; i >= 0; i-- {
			c.undo[i]()
		}
		c.announce = nil
		c.Report(err.Error())
	}
	for _, announce := range c.announce {
		announce()
	}
}

func (c *call) guard(run func(component.Context) error) (err error) {
	defer func() {
		if caught := recover(); caught != nil {
			err = fmt.Errorf("panic: %v", caught)
		}
	}()
	for c.postponed = true; c.postponed && err == nil; {
		if c.postponed, err = false, c.lodge(c.component); err == nil {
			err = run(c)
		}
	}
	return err
}

// encode refuses a value that a Body could not save.
func encode(of *component.Type, v component.Value, spare int) []byte {
	if of == nil {
		panic(errors.New("the component declares no such state or outbox"))
	} else if v.CountItems() > value.MaxItems+spare {
		panic(value.ErrTooManyItems)
	} else if err := of.CheckType(v); err != nil {
		panic(err)
	}
	data := of.Append(nil, v)
	if len(data) > shape.MaxValueBytes+spare {
		panic(fmt.Errorf("a value of %d bytes is over the limit of %d MiB", len(data), shape.MaxValueBytes>>20))
	}
	return data
}

func decode(of *component.Type, data []byte) component.Value {
	v, err := of.DecodeState(data)
	if err != nil {
		panic(err)
	}
	return v
}

func (c *call) Now() time.Time { return c.now }

// Random gives a WebAssembly module bytes that differ from call to call, and are the same whenever the case is run.
func (c *call) Random() io.Reader { return c.random }

func (c *call) Evaluator() *component.Evaluator { return &component.Evaluator{Now: c.now.UnixNano()} }

// A case's clock is never corrected, so its stamps need no epoch.
func (c *call) Stamp(at time.Time) component.Stamp {
	return component.Stamp{Nanos: nanos(at)}
}
func (c *call) When(stamp component.Stamp) time.Time { return time.Unix(0, stamp.Nanos) }

func (c *call) Emit(port int, v component.Value) {
	c.put(port, c.instances[c.component].Ports[port], v)
}

func (c *call) Hand(v component.Value) {
	if cause := c.expired(); cause != "" {
		c.Report(cause)
		return
	}
	of := c.instances[c.component].Outbox
	if name := c.program.Components[c.component].LineField; name != "" {
		line, _ := of.FieldIndex(name)
		of, v = value.StringType, v.Index(line)
	}
	c.put(outbox, of, v)
}

func (c *call) put(port int, of *component.Type, v component.Value) {
	spare := 0
	if port == outbox && c.program.Components[c.component].Edge == shape.Effect {
		spare = value.Wrapping
	}
	v = decode(of, encode(of, v, spare))
	origin, nth := c.origin, c.emitted
	origin.Now, origin.Birth, c.emitted = nanos(c.now), c.birth, nth+1
	c.announce = append(c.announce, func() {
		on := stream{Component: c.component, Port: port}
		if seen, watched := c.seen[on]; watched {
			c.seen[on] = append(seen, v)
		}
		if port == outbox && c.program.Components[c.component].Broker != nil {
			c.publish(v)
		}
		for branch, r := range c.readers[on] {
			d := delivery{reader: r, value: v, origin: origin}
			if c.away != nil {
				d.origin = origin.Step(nth).Step(branch)
			}
			if c.away != nil && c.away.over { // Others of its turn may have got further before they had to wait.
				c.pending = insertInOrder(c.pending, d)
			} else {
				c.pending = append(c.pending, d)
			}
		}
	})
}

func (c *call) Load(key string) (component.Value, bool) {
	data, found := c.state[slot{c.component, key}]
	if !found {
		return component.Value{}, false
	}
	return decode(c.instances[c.component].State, data), true
}

func (c *call) Store(key string, v component.Value) {
	c.state[remember(c, c.state, key)] = encode(c.instances[c.component].State, v, value.Wrapping)
}

func (c *call) Delete(key string) { delete(c.state, remember(c, c.state, key)) }

func (c *call) SetTimer(name string, at time.Time) {
	if t, set := c.timers[slot{c.component, name}]; set && t.due.Equal(at) {
		return
	}
	named := remember(c, c.timers, name)
	c.timers[named] = timer{due: at, turn: max(nanos(at), c.origin.Time)}
	heap.Push(&c.alarms, alarm{named, at})
}

func (c *call) CancelTimer(name string) { delete(c.timers, remember(c, c.timers, name)) }

func (c *call) Timer(name string) (time.Time, bool) {
	t, set := c.timers[slot{c.component, name}]
	return t.due, set
}

func (c *call) Report(cause string) {
	c.announce = append(c.announce, func() {
		name := c.program.Components[c.component].Name
		c.errors = append(c.errors, name+": "+cause)
		if listener := c.hearsErrors; listener != nil && !listener.Deaf[name] {
			c.post(listener.Component, record.NewsOfFailure(name, cause).Value())
		}
	})
}

// remember arranges for the component's entry in table to be put back if the call fails.
func remember[V any](c *call, table map[slot]V, name string) slot {
	at := slot{c.component, name}
	old, present := table[at]
	c.undo = append(c.undo, func() {
		if present {
			table[at] = old
		} else {
			delete(table, at)
		}
	})
	return at
}

// Timers lists the component's, in order.
func (c *call) Timers() (names []string) {
	for timer := range c.timers {
		if timer.component == c.component {
			names = append(names, timer.name)
		}
	}
	slices.Sort(names)
	return names
}
