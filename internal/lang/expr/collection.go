package expr

import (
	"slices"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// wantedPart returns the type that a part should have if the whole is to be a want, or nil.
func wantedPart(want *value.Type, name string) *value.Type {
	if want == nil {
		return nil
	}
	if field, found := want.Required().FieldIndex(name); found {
		return want.Required().Fields()[field].Type
	}
	return want.Required().Elem()
}

func runAll(f *frame, runs []code) []value.Value {
	results := make([]value.Value, len(runs))
	for i, run := range runs {
		results[i] = run(f)
	}
	return results
}

func (c *checker) list(e *hclsyntax.TupleConsExpr, want *value.Type) node {
	items := make([]node, len(e.Exprs))
	for i, item := range e.Exprs {
		items[i] = c.check(item, wantedPart(want, ""))
	}
	c.trace("list", len(items))
	elem, runs := unify(items...)
	return node{of: value.ListOf(elem), run: func(f *frame) value.Value { return value.List(runAll(f, runs)...) }}
}

// KeyName returns the name that an item of an object is given, bare or in quotes.
func KeyName(key hcl.Expression) (string, bool) {
	wrapper, ok := key.(*hclsyntax.ObjectConsKeyExpr)
	if !ok {
		return "", false
	}
	if quoted, ok := wrapper.Wrapped.(*hclsyntax.TemplateExpr); ok && quoted.IsStringLiteral() {
		return textOf(quoted.Parts[0].(*hclsyntax.LiteralValueExpr).Val), true
	}
	name := hcl.ExprAsKeyword(wrapper.Wrapped)
	return name, name != "" && !wrapper.ForceNonLiteral
}

func (c *checker) record(e *hclsyntax.ObjectConsExpr, want *value.Type) node {
	fields, byName := make([]value.Field, len(e.Items)), map[string]operand{}
	for i, item := range e.Items {
		name, ok := KeyName(item.KeyExpr)
		if !ok {
			reject(item.KeyExpr.Range(), "a field's name is a word or quoted text; put(map, key, value) takes a computed key")
		} else if _, repeated := byName[name]; repeated {
			reject(item.KeyExpr.Range(), "the field %q is given twice", name)
		}
		n := c.check(item.ValueExpr, wantedPart(want, name))
		fields[i], byName[name] = value.Field{Name: name, Type: n.of}, n.operand()
		c.trace("field", name)
	}
	c.trace("record", len(fields))
	of := value.RecordOf(fields...)
	// Most records are an argument with some field changed; sharing its type keeps an idle Body small.
	for _, v := range c.Vars {
		if len(fields) > 0 && v.Type != nil && slices.Equal(v.Type.Fields(), of.Fields()) {
			of = v.Type
		}
	}
	parts := make([]operand, len(fields))
	for i, field := range of.Fields() {
		parts[i] = byName[field.Name]
	}
	return node{of: of, run: func(f *frame) value.Value {
		return f.Arena.Record(len(parts), func(fields []value.Value) {
			for i, part := range parts {
				fields[i] = part.get(f)
			}
		})
	}}
}

// loop is a compiled for expression.
type loop struct {
	source, keep, key, result code
	slot, cost                int
}

func (c *checker) loop(e *hclsyntax.ForExpr, want *value.Type) node {
	if e.Group {
		reject(e.SrcRange, "grouping with ... is not supported")
	}
	source := c.check(e.CollExpr, nil)
	position := value.IntType
	if source.of.Kind() != value.KindList {
		source, position = mapArgument(source), value.StringType
	}
	if source.of.Elem() == value.NothingType && e.KeyExpr == nil {
		return constant(value.List(), value.ListOf(value.NothingType))
	} else if source.of.Elem() == value.NothingType {
		return constant(value.SortedMap(nil), value.MapOf(value.NothingType))
	}
	l := &loop{source: source.run, cost: -c.nodes}
	l.slot = c.declare(e.SrcRange, Var{e.KeyVar, position}, Var{e.ValVar, source.of.Elem()})
	c.trace("for", e.KeyVar, e.ValVar, e.CondExpr != nil, e.KeyExpr != nil)
	if e.CondExpr != nil {
		l.keep = c.check(e.CondExpr, value.BoolType).run
	}
	result := c.branch(e.CondExpr, true, e.ValExpr, wantedPart(want, ""))
	n := node{of: value.ListOf(result.of), run: l.list}
	if e.KeyExpr != nil {
		l.key = c.branch(e.CondExpr, true, e.KeyExpr, value.StringType).run
		n = node{of: value.MapOf(result.of), run: l.entries}
	}
	l.result, l.cost, c.Vars = result.run, l.cost+c.nodes+1, c.Vars[:l.slot]
	return n
}

// each binds the loop's variables to every item that its condition keeps.
func (l *loop) each(f *frame, visit func()) {
	source := l.source(f)
	for i := range source.Len() {
		f.spend(l.cost)
		if source.Kind() == value.KindList {
			f.slots[l.slot], f.slots[l.slot+1] = value.Int(int64(i)), source.Index(i)
		} else {
			copy(f.slots[l.slot:], source.Items()[2*i:2*i+2])
		}
		if l.keep == nil || l.keep(f).Bool() {
			visit()
		}
	}
}

func (l *loop) list(f *frame) value.Value {
	var items []value.Value
	l.each(f, func() { items = append(items, l.result(f)) })
	return value.List(slices.Clip(items)...)
}

func (l *loop) entries(f *frame) value.Value {
	entries := map[string]value.Value{}
	l.each(f, func() {
		key := f.scan(l.key(f)).Text()
		if _, repeated := entries[key]; repeated {
			fail("the key %.40q occurs twice", key)
		}
		f.spend(sortingSteps)
		entries[key] = l.result(f)
	})
	return value.Map(entries)
}
