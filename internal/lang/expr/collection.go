package expr

import (
	"slices"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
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

func listOf(m *vm.Machine, items []val) val { return m.Arena.ListOf(items...) }

func (c *checker) list(e *hclsyntax.TupleConsExpr, want *value.Type) node {
	items := make([]node, len(e.Exprs))
	for i, item := range e.Exprs {
		items[i] = c.check(item, wantedPart(want, ""))
	}
	c.trace("list", len(items))
	elem, runs := unify(items...)
	return calling(value.ListOf(elem), listOf, runs...)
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
	fields, byName := make([]value.Field, len(e.Items)), map[string]code{}
	for i, item := range e.Items {
		name, ok := KeyName(item.KeyExpr)
		if !ok {
			reject(item.KeyExpr.Range(), "a field's name is a word or quoted text; put(map, key, value) takes a computed key")
		} else if _, repeated := byName[name]; repeated {
			reject(item.KeyExpr.Range(), "the field %q is given twice", name)
		}
		part := wantedPart(want, name)
		if part == nil && c.records == 0 {
			part = c.Fields[name]
		}
		c.records++
		n := c.check(item.ValueExpr, part)
		c.records--
		fields[i], byName[name] = value.Field{Name: name, Type: n.of}, n.run
		c.trace("field", name)
	}
	for name := range c.Fields {
		if _, given := byName[name]; !given && c.records == 0 {
			fields, byName[name] = append(fields, value.Field{Name: name, Type: value.NullType}), constant(value.Null(), value.NullType).run
		}
	}
	c.trace("record", len(fields))
	of := value.RecordOf(fields...)
	// Most records are an argument with some field changed; sharing its type keeps an idle Body small.
	for _, v := range c.Vars {
		if len(fields) > 0 && v.Type != nil && slices.Equal(v.Type.Fields(), of.Fields()) {
			of = v.Type
		}
	}
	parts := make([]code, len(fields))
	for i, field := range of.Fields() {
		parts[i] = byName[field.Name]
	}
	return node{of: of, run: func(c *Coder) vm.Place { return vm.Record(c.all(parts)...) }}
}

// loop is a checked for expression.
type loop struct {
	source, keep, key, result code
	slot, cost                int
	of                        typ
	// fields leads from an item to the result, if that is only a part of it.
	fields []int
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
	if l.of = value.ListOf(result.of); position == value.IntType {
		l.fields = fieldsOfItem(e, source.of.Elem(), result.of)
	}
	if e.KeyExpr != nil {
		l.key = c.branch(e.CondExpr, true, e.KeyExpr, value.StringType).run
		l.of = value.MapOf(result.of)
	}
	l.result, l.cost, c.Vars = result.run, l.cost+c.nodes+1, c.Vars[:l.slot]
	return node{of: l.of, run: l.assemble}
}

// fieldsOfItem returns the positions of the fields in a loop such as list[*].a.b, and nil for any other.
func fieldsOfItem(e *hclsyntax.ForExpr, item, result typ) (fields []int) {
	each, is := e.ValExpr.(*hclsyntax.RelativeTraversalExpr)
	if !is || e.ValVar != splatItem {
		return nil
	}
	if _, is := each.Source.(*hclsyntax.AnonSymbolExpr); !is {
		return nil
	}
	for _, step := range each.Traversal {
		at, has := item.FieldIndex(StepName(step))
		if item.Kind() != value.KindRecord || !has {
			return nil
		}
		item, fields = item.Fields()[at].Type, append(fields, at)
	}
	if item != result {
		return nil
	}
	return fields
}

// body is a loop's code in one program.
type body struct {
	position, item    vm.Place
	keep, key, result *vm.Block
	cost              int
	fields            []int
}

func (l *loop) assemble(c *Coder) vm.Place {
	source := l.source(c)
	b := &body{position: c.Variable(), item: c.Variable(), cost: l.cost, fields: l.fields}
	c.slots[l.slot], c.slots[l.slot+1] = b.position, b.item
	block := func(part code) *vm.Block {
		if part == nil {
			return nil
		}
		code := c.Block(func() vm.Place { return part(c) })
		b.cost = max(b.cost, code.Length) // one merge or conversion can be thousands of instructions
		return code
	}
	if b.keep, b.key, b.result = block(l.keep), block(l.key), block(l.result); l.key != nil {
		return c.Call(l.of, b.entries, source)
	}
	return c.Call(l.of, b.list, source)
}

// each binds the loop's variables to every item that its condition keeps.
func (b *body) each(m *vm.Machine, source val, visit func(i int)) {
	items, isMap := source.Items(), source.Kind() == value.KindMap
	for i := range source.Len() {
		position, item := value.Int(int64(i)), items[i]
		if isMap {
			position, item = items[2*i], items[2*i+1]
		}
		m.Values[b.position.Register()], m.Values[b.item.Register()] = position, item
		if b.keep == nil || m.Enter(b.keep).Bool() {
			visit(i)
		}
	}
}

// source pays for the whole loop, and returns what it goes over.
func (b *body) source(m *vm.Machine, args []val) val {
	m.Pay(min(args[0].Len(), maxSteps/b.cost+1) * b.cost)
	return args[0]
}

func (b *body) list(m *vm.Machine, args []val) val {
	source := b.source(m, args)
	if b.keep == nil {
		m.Make(int64(source.Len()) * vm.ItemBytes)
		return m.Arena.List(source.Len(), func(items []val) {
			if b.fields == nil {
				b.each(m, source, func(i int) { items[i] = m.Enter(b.result) })
				return
			}
			for i, item := range source.Items() {
				for _, at := range b.fields {
					item = item.Index(at)
				}
				items[i] = item
			}
		})
	}
	var items []val
	b.each(m, source, func(int) {
		m.Make(vm.ItemBytes)
		items = append(items, m.Enter(b.result))
	})
	return value.List(slices.Clip(items)...)
}

func (b *body) entries(m *vm.Machine, args []val) val {
	entries := map[string]val{}
	b.each(m, b.source(m, args), func(int) {
		key := m.Scan(m.Enter(b.key)).Text()
		if _, repeated := entries[key]; repeated {
			vm.Failf("the key %.40q occurs twice", key)
		}
		m.Pay(sortingSteps)
		m.Make(4 * vm.ItemBytes) // a key and an item, here and in the result
		entries[key] = m.Enter(b.result)
	})
	return value.Map(entries)
}
