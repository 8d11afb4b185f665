package expr

import (
	"slices"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"github.com/zclconf/go-cty/cty"

	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// symbols names the operators that are looked up like functions.
var symbols = map[*hclsyntax.Operation]string{
	hclsyntax.OpAdd: "+", hclsyntax.OpSubtract: "-", hclsyntax.OpMultiply: "*", hclsyntax.OpDivide: "/", hclsyntax.OpModulo: "%",
	hclsyntax.OpLessThan: "<", hclsyntax.OpLessThanOrEqual: "<=", hclsyntax.OpGreaterThan: ">", hclsyntax.OpGreaterThanOrEqual: ">=",
	hclsyntax.OpNegate: "-", hclsyntax.OpLogicalNot: "!",
}

func (c *checker) unary(e *hclsyntax.UnaryOpExpr) node {
	// The least int has no positive counterpart, so the sign is part of the literal.
	if number, ok := e.Val.(*hclsyntax.LiteralValueExpr); ok && e.Op == hclsyntax.OpNegate && number.Val.Type() == cty.Number {
		return c.literal(number.Val, number.SrcRange, "-")
	}
	return c.apply(symbols[e.Op], e.SrcRange, c.check(e.Val, nil))
}

func (c *checker) binary(e *hclsyntax.BinaryOpExpr) node {
	switch e.Op {
	case hclsyntax.OpLogicalAnd, hclsyntax.OpLogicalOr:
		return c.shortCircuit(e, e.Op == hclsyntax.OpLogicalAnd)
	case hclsyntax.OpEqual, hclsyntax.OpNotEqual:
		return c.equality(c.check(e.LHS, nil), c.check(e.RHS, nil), e.Op == hclsyntax.OpEqual)
	}
	return c.apply(symbols[e.Op], e.SrcRange, c.check(e.LHS, nil), c.check(e.RHS, nil))
}

// shortCircuit computes the right side only where the left one equals goOn.
func (c *checker) shortCircuit(e *hclsyntax.BinaryOpExpr, goOn bool) node {
	left, right := c.check(e.LHS, value.BoolType).run, c.branch(e.LHS, goOn, e.RHS, value.BoolType).run
	c.trace("logic", goOn)
	return node{of: tBool, run: func(c *Coder) vm.Place {
		result := c.Assign(c.Allocate(tBool), left(c), tBool)
		c.If(result, goOn, func() { c.Assign(result, right(c), tBool) })
		return result
	}}
}

func (c *checker) equality(a, b node, wanted bool) node {
	c.trace("equal", wanted)
	a, b = likeOther(a, b.of), likeOther(b, a.of)
	of := common(a, b)
	left, right := convert(a, of).run, convert(b, of).run
	return node{of: tBool, run: func(c *Coder) vm.Place { return c.Equal(wanted, of, left(c), right(c)) }}
}

// likeOther insists that text which is compared with an enum, time or duration is one too, so
// that a misspelt member is a mistake rather than a test that never passes.
func likeOther(n node, other *value.Type) node {
	if n.constant && n.of.Kind() == value.KindString && writtenAsText(other.Required()) {
		return convert(n, other.Required())
	}
	return n
}

// Each branch of a choice between records moves every field, which takes code in proportion to their type, up to a point.
const choiceBytes, maxChoiceLength = 8, 512

func (c *checker) conditional(e *hclsyntax.ConditionalExpr, want *value.Type) node {
	test := c.check(e.Condition, value.BoolType).run
	first, second := c.branch(e.Condition, true, e.TrueResult, want), c.branch(e.Condition, false, e.FalseResult, want)
	of, runs := unify(padded(first, second.of), padded(second, first.of))
	yes, no := runs[0], runs[1]
	c.trace("if")
	if of.Kind() == value.KindRecord {
		c.Budget.Hold(e.Range(), choiceBytes*int64(min(of.Length(), maxChoiceLength)))
	}
	return node{of: of, run: func(c *Coder) vm.Place {
		return c.Choose(test(c), of, func() vm.Place { return yes(c) }, func() vm.Place { return no(c) })
	}}
}

// padded gives a record the fields that only another has, as null. If each lacks some of the other's
// it stays as it is, since that is more likely a slip in a name.
func padded(n node, other *value.Type) node {
	if n.of.Kind() != value.KindRecord || other.Kind() != value.KindRecord || len(n.of.Fields()) >= len(other.Fields()) {
		return n
	}
	fields := slices.Clone(n.of.Fields())
	for _, field := range other.Fields() {
		if _, has := n.of.FieldIndex(field.Name); !has {
			fields = append(fields, value.Field{Name: field.Name, Type: value.OptionalOf(field.Type)})
		}
	}
	if len(fields) > len(other.Fields()) {
		return n
	}
	return convert(n, value.RecordOf(fields...))
}

// branch checks e for the case that condition has the given outcome.
func (c *checker) branch(condition hcl.Expression, outcome bool, e hcl.Expression, want *value.Type) node {
	known := len(c.present)
	c.guards++
	defer func() { c.present, c.guards = c.present[:known], c.guards-1 }()
	if condition == nil || c.assume(condition, outcome) {
		return c.check(e, want)
	}
	unreachable := constant(value.Null(), value.NothingType)
	unreachable.at = e.Range()
	return unreachable
}

// assume notes which paths cannot be null, given a condition's outcome. It returns false if that
// is impossible, as on the first look at a fold whose state starts as null.
func (c *checker) assume(condition hcl.Expression, outcome bool) (possible bool) {
	switch e := condition.(type) {
	case *hclsyntax.ParenthesesExpr:
		return c.assume(e.Expression, outcome)
	case *hclsyntax.UnaryOpExpr:
		return c.assume(e.Val, !outcome)
	case *hclsyntax.BinaryOpExpr:
		switch {
		case outcome && e.Op == hclsyntax.OpLogicalAnd, !outcome && e.Op == hclsyntax.OpLogicalOr:
			return c.assume(e.LHS, outcome) && c.assume(e.RHS, outcome)
		case outcome && e.Op == hclsyntax.OpNotEqual, !outcome && e.Op == hclsyntax.OpEqual:
			return c.assumeDiffer(e.LHS, e.RHS) && c.assumeDiffer(e.RHS, e.LHS)
		}
	}
	return true
}

func (c *checker) assumeDiffer(a, b hcl.Expression) (possible bool) {
	path, isPath := a.(*hclsyntax.ScopeTraversalExpr)
	if literal, ok := b.(*hclsyntax.LiteralValueExpr); !isPath || !ok || !literal.Val.IsNull() {
		return true
	}
	c.present = append(c.present, c.pathOf(path.Traversal))
	return c.variable(path.Traversal).of.Kind() != value.KindNull
}
