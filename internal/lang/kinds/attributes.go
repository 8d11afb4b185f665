package kinds

import (
	"time"

	"github.com/hearthnet/bodyline/component"
)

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
	result, err := ctx.Evaluator().Eval(e, args...)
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
	result, err := ctx.Evaluator().Eval(condition, args...)
	return err == nil && result.Bool(), err
}

// positive reads a constant that must be more than zero.
func positive[N int64 | time.Duration](b component.Builder, attribute string) N {
	n := component.Required[N](b, attribute)
	if n <= 0 {
		b.Fail(attribute, "%s must be more than zero", attribute)
	}
	return n
}

// positiveOr is positive for an attribute that may be left out.
func positiveOr[N int64 | time.Duration](b component.Builder, attribute string, fallback N) N {
	if !b.Has(attribute) {
		return fallback
	}
	return positive[N](b, attribute)
}

func optionalConstant(b component.Builder, attribute string, of *component.Type) (v component.Value, given bool) {
	if given = b.Has(attribute); given {
		v = b.Constant(attribute, of)
	}
	return v, given
}

// choice reads an attribute that is one of a few words. The first is the default.
func choice(b component.Builder, attribute string, words ...string) string {
	if word, given := optionalConstant(b, attribute, component.EnumOf(words...)); given {
		return word.Text()
	}
	return words[0]
}

// exprOr compiles an attribute over vars. Left out, it stands for vars[fallback].
func exprOr(b component.Builder, attribute string, want *component.Type, fallback int, vars ...component.Var) *component.Expr {
	if !b.Has(attribute) {
		return component.VarExpr(fallback, vars[fallback].Type)
	}
	return b.Expr(attribute, want, vars...)
}

// emitted is exprOr for the attribute emit, and adds the main port for its results.
func emitted(b component.Builder, fallback int, vars ...component.Var) *component.Expr {
	e := exprOr(b, "emit", b.Declared(), fallback, vars...)
	b.Port("", e.Type())
	return e
}
