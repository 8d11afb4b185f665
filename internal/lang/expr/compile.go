package expr

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"github.com/zclconf/go-cty/cty"

	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

const maxNesting = 500

// Env is everything that an expression's meaning depends on besides its own text.
type Env struct {
	// Label starts the message of each error from Eval.
	Label string
	// Source is the text that the expression was parsed from.
	Source []byte
	Zone   *time.Location
	Vars   []Var
	// Language is that of the program that the expression is from.
	Language version.Number
	// Migrates is set if the expression converts saved state, which would be unreadable if it began to fail.
	Migrates bool
	// Timeless forbids the variable now.
	Timeless bool
	// Constant, if set, looks up const.NAME, param.NAME and each.NAME, and says how many steps of the path it has taken. It may panic with a *Mistake.
	Constant func(path hcl.Traversal) (_ value.Value, _ *value.Type, steps int)
	// Named, if set, is asked about any path that does not begin with one of Vars or now. It returns nil unless that
	// leads to one of the program's variables, and otherwise says how many of its steps do. It may panic with a *Mistake.
	Named func(path hcl.Traversal) (_ *Named, steps int)
	// Fields names some that all the outermost records in the expression have, and gives their types or nil. One that is not written is null.
	Fields map[string]*value.Type
	// Salt makes the expression's random numbers differ from those of others.
	Salt string
	// Trace, if set, receives a description of the expression that ignores layout and comments.
	Trace io.Writer
	// Gist, if set, receives the same without the zone, and of each constant only the part that a path selects.
	Gist io.Writer
	// Sense, if set, receives the gist with the zone, and without the names and types of what is Named.
	Sense io.Writer
	// Budget pays for the compiling. All the expressions of one file share it.
	Budget *Budget
}

// Named is one of the program's variables. Field is its place in vm.Machine.Variables, and need only be set before the first evaluation.
type Named struct {
	Type  *value.Type
	Field int
}

// Compile checks e and compiles it. Its results have type want, or an inferred one if want is nil.
func Compile(e hcl.Expression, want *value.Type, env Env) (compiled *Expr, mistake *Mistake) {
	c := &checker{Env: env}
	c.Vars, c.Budget = slices.Clip(c.Vars), cmp.Or(env.Budget, new(Budget))
	defer func(depth int) { c.Budget.depth = depth }(c.Budget.depth)
	mistake = Catch(func() {
		c.declare(e.Range())
		n := c.check(e, want)
		compiled = &Expr{label: env.Label, of: n.of, root: n.run, vars: len(env.Vars)}
	})
	return compiled, mistake
}

// Fixed returns an expression that always gives v.
func Fixed(v value.Value, of *value.Type) *Expr {
	return &Expr{of: of, root: constant(v, of).run}
}

// Variable returns the expression that is just its variable number i.
func Variable(i int, of *value.Type) *Expr {
	return &Expr{of: of, root: slot(i), vars: i + 1}
}

// AsKey returns an expression for e's results as strings of up to so many bytes. All but text becomes JSON.
func (e *Expr) AsKey(bytes int) *Expr {
	key := e.root
	if of := e.of; of.Kind() != value.KindString && of.Kind() != value.KindEnum {
		key = asJSON(of, key).run
	}
	return &Expr{label: e.label, of: tString, vars: e.vars, root: func(c *Coder) vm.Place {
		text := key(c)
		c.Within(text, bytes)
		return text
	}}
}

// node is one checked part of an expression. Closures capture its code, never the node, so a
// compiled program does not keep its syntax.
type node struct {
	of       *value.Type
	run      code
	constant bool
	at       hcl.Range
	budget   *Budget // nil for a constant that the checker made up
}

func constant(v value.Value, of *value.Type) node {
	return node{of: of, constant: true, run: func(*Coder) vm.Place { return vm.Constant(v) }}
}

// known returns the value of a constant.
func (n node) known() value.Value {
	v, _ := n.run(nil).Known()
	return v
}

type checker struct {
	Env
	outmost int      // the lowest slot that the current node reads; -1 for now
	present []string // paths that a condition has shown not to be null
	guards  int      // the conditions around the current node
	nesting int
	nodes   int
	records int // around the current node
	draws   int // the random numbers so far
}

func reject(at hcl.Range, format string, args ...any) { panic(Mistakef(at, format, args...)) }

func (c *checker) trace(parts ...any) {
	c.traceWording(parts...)
	traceTo(c.Sense, parts...)
}

func (c *checker) traceWording(parts ...any) {
	traceTo(c.Trace, parts...)
	traceTo(c.Gist, parts...)
}

func traceTo(w io.Writer, parts ...any) {
	if w != nil {
		_, _ = fmt.Fprintln(w, parts...) // it is a hash or a buffer
	}
}

