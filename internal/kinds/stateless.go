package kinds

import "github.com/hearthnet/bodyline/component"

// valueOf declares the variable that holds the incoming value.
func valueOf(t *component.Type) component.Var { return component.Var{Name: "value", Type: t} }

// optionalExpr compiles an attribute that may be left out, in which case it returns nil.
func optionalExpr(b component.Builder, attribute string, want *component.Type, vars ...component.Var) *component.Expr {
	if !b.Has(attribute) {
		return nil
	}
	return b.Expr(attribute, want, vars...)
}

// emit evaluates e and sends the result on the main port.
func emit(ctx component.Context, e *component.Expr, args ...component.Value) error {
	result, err := e.Eval(ctx.Now(), args...)
	if err == nil {
		ctx.Emit(0, result)
	}
	return err
}

// holds evaluates a condition. One that was left out always holds.
func holds(ctx component.Context, condition *component.Expr, args ...component.Value) (bool, error) {
	if condition == nil {
		return true, nil
	}
	result, err := condition.Eval(ctx.Now(), args...)
	return err == nil && result.Bool(), err
}

func buildMerge(b component.Builder) component.Processor {
	b.Port("", b.From())
	return component.Forward{}
}

type mapper struct{ to *component.Expr }

func buildMap(b component.Builder) component.Processor {
	in := valueOf(b.From())
	to := b.Expr("to", b.Declared(), in)
	b.Port("", to.Type())
	return mapper{to}
}

func (m mapper) Process(ctx component.Context, _ int, v component.Value) error {
	return emit(ctx, m.to, v)
}

type filter struct{ when *component.Expr }

func buildFilter(b component.Builder) component.Processor {
	of := b.From()
	b.Port("", of)
	return filter{b.Expr("when", component.BoolType, valueOf(of))}
}

func (f filter) Process(ctx component.Context, _ int, v component.Value) error {
	passes, err := holds(ctx, f.when, v)
	if passes {
		ctx.Emit(0, v)
	}
	return err
}
