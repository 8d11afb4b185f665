package trial

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// The simulator holds a Body against a case's machine, in three ways. See journal/one-test.md.

// Sent is a value that a Body has saved for one of its inputs.
type Sent struct {
	Component int
	Value     component.Value
	At        time.Time
}

// Play is a case that sends these values and then waits. It returns what each component has put in its outbox.
func Play(p *shape.Program, kinds *component.Registry, start, end time.Time, sent []Sent) (map[int][]component.Value, error) {
	c := NewCase(kinds, start)
	defer c.machine.endStays()
	if err := c.Deploy(p); err != nil {
		return nil, err
	}
	for _, s := range sent {
		if err := cmp.Or(c.Advance(s.At), c.Send(s.Component, s.Value)); err != nil {
			return nil, err
		}
	}
	err := c.Advance(end)
	handed := map[int][]component.Value{}
	for i := range p.Components {
		handed[i] = c.Take(i)
	}
	return handed, err
}

// Case is one whose caller makes each step.
type Case struct{ machine *machine }

// NewCase has no program yet.
func NewCase(kinds *component.Registry, start time.Time) *Case {
	return &Case{newMachine(&shape.Program{}, kinds, start)}
}

// Deploy goes by the program's Edit, if it has one, and discards whatever that does not keep.
func (c *Case) Deploy(p *shape.Program) error {
	var discard []string
	for _, old := range c.machine.program.Components {
		discard = append(discard, old.Name)
	}
	var outboxes []stream
	for i := range p.Components {
		outboxes = append(outboxes, stream{Component: i, Port: outbox})
	}
	return c.machine.deploy(p, discard, outboxes)
}

// Send puts a value in a component's inbox.
func (c *Case) Send(to int, v component.Value) error { return c.machine.send(to, v) }

// Advance runs all that happens up to and including a time.
func (c *Case) Advance(until time.Time) error { return c.machine.advance(until) }

// Due returns when the first timer is, if there is any.
func (c *Case) Due() (first time.Time, any bool) {
	for _, t := range c.machine.timers {
		if !any || t.due.Before(first) {
			first, any = t.due, true
		}
	}
	return first, any
}

// Take returns what a component has put in its outbox since the last call or deploy.
func (c *Case) Take(from int) []component.Value {
	on := stream{Component: from, Port: outbox}
	handed := c.machine.seen[on]
	c.machine.seen[on] = nil
	return handed
}

// Instance returns a component as it was built.
func (c *Case) Instance(of int) *component.Instance { return &c.machine.instances[of] }

// Replay is a case's machine whose caller chooses each call, and whose clock can be corrected.
type Replay struct {
	machine *machine
	clock   *view.Clock
	epoch   uint64
	// noted has the time that each timer was set for.
	noted map[slot]view.Noted
	// primer gives components their present values, once.
	primer handover.Primer
	primed set
}

// NewReplay builds a program's components, and calls none.
func NewReplay(p *shape.Program, kinds *component.Registry) (*Replay, error) {
	r := &Replay{machine: newMachine(p, kinds, time.Time{}), clock: steadyClock, noted: map[slot]view.Noted{}, primed: set{}}
	if err := r.machine.load(); err != nil {
		return nil, err
	}
	edit, err := program.Deployed{}.Edit(p, kinds, false)
	if err != nil {
		return nil, err
	}
	change := handover.Change{After: p.Components, Was: handover.Match(nil, p.Components, edit), Edit: edit}
	r.primer = handover.Primer{Plan: change.Plan(), Components: p.Components, Instances: r.machine.instances}
	return r, nil
}

// Instance returns a component as it was built.
func (r *Replay) Instance(c int) *component.Instance { return &r.machine.instances[c] }

// IsLive reports whether a component always sees the present.
func (r *Replay) IsLive(c int) bool {
	described := &r.machine.program.Components[c]
	return r.machine.isLive(c) || len(described.From) == 0 && described.Inbox == ""
}

// Plan begins an epoch. Timers keep their durations.
func (r *Replay) Plan(epoch uint64, clock view.Clock) {
	r.epoch, r.clock = epoch, &clock
	for at, t := range r.machine.timers {
		noted := r.noted[at]
		if end, fromBefore := t.late.End(); fromBefore {
			noted = end
		}
		t.due = time.Unix(0, clock.Corrected(noted.At, noted.Epoch))
		r.machine.timers[at] = t
	}
}

// Timer is one that is set.
type Timer struct {
	Name string
	Due  int64
	Late record.Lateness
	// Noted is Due as it was saved.
	Noted view.Noted
}

// Timers returns those of a component, in the order in which they fire.
func (r *Replay) Timers(c int) (timers []Timer) {
	for _, name := range (&call{machine: r.machine, component: c}).Timers() {
		t := r.machine.timers[slot{c, name}]
		timers = append(timers, Timer{name, nanos(t.due), t.late, r.noted[slot{c, name}]})
	}
	slices.SortStableFunc(timers, func(a, b Timer) int { return time.Unix(0, a.Due).Compare(time.Unix(0, b.Due)) })
	return timers
}

// State returns that of a component, in its binary form.
func (r *Replay) State(c int) map[string][]byte {
	state := map[string][]byte{}
	for at, data := range r.machine.state {
		if at.component == c {
			state[at.name] = data
		}
	}
	return state
}