func traceValue(w io.Writer, v value.Value, of *value.Type) {
	if w != nil {
		traceTo(w, of, strconv.Quote(string(of.Append(nil, v))))
	}
}

// declare brings variables into scope, and returns the first one's slot.
func (c *checker) declare(at hcl.Range, vars ...Var) int {
	c.Vars = append(c.Vars, vars...)
	if len(c.Vars) > maxSlots {
		reject(at, "loops are nested too deeply")
	}
	return len(c.Vars) - len(vars)
}

// check compiles e as type want, or as it is if want is nil.
func (c *checker) check(e hcl.Expression, want *value.Type) node {
	if inner, ok := e.(*hclsyntax.ParenthesesExpr); ok {
		return c.check(inner.Expression, want)
	}
	if c.nesting++; c.nesting > maxNesting {
		reject(e.Range(), "an expression may be nested %d deep at most", maxNesting)
	}
	if c.Budget.depth++; c.Budget.depth > maxDepth {
		reject(e.Range(), "an expression, with the constants that it is computed from, may be nested %d deep at most", maxDepth)
	}
	outer := c.outmost
	c.outmost = math.MaxInt
	c.nodes++
	n := c.build(e, want)
	n.at, n.budget = e.Range(), c.Budget
	c.Budget.Hold(n.at, nodeBytes)
	c.Budget.Spend(n.at, nodeSteps+n.of.Length())
	if err := n.of.WithinLimits(); err != nil {
		reject(n.at, "%v", err)
	}
	if !n.constant && c.outmost >= len(c.Vars) {
		n = c.fold(n)
	}
	if _, isPath := e.(*hclsyntax.ScopeTraversalExpr); isPath && n.constant {
		traceValue(c.Gist, n.known(), n.of)
		traceValue(c.Sense, n.known(), n.of)
	}
	c.trace(";")
	c.outmost = min(c.outmost, outer)
	c.nesting, c.Budget.depth = c.nesting-1, c.Budget.depth-1
	if want == nil {
		return n
	}
	return convert(n, want)
}

// fold computes a node that reads no variable. If that fails under a condition, the condition
// may be there to prevent it, so the failure is left for later.
func (c *checker) fold(n node) node {
	v, err := c.Budget.compute(n.at, n.run)
	if err == nil {
		n.run, n.constant = constant(v, n.of).run, true
	} else if c.guards == 0 {
		reject(n.at, "%v", err)
	}
	return n
}

func convert(n node, to *value.Type) node {
	converted, err := tryConvert(n, to)
	if err != nil {
		reject(n.at, "%v", err)
	}
	return converted
}

func tryConvert(n node, to *value.Type) (node, error) {
	conversion, err := converter{parseText: n.constant}.between(n.of, to)
	if conversion != nil && n.budget != nil && to.Length() > nodeBytes {
		n.budget.Hold(n.at, int64(to.Length())) // a conversion has a part for each of the type's
	}
	from, run := n.of, n.run
	if n.of = to; conversion == nil {
		return n, err
	}
	if n.constant {
		var v value.Value
		v, err = n.budget.compute(n.at, calling(to, func(m *vm.Machine, args []val) val { return conversion(args[0], m) }, run).run)
		n.run = constant(v, to).run
		return n, err
	}
	return node{of: to, at: n.at, run: func(c *Coder) vm.Place { return c.convert(run(c), from, to) }}, err
}

// convert writes a conversion that is known to be possible. Records are converted field by field.
func (c *Coder) convert(p vm.Place, from, to *value.Type) vm.Place {
	conversion, _ := converter{}.between(from, to)
	switch {
	case conversion == nil:
		return p
	case from.Kind() == value.KindInt:
		return c.Float(p)
	case from.Kind() != value.KindRecord || to.Required().Kind() != value.KindRecord:
		return c.Call(to, func(m *vm.Machine, args []val) val { return conversion(m.Walk(args[0]), m) }, p)
	}
	fields := make([]vm.Place, len(to.Required().Fields()))
	for i, field := range to.Required().Fields() {
		if j, present := from.FieldIndex(field.Name); present {
			fields[i] = c.convert(c.Field(p, from, j), from.Fields()[j].Type, field.Type)
		}
	}
	return vm.Record(fields...)
}

// common returns the narrowest type that holds all the nodes. A constant such as "open" or "2m"
// takes the type of the others if it can.
func common(nodes ...node) *value.Type {
	of := value.NothingType
	for _, texts := range []bool{false, true} {
		for _, n := range nodes {
			if texts != (n.constant && n.of.Kind() == value.KindString) {
				continue
			}
			if _, err := tryConvert(n, of); texts && err == nil {
				continue
			}
			if n.budget != nil && of != n.of {
				n.budget.Spend(n.at, of.Length())
			}
			wider, ok := Unify(of, n.of)
			if !ok {
				reject(n.at, "this is %s, but the others are %s", n.of, of)
			}
			of = wider
		}
	}
	return of
}

