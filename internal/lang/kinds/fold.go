package kinds

import (
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// maxWidenings bounds the search for a state type. Each round widens some part for good.
const maxWidenings = 8

// accumulator is what fold and script share: a state for each key, and how a value changes it.
type accumulator struct{ start, next *component.Expr }

// readAccumulator also returns the variables state and previous. The state's type is the one
// given, unless the block has its own or it is nil.
func readAccumulator(b component.Builder, in component.Var, of *component.Type, steps ...string) (a accumulator, state, previous component.Var) {
	if b.Has("state") {
		of = b.Type("state")
	} else if of == nil {
		of = inferState(b, in, steps)
	}
	b.State(of)
	state, previous = component.Var{Name: "state", Type: of}, component.Var{Name: "previous", Type: of}
	return accumulator{b.Expr("start", of, in), b.Expr("next", of, in, state)}, state, previous
}

// inferState returns the narrowest type that holds start and all that the steps can make of it:
// a sum that starts at 0 becomes a float if floats are added.
func inferState(b component.Builder, in component.Var, steps []string) *component.Type {
	of := b.Expr("start", nil, in).Type()
	for range maxWidenings {
		before := of
		for _, step := range steps {
			next := b.Expr(step, nil, in, component.Var{Name: "state", Type: of}).Type()
			wider, ok := component.Unify(of, next)
			if !ok {
				b.Fail(step, "%s is %s, but the state is %s; make them agree, or give its type with state = ...", step, next, of)
			}
			of = wider
		}
		if of.Equal(before) {
			return of
		}
	}
	b.Fail("next", "the type of the state grows with every value; give it with state = ...")
	return nil
}

// advance folds v into the state under key.
func (a accumulator) advance(ctx component.Context, key string, v component.Value) (state, previous component.Value, err error) {
	previous, found := ctx.Load(key)
	if !found {
		if previous, err = ctx.Evaluator().Eval(a.start, v); err != nil {
			return state, previous, err
		}
	}
	if state, err = ctx.Evaluator().Eval(a.next, v, previous); err == nil {
		ctx.Store(key, state)
	}
	return state, previous, err
}

func buildFold(b component.Builder) component.Processor {
	in := valueOf(b.From())
	var of *component.Type
	if !b.Has("emit") {
		of = b.Declared()
	}
	a, state, previous := readAccumulator(b, in, of, "next")
	when, result := optionalExpr(b, "when", component.BoolType, in, state, previous), emitted(b, 1, in, state, previous)
	if when == nil {
		presentEmitted(b, in.Type, state.Type)
	}
	if forget := optionalExpr(b, "forget", component.BoolType, in, state, previous); forget != nil {
		return byKey(b, in.Type, forgetfulFold{a, when, result, forget}.take)
	}
	key := b.Key(in)
	return newRoutine(func(c *expr.Coder, v vm.Place) {
		before, found := c.Load(c.Eval(key, v), state.Type)
		c.If(found, false, func() { c.Assign(before, c.Eval(a.start, v), state.Type) })
		after := c.Eval(a.next, v, before)
		emit := func() { c.Emit(0, c.Eval(result, v, after, before)) }
		if c.Store(after); when == nil {
			emit()
		} else {
			c.If(c.Eval(when, v, after, before), true, emit)
		}
	})
}

// forgetfulFold is a fold with forget. It is no routine, since the machine cannot remove a key.
type forgetfulFold struct {
	accumulator
	when, result, forget *component.Expr
}

func (f forgetfulFold) take(ctx component.Context, key string, v component.Value) error {
	state, previous, err := f.advance(ctx, key, v)
	wanted := component.Bool(true)
	if err == nil && f.when != nil {
		wanted, err = ctx.Evaluator().Eval(f.when, v, state, previous)
	}
	if err == nil && wanted.Bool() {
		err = emit(ctx, f.result, v, state, previous)
	}
	if err == nil {
		_, err = forgetIf(ctx, f.forget, key, v, state, previous)
	}
	return err
}

// forgetIf removes a key's state if the condition, which may be nil, holds.
func forgetIf(ctx component.Context, condition *component.Expr, key string, args ...component.Value) (forgotten bool, _ error) {
	if condition == nil {
		return false, nil
	}
	holds, err := ctx.Evaluator().Eval(condition, args...)
	if err != nil || !holds.Bool() {
		return false, err
	}
	ctx.Delete(key)
	return true, nil
}

// script is a state machine: a fold that can also change when time passes, and emit any number
// of values for each change.
type script struct {
	timed
	accumulator
	send *component.Expr
	// forget may be nil.
	forget *component.Expr
	// deadline and timeout are both nil or both set.
	deadline, timeout *component.Expr
}

func buildScript(b component.Builder) component.Processor {
	in, steps := valueOf(b.From()), []string{"next"}
	waits := b.Has("deadline") || b.Has("timeout")
	if waits {
		steps = append(steps, "timeout")
		b.(device.Variables).WithoutVariables("deadline", "timeout", "send", "forget")
	}
	a, state, previous := readAccumulator(b, in, nil, steps...)
	s, cause := &script{accumulator: a}, in
	if waits {
		cause.Type = component.OptionalOf(in.Type)
		s.deadline, s.timeout = b.Expr("deadline", component.OptionalOf(component.TimeType), state), b.Expr("timeout", state.Type, state)
	}
	var want *component.Type
	if declared := b.Declared(); declared != nil {
		want = component.ListOf(declared)
	}
	s.send = b.Expr("send", want, cause, state, previous)
	if elem := s.send.Type().Elem(); elem == nil || !s.send.Type().Equal(component.ListOf(elem)) {
		b.Fail("send", "send is a list of the values to emit, such as [state] or [], not %s", s.send.Type())
	}
	b.Port("", s.send.Type().Elem())
	s.forget = optionalExpr(b, "forget", component.BoolType, cause, state, previous)
	s.timed = byKeyTimed(b, in.Type, s.take, s.expire)
	return s
}

// HasDeadline lets a deploy that adds one have Time called for the keys that there are.
func (s *script) HasDeadline() bool { return s.deadline != nil }

// Time sets the timer that a key's state calls for.
func (s *script) Time(ctx component.Context, key string) error {
	if state, found := ctx.Load(key); found {
		return s.moveTimer(ctx, key, state)
	}
	return nil
}

func (s *script) take(ctx component.Context, key string, v component.Value) error {
	state, previous, err := s.advance(ctx, key, v)
	if err != nil {
		return err
	}
	return s.announce(ctx, key, v, state, previous)
}

func (s *script) expire(ctx component.Context, key string) error {
	previous, found := ctx.Load(key)
	if !found || s.timeout == nil {
		return nil // an edit has removed the deadline
	}
	state, err := ctx.Evaluator().Eval(s.timeout, previous)
	if err != nil {
		return err
	}
	ctx.Store(key, state)
	if err := s.announce(ctx, key, component.Value{}, state, previous); err != nil {
		return err
	}
	if due, set := ctx.Timer(key); set && !due.After(ctx.Now()) {
		ctx.CancelTimer(key)
		ctx.Report("timeout left the deadline in the past, where it would fire for ever; it was dropped")
	}
	return nil
}

// announce emits what follows from a change of state, and forgets the key or moves its timer.
func (s *script) announce(ctx component.Context, key string, v, state, previous component.Value) error {
	sent, err := ctx.Evaluator().Eval(s.send, v, state, previous)
	if err != nil {
		return err
	}
	for _, item := range sent.Items() {
		ctx.Emit(0, item)
	}
	if forgotten, err := forgetIf(ctx, s.forget, key, v, state, previous); err != nil {
		return err
	} else if forgotten {
		ctx.CancelTimer(key)
		return nil
	}
	return s.moveTimer(ctx, key, state)
}

func (s *script) moveTimer(ctx component.Context, key string, state component.Value) error {
	if s.deadline == nil {
		return nil
	}
	deadline, err := ctx.Evaluator().Eval(s.deadline, state)
	if deadline.IsNull() {
		ctx.CancelTimer(key)
	} else {
		ctx.SetTimer(key, deadline.Time())
	}
	return err
}
