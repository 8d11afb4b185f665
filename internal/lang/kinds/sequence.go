package kinds

import (
	"fmt"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// maxSteps bounds a sequence, which saves all its steps when it starts.
const maxSteps = 1000

// sequence emits values with waits between them. Each key has a queue of the steps that are left, of which the first is waiting.
type sequence struct {
	timed
	steps, when *component.Expr
	cancel      component.Links
	restarts    bool
}

// The fields of a step.
const stepEmit, stepWait = 0, 1

// fieldTyper is the Builder that standard kinds get.
type fieldTyper interface {
	ExprWithFields(attribute string, fields map[string]*component.Type, want *component.Type, vars ...component.Var) *component.Expr
}

func buildSequence(b component.Builder) component.Processor {
	in, waits := valueOf(b.From()), component.OptionalOf(component.DurationType)
	of := b.Declared()
	if of == nil {
		given := b.(fieldTyper).ExprWithFields("steps", map[string]*component.Type{"emit": nil, "wait": waits}, nil, in).Type()
		if given.Kind() == value.KindList {
			if field, found := given.Elem().FieldIndex("emit"); found {
				of = given.Elem().Fields()[field].Type.Required()
			}
		}
		if of == nil || of == value.NothingType || of == value.NullType {
			b.Fail("steps", `steps is a list such as [{ emit = "on" }, { wait = "5m" }, { emit = "off" }]`)
		}
	} else if of.Nullable() {
		b.Fail("type", "a step whose emit is null emits nothing, so the type cannot be optional")
	}
	step := component.RecordOf(component.Field{Name: "emit", Type: component.OptionalOf(of)}, component.Field{Name: "wait", Type: waits})
	s := &sequence{steps: b.Expr("steps", component.ListOf(step), in), when: optionalExpr(b, "when", component.BoolType, in), restarts: component.Optional(b, "restart", true)}
	if b.Has("cancel") {
		steer(b)
		if s.cancel = b.Link("cancel"); b.Has("key") && !s.cancel.Type.Equal(in.Type) {
			b.Fail("cancel", "this emits %s; to have a key, it must emit %s, as from does", s.cancel.Type, in.Type)
		}
	}
	b.Port("", of)
	b.State(queueType(step))
	s.timed = byKeyTimed(b, in.Type, s.take, s.resume)
	return s
}

func (s *sequence) Process(ctx component.Context, input int, v component.Value) error {
	if s.cancel.Has(input) {
		return keyed{s.key, stop}.Process(ctx, input, v)
	}
	return s.timed.Process(ctx, input, v)
}

func stop(ctx component.Context, key string, _ component.Value) error {
	left := openQueue(ctx, key)
	left.dropBefore(left.next)
	left.save()
	ctx.CancelTimer(key)
	return nil
}

func (s *sequence) take(ctx component.Context, key string, v component.Value) error {
	if starts, err := holds(ctx, s.when, v); err != nil {
		return err
	} else if !starts {
		return stop(ctx, key, v)
	}
	if _, running := ctx.Timer(key); running && !s.restarts {
		return nil
	}
	steps, err := ctx.Evaluator().Eval(s.steps, v)
	if err != nil {
		return err
	} else if steps.Len() > maxSteps {
		return fmt.Errorf("a sequence has %d steps at most, not %d", maxSteps, steps.Len())
	}
	for i, step := range steps.Items() {
		if !startsWait(ctx, key, step) {
			finishStep(ctx, step)
			continue
		}
		left := openQueue(ctx, key)
		left.dropBefore(left.next)
		left.first, left.next, left.bytes = 0, 0, 0 // so that a restart writes the same keys again
		for _, step := range steps.Items()[i:] {
			left.push(ctx.Now(), step)
		}
		left.save()
		return nil
	}
	return stop(ctx, key, v)
}

func (*sequence) resume(ctx component.Context, key string) error {
	left := openQueue(ctx, key)
	for waited := true; left.length() > 0; waited = false {
		if step, found := left.peek(); found && !waited && startsWait(ctx, key, step) {
			break
		} else if found {
			finishStep(ctx, step)
		}
		left.pop()
	}
	left.save()
	return nil
}

// startsWait sets the key's timer if a step has a wait.
func startsWait(ctx component.Context, key string, step component.Value) bool {
	wait := step.Index(stepWait)
	if wait.IsNull() || wait.Duration() <= 0 {
		return false
	}
	ctx.SetTimer(key, later(ctx.Now(), wait.Duration()))
	holdFor(ctx, key, wait.Duration())
	return true
}

func finishStep(ctx component.Context, step component.Value) {
	if emitted := step.Index(stepEmit); !emitted.IsNull() {
		ctx.Emit(0, emitted)
	}
}