// Call is for a Value of an Input, or for a Timer. With neither it is the component's first.
type Call struct {
	Component, Input int
	Value            *component.Value
	Timer            *Timer
	Now              int64
	Birth            record.Birth
	// Margin is what its host adds to a time of an earlier epoch, before it takes that to have come.
	Margin time.Duration
}

// Emission is a value on a Port, or in the outbox if that is negative.
type Emission struct {
	Port  int
	Value component.Value
	Birth record.Birth
}

// Make makes a call, and returns what it emits. A Replay cannot go on after one that fails.
func (r *Replay) Make(made Call) ([]Emission, error) {
	c := &replayed{replay: r, margin: made.Margin, call: &call{
		machine: r.machine, component: made.Component, ringing: made.Timer != nil,
		now: time.Unix(0, made.Now), origin: record.Origin{Birth: made.Birth}, birth: made.Birth,
	}}
	processor := r.Instance(made.Component).Processor
	err := c.guard(func(component.Context) error {
		if made.Value != nil {
			return processor.Process(c, made.Input, *made.Value)
		}
		if made.Timer != nil {
			c.CancelTimer(made.Timer.Name)
			return processor.(component.Waker).Wake(c, made.Timer.Name, time.Unix(0, made.Timer.Due))
		}
		if r.primer.Plan.Due(made.Component, 0) && !r.primed[made.Component] {
			r.primed[made.Component] = true
			if err := r.primer.Prime(c, made.Component, true); err != nil {
				return err
			}
		}
		if beginner, begins := processor.(component.Beginner); begins {
			return beginner.Begin(c)
		}
		return nil
	})
	if r.machine.alarms = nil; err == nil && c.report != "" {
		err = fmt.Errorf("it reports: %s", c.report)
	}
	return c.emissions, err
}

// replayed is a call whose times are noted with their epoch.
type replayed struct {
	*call
	replay    *Replay
	emissions []Emission
	report    string
	margin    time.Duration
}

func (c *replayed) Emit(port int, v component.Value) {
	c.emissions = append(c.emissions, Emission{port, v, c.birth})
}

func (c *replayed) Hand(v component.Value) { c.Emit(outbox, v) }

func (c *replayed) Report(cause string) { c.report = cause }

func (c *replayed) note(at time.Time) view.Noted {
	return view.Noted{At: nanos(at), Epoch: c.replay.epoch}
}

func (c *replayed) Stamp(at time.Time) component.Stamp {
	return component.Stamp{Nanos: nanos(at), Epoch: int64(c.replay.epoch)}
}

func (c *replayed) When(stamp component.Stamp) time.Time {
	at := time.Unix(0, c.replay.clock.Corrected(stamp.Nanos, uint64(stamp.Epoch)))
	if uint64(stamp.Epoch) != c.replay.epoch && c.replay.IsLive(c.component) {
		return at.Add(c.margin)
	}
	return at
}

func (c *replayed) Born() time.Time {
	return time.Unix(0, c.replay.clock.Corrected(c.origin.Birth.At, c.origin.Birth.Epoch))
}

func (c *replayed) Lateness(wait time.Duration, end time.Time) record.Lateness {
	if c.closesLoop(c.component) {
		return record.Lateness{}
	}
	return c.origin.Birth.Held(c.replay.clock, wait, nanos(end))
}

func (c *replayed) Spanning(late record.Lateness, end component.Stamp) record.Lateness {
	if c.closesLoop(c.component) {
		return late
	}
	return late.Spanning(c.replay.clock, view.Noted{At: end.Nanos, Epoch: uint64(end.Epoch)})
}

// lateOf is the lateness of a timer that ends or moves.
func (c *replayed) lateOf(name string) record.Lateness {
	named := slot{c.component, name}
	noted := c.replay.noted[named]
	return c.Spanning(c.timers[named].late, component.Stamp{Nanos: noted.At, Epoch: int64(noted.Epoch)})
}

func (c *replayed) Release(late record.Lateness, end time.Time) {
	c.birth = late.EndedBy(c.origin.Birth, c.note(end))
	if c.ringing {
		c.birth = late.Birth(c.note(end))
	}
}

func (c *replayed) SetTimer(name string, at time.Time) {
	named := slot{c.component, name}
	if _, set := c.timers[named]; set && c.replay.noted[named].At == nanos(at) {
		return
	}
	var late record.Lateness
	if !c.replay.IsLive(c.component) {
		late = record.LatenessFrom(c.replay.clock, nanos(c.now), nanos(at))
	}
	c.timers[named], c.replay.noted[named] = timer{due: at, late: late}, c.note(at)
}

// SetLateness saves the timer anew, if that changes it.
func (c *replayed) SetLateness(name string, late record.Lateness) {
	named := slot{c.component, name}
	was := c.timers[named]
	if c.call.SetLateness(name, late); c.timers[named].late != was.late {
		c.replay.noted[named] = c.note(was.due)
	}
}

func (c *replayed) MoveTimer(name string, to time.Time) {
	was, late := c.timers[slot{c.component, name}].due, c.lateOf(name)
	c.SetTimer(name, to)
	c.SetLateness(name, late.Longer(to.Sub(was)))
}

func (c *replayed) EndTimer(name string) {
	c.Release(c.lateOf(name), c.timers[slot{c.component, name}].due)
	c.CancelTimer(name)
}
