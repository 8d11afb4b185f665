package kinds

import (
	"fmt"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// maxSteps bounds a sequence, which saves all its remaining steps at each wait.
const maxSteps = 1000

// sequence emits values with waits between them. State under a key is the steps that are left, of which the first is waiting.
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
	steps := component.ListOf(component.RecordOf(component.Field{Name: "emit", Type: component.OptionalOf(of)}, component.Field{Name: "wait", Type: waits}))
	s := &sequence{steps: b.Expr("steps", steps, in), when: optionalExpr(b, "when", component.BoolType, in), restarts: component.Optional(b, "restart", true)}
	if b.Has("cancel") {
		if s.cancel = b.Link("cancel"); b.Has("key") && !s.cancel.Type.Equal(in.Type) {
			b.Fail("cancel", "this emits %s; to have a key, it must emit %s, as from does", s.cancel.Type, in.Type)
		}
	}
	b.Port("", of)
	b.State(steps)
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
	ctx.Delete(key)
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
	return run(ctx, key, steps.Items(), false)
}

func (*sequence) resume(ctx component.Context, key string) error {
	steps, _ := ctx.Load(key)
	return run(ctx, key, steps.Items(), true)
}

// run takes steps until one must wait. If waited is set, the first has done so.
func run(ctx component.Context, key string, steps []component.Value, waited bool) error {
	for i, step := range steps {
		if wait := step.Index(stepWait); !wait.IsNull() && wait.Duration() > 0 && (i > 0 || !waited) {
			ctx.Store(key, component.List(steps[i:]...))
			ctx.SetTimer(key, later(ctx.Now(), wait.Duration()))
			return nil
		}
		if emitted := step.Index(stepEmit); !emitted.IsNull() {
			ctx.Emit(0, emitted)
		}
	}
	return stop(ctx, key, component.Value{})
}
