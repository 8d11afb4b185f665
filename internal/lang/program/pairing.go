package program

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// This file has the Processors by which variables reach expressions.

// Follower is a Processor with a wait or a time that follows variables.
type Follower interface {
	// Follow is called when they have changed, or are first known. The Context's Evaluator has them, and before is the record that it had, or null.
	Follow(ctx component.Context, before component.Value) error
}

// memory has the start of each variable, which stands in until that has emitted.
// What it has heard is a record of slots, each a list of at most one value, or null if it has heard nothing.
type memory []value.Value

func memoryOf(reads []reading) (starts memory) {
	for _, r := range reads {
		starts = append(starts, r.start)
	}
	return starts
}

// current returns the record of the variables.
func (m memory) current(heard value.Value) value.Value {
	variables := slices.Clone(m)
	for i, slot := range heard.Items() {
		if slot.Len() > 0 {
			variables[i] = slot.Index(0)
		}
	}
	return value.Record(variables...)
}

// with returns the slots after variable number i has emitted v.
func (m memory) with(heard value.Value, i int, v value.Value) value.Value {
	slots := m.slots(heard)
	slots[i] = value.List(v)
	return value.Record(slots...)
}

func (m memory) slots(heard value.Value) []value.Value {
	slots := slices.Repeat([]value.Value{value.List()}, len(m))
	copy(slots, heard.Items())
	return slots
}

// pairer adds the variables to each value. For a Follower it also emits them without a value when they change.
type pairer struct {
	memory
	// Its inputs are so many sources of values, and then the variables.
	sources   int
	announces bool
}

func (p pairer) Process(ctx component.Context, input int, v component.Value) error {
	heard := loadOrNull(ctx)
	before := p.current(heard)
	if input < p.sources {
		ctx.Emit(0, value.Record(value.List(), value.List(v), before))
		return nil
	}
	heard = p.with(heard, input-p.sources, v)
	if ctx.Store("", heard); p.announces && !p.current(heard).Equal(before) {
		ctx.Emit(0, value.Record(value.List(before), value.List(), p.current(heard)))
	}
	return nil
}

func loadOrNull(ctx component.Context) value.Value {
	if state, found := ctx.Load(""); found {
		return state
	}
	return value.Null()
}

// announcingPairer also emits them as it begins, for a block that starts a wait before any value.
type announcingPairer struct{ pairer }

func (p announcingPairer) Begin(ctx component.Context) error {
	ctx.Emit(0, value.Record(value.List(), value.List(), p.current(loadOrNull(ctx))))
	return nil
}

// unpair gives a block what its pairer has emitted.
func unpair(ctx component.Context, block component.Processor, pair value.Value) error {
	before, v, seeing := pair.Index(0), pair.Index(1), withVariables{ctx, pair.Index(2)}
	defer seeing.forget()
	if v.Len() > 0 {
		return block.Process(seeing, 0, v.Index(0))
	}
	follower, follows := block.(Follower)
	switch {
	case !follows: // An edit has made its wait a constant.
		return nil
	case before.Len() == 0:
		return follower.Follow(seeing, value.Null())
	}
	return follower.Follow(seeing, before.Index(0))
}

// withVariables is a Context whose expressions see variables.
type withVariables struct {
	component.Context
	variables value.Value
}

func (c withVariables) Evaluator() *component.Evaluator {
	evaluator := c.Context.Evaluator()
	evaluator.Variables = c.variables
	return evaluator
}

func (c withVariables) Variables() value.Value { return c.variables }

// forget ends the call, since the next component may get the same Evaluator.
func (c withVariables) forget() { c.Context.Evaluator().Variables = value.Null() }

func (c withVariables) Unwrap() component.Context { return c.Context }

type followingClock interface {
	Follower
	component.Beginner
	component.Waker
}

// remembering runs a clock whose only inputs are its variables. Its state is a list of the clock's own, the slots, and beside.waits.
type remembering struct {
	memory
	clock followingClock
	// stores is set if the clock has state from its Begin on.
	stores bool
}

type rememberingDates struct{ remembering }

func (rememberingDates) KeepsDates() {}

func (r remembering) open(ctx component.Context) *beside {
	c := &beside{own: value.List(), heard: value.Record(r.slots(value.Null())...)}
	if state, found := ctx.Load(""); found {
		c.own, c.heard, c.waits = state.Index(0), state.Index(1), state.Index(2).Bool()
	}
	c.withVariables = withVariables{ctx, r.current(c.heard)}
	return c
}

func (r remembering) Begin(ctx component.Context) error {
	c := r.open(ctx)
	defer c.forget()
	r.begin(c)
	return nil
}

// begin only reports variables that the clock cannot use, since a failure would leave no trace that it has yet to start.
func (r remembering) begin(c *beside) {
	err := r.clock.Begin(c)
	if err != nil {
		c.Report(err.Error())
	}
	if c.waits != (err != nil) {
		c.waits = err != nil
		c.save()
	}
}

func (r remembering) Wake(ctx component.Context, name string, due time.Time) error {
	c := r.open(ctx)
	defer c.forget()
	return r.clock.Wake(c, name, due)
}

// Process fails, and so keeps the variable as it was, if a clock that has started cannot use the new value.
func (r remembering) Process(ctx component.Context, input int, v component.Value) error {
	c := r.open(ctx)
	defer c.forget()
	before := c.variables
	c.heard = r.with(c.heard, input, v)
	c.variables = r.current(c.heard)
	switch c.save(); {
	case c.variables.Equal(before):
	case c.waits:
		r.begin(c)
	case r.stores && c.own.Len() == 0: // A deploy gives it the variables before its Begin, and nobody hears what it emits meanwhile.
	default:
		return r.clock.Follow(c, before)
	}
	return nil
}

// beside is the Context of a clock whose state is kept beside its variables.
type beside struct {
	withVariables
	own, heard value.Value
	// waits is set from a Begin with variables that the clock cannot use, until they are mended.
	waits bool
}

func (c *beside) save() { c.Context.Store("", value.Record(c.own, c.heard, value.Bool(c.waits))) }

// placeOf gives a key's place in own. A clock has the empty key, and may then store one other.
func placeOf(key string) int { return min(len(key), 1) }

func (c *beside) Load(key string) (value.Value, bool) {
	if c.own.Len() <= placeOf(key) {
		return value.Value{}, false
	}
	return c.own.Index(placeOf(key)), true
}

func (c *beside) Store(key string, v value.Value) {
	own := make([]value.Value, max(c.own.Len(), placeOf(key)+1))
	copy(own, c.own.Items())
	own[placeOf(key)] = v
	c.own = value.List(own...)
	c.save()
}