// unify converts nodes to their common type.
func unify(nodes ...node) (*value.Type, []code) {
	of, runs := common(nodes...), make([]code, len(nodes))
	for i, n := range nodes {
		runs[i] = convert(n, of).run
	}
	return of, runs
}

func (c *checker) build(e hcl.Expression, want *value.Type) node {
	switch e := e.(type) {
	case *hclsyntax.LiteralValueExpr:
		return c.literal(e.Val, e.SrcRange, "")
	case *hclsyntax.ScopeTraversalExpr:
		return c.variable(e.Traversal)
	case *hclsyntax.AnonSymbolExpr:
		return c.variable(hcl.Traversal{hcl.TraverseRoot{Name: splatItem, SrcRange: e.SrcRange}})
	case *hclsyntax.RelativeTraversalExpr:
		return c.traverse(c.check(e.Source, nil), "", e.Traversal)
	case *hclsyntax.IndexExpr:
		if path := c.namedPath(e); path != nil {
			return c.variable(path)
		}
		return c.index(c.check(e.Collection, nil), c.check(e.Key, nil))
	case *hclsyntax.UnaryOpExpr:
		return c.unary(e)
	case *hclsyntax.BinaryOpExpr:
		return c.binary(e)
	case *hclsyntax.ConditionalExpr:
		return c.conditional(e, want)
	case *hclsyntax.FunctionCallExpr:
		return c.call(e)
	case *hclsyntax.TupleConsExpr:
		return c.list(e, want)
	case *hclsyntax.ObjectConsExpr:
		return c.record(e, want)
	case *hclsyntax.ForExpr:
		return c.loop(e, want)
	case *hclsyntax.SplatExpr:
		return c.loop(&hclsyntax.ForExpr{ValVar: splatItem, CollExpr: e.Source, ValExpr: e.Each, SrcRange: e.SrcRange}, want)
	case *hclsyntax.TemplateExpr:
		return c.template(e.Parts...)
	case *hclsyntax.TemplateWrapExpr:
		return c.template(e.Wrapped)
	case *hclsyntax.TemplateJoinExpr:
		return c.apply("join", e.Range(), constant(value.String(""), value.StringType), c.check(e.Tuple, nil))
	}
	panic(Mistakef(e.Range(), "this form of expression is not supported"))
}

// literal reads numbers from the text, since HCL does not tell 21 from 21.0.
func (c *checker) literal(v cty.Value, at hcl.Range, sign string) node {
	switch {
	case v.IsNull():
		c.trace("null")
		return constant(value.Null(), value.NullType)
	case v.Type() == cty.Bool:
		c.trace(v.True())
		return constant(value.Bool(v.True()), value.BoolType)
	case v.Type() == cty.String:
		c.Budget.Spend(at, len(textOf(v)))
		c.trace(strconv.Quote(textOf(v)))
		return constant(value.String(textOf(v)), value.StringType)
	}
	digits := sign + strings.Trim(string(at.SliceBytes(c.Source)), "[]. \t\r\n")
	c.trace(digits)
	if strings.ContainsAny(digits, ".eE") {
		f, err := strconv.ParseFloat(digits, 64)
		if err != nil {
			reject(at, "%.40s does not fit in a float", digits)
		}
		return constant(value.Float(f), value.FloatType)
	}
	n, err := strconv.ParseInt(digits, 10, 64)
	if err != nil {
		reject(at, "%.40s does not fit in an int; add .0 to make it a float", digits)
	}
	return constant(value.Int(n), value.IntType)
}

func (c *checker) template(parts ...hclsyntax.Expression) node {
	if len(parts) == 1 {
		return text(c.check(parts[0], nil))
	}
	runs := make([]code, len(parts))
	for i, part := range parts {
		runs[i] = text(c.check(part, nil)).run
	}
	c.trace("template")
	return calling(tString, func(m *vm.Machine, parts []val) val {
		return m.Text(func(joined []byte) []byte {
			for _, part := range parts {
				joined = append(joined, m.Scan(part).Text()...)
			}
			return joined
		})
	}, runs...)
}

// text makes a string of any value.
func text(n node) node {
	if as, err := tryConvert(n, value.StringType); err == nil {
		return as
	}
	of := n.of
	if of.Kind() == value.KindInt {
		return asJSON(of, n.run)
	}
	return calling(tString, func(m *vm.Machine, args []val) val { return m.Format(of, args[0]) }, n.run)
}

func asJSON(of typ, run code) node {
	return calling(tString, func(m *vm.Machine, args []val) val {
		if of != tInt {
			return m.JSON(of, args[0])
		}
		return m.Text(func(text []byte) []byte { return strconv.AppendInt(text, args[0].Int(), 10) })
	}, run)
}
