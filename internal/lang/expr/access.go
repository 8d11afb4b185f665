package expr

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"github.com/zclconf/go-cty/cty"

	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// splatItem names the item in list[*].field. No program can spell it.
const splatItem = "*"

func (c *checker) slotOf(name string) int {
	for slot, v := range slices.Backward(c.Vars) {
		if v.Name == name {
			return slot
		}
	}
	return -1
}

func (c *checker) variable(path hcl.Traversal) node {
	name, at := path.RootName(), path[0].SourceRange()
	number := c.slotOf(name)
	if c.traceWording("variable", name); number >= 0 || name == "now" {
		traceTo(c.Sense, name)
	}
	switch {
	case number >= 0:
		c.outmost = min(c.outmost, number)
		return c.traverse(node{of: c.Vars[number].Type, run: slot(number)}, c.pathOf(path[:1]), path[1:])
	case name == "now" && !c.Timeless:
		c.outmost = -1
		now := node{of: value.TimeType, run: (*Coder).Now}
		return c.traverse(now, "", path[1:])
	}
	if c.Named != nil && name != "now" {
		if named, steps := c.Named(path); named != nil {
			c.outmost = -1
			c.traceWording(c.pathOf(path[:steps]), named.Type)
			return c.traverse(calling(named.Type, named.read), c.pathOf(path[:steps]), path[steps:])
		}
	}
	if (name == "const" || name == "param" || name == "each") && c.Constant != nil && len(path) > 1 {
		v, of, steps := c.Constant(path)
		c.Budget.Spend(at, 2*v.Size()+of.Length())
		traceValue(c.Trace, v, of)
		return c.traverse(constant(v, of), "", path[steps:])
	}
	panic(c.unknown(name, at))
}

// namedPath returns the path of a variable that is picked by a constant, as in limit[each.key], or nil.
func (c *checker) namedPath(e *hclsyntax.IndexExpr) hcl.Traversal {
	block, is := e.Collection.(*hclsyntax.ScopeTraversalExpr)
	if !is || c.slotOf(block.Traversal.RootName()) >= 0 || slices.Contains([]string{"now", "const", "param", "each"}, block.Traversal.RootName()) {
		return nil
	}
	// The key is checked again if it is no constant, so it must not be something large.
	if key, is := e.Key.(*hclsyntax.ScopeTraversalExpr); is {
		if n := c.check(key, nil); n.constant && n.of == tString {
			return append(slices.Clip(block.Traversal), hcl.TraverseAttr{Name: n.known().Text(), SrcRange: key.SrcRange})
		}
	}
	return nil
}

func (n *Named) read(m *vm.Machine, _ []val) val {
	if m.Variables.IsNull() {
		vm.Failf("the variables that it reads are not at hand")
	}
	return m.Variables.Index(n.Field)
}

// slot reads a variable.
func slot(number int) code { return func(c *Coder) vm.Place { return c.slots[number] } }

func (c *checker) unknown(name string, at hcl.Range) *Mistake {
	var names []string
	for _, v := range c.Vars {
		if _, isField := v.Type.Required().FieldIndex(name); isField {
			return Mistakef(at, "unknown name %q; did you mean %s.%s?", name, v.Name, name)
		}
		names = append(names, v.Name)
	}
	if c.Timeless && len(names) == 0 {
		return Mistakef(at, "unknown name %q; this must be a constant, and text needs quotes", name)
	} else if !c.Timeless {
		names = append(names, "now")
	}
	fix := Suggest(name, names)
	if _, close := Closest(name, names); !close && !strings.Contains(name, "-") {
		fix += ", and text needs quotes"
	}
	return Mistakef(at, "unknown name %q%s", name, fix)
}

// StepName returns the name in .name or ["name"], or the digits in [0].
func StepName(step hcl.Traverser) string {
	switch step := step.(type) {
	case hcl.TraverseRoot:
		return step.Name
	case hcl.TraverseAttr:
		return step.Name
	case hcl.TraverseIndex:
		if step.Key.Type() == cty.String {
			return textOf(step.Key)
		}
		// Spelling out a huge exponent takes hours, and no such number is an index.
		if step.Key.Type() == cty.Number && max(step.Key.AsBigFloat().MantExp(nil), -step.Key.AsBigFloat().MantExp(nil)) > 1024 {
			return ""
		}
		return step.Key.GoString()
	}
	return ""
}

// pathOf spells a path so that equal spellings mean the same value, and a prefix means a part.
func (c *checker) pathOf(path hcl.Traversal) string {
	spelling := fmt.Sprintf("%d %s,", c.slotOf(path.RootName()), path.RootName())
	for _, step := range path[1:] {
		spelling += strconv.Quote(StepName(step))
	}
	return spelling
}

// traverse follows fields and indexes from n, whose path is given if it has one.
func (c *checker) traverse(n node, path string, steps hcl.Traversal) node {
	n = c.narrow(n, path)
	for _, step := range steps {
		key := constant(value.String(StepName(step)), value.StringType)
		if index, ok := step.(hcl.TraverseIndex); ok && index.Key.Type() != cty.String {
			key = c.literal(index.Key, index.SrcRange, "")
		}
		key.at = step.SourceRange()
		c.trace(strconv.Quote(StepName(step)))
		if path != "" {
			path += strconv.Quote(StepName(step))
		}
		n = c.narrow(c.index(n, key), path)
	}
	return n
}

// narrow drops the optional from a path that a condition has tested.
func (c *checker) narrow(n node, path string) node {
	if path != "" && slices.ContainsFunc(c.present, func(tested string) bool { return strings.HasPrefix(tested, path) }) {
		n.of = n.of.Required()
	}
	return n
}

// index reads a part of a record, list or map. Any part of null is null.
func (c *checker) index(whole, key node) node {
	c.trace("index")
	if whole.of.Kind() == value.KindNull {
		return node{of: whole.of, run: whole.run}
	}
	of, part := accessor(whole.of.Required(), key)
	run := whole.run
	if !whole.of.Nullable() {
		return node{of: of, run: func(c *Coder) vm.Place { return part(c, run(c)) }}
	}
	of = value.OptionalOf(of)
	return node{of: of, run: func(c *Coder) vm.Place {
		v := run(c)
		return c.Choose(c.IsNull(v), of, func() vm.Place { return v }, func() vm.Place { return part(c, v) })
	}}
}

func accessor(whole *value.Type, key node) (*value.Type, func(*Coder, vm.Place) vm.Place) {
	by := func(key code, get vm.Function) func(*Coder, vm.Place) vm.Place {
		return func(c *Coder, v vm.Place) vm.Place { return c.Call(whole.Elem(), get, v, key(c)) }
	}
	switch whole.Kind() {
	case value.KindList:
		return whole.Elem(), by(convert(key, tInt).run, func(_ *vm.Machine, args []val) val { return item(args[0], args[1].Int()) })
	case value.KindMap:
		return whole.Elem(), by(convert(key, tString).run, func(m *vm.Machine, args []val) val {
			entry, found := args[0].Get(m.Scan(args[1]).Text())
			if !found {
				vm.Failf("the map has no key %.40q; lookup(map, key, fallback) allows that", args[1].Text())
			}
			return entry
		})
	case value.KindRecord:
		if !key.constant {
			reject(key.at, "a record's field must be named by a constant; tomap(record) gives a map")
		}
		name := convert(key, value.StringType).known().Text()
		field, found := whole.FieldIndex(name)
		if !found {
			reject(key.at, "unknown field %q%s", name, Suggest(name, whole.FieldNames()))
		}
		return whole.Fields()[field].Type, func(c *Coder, record vm.Place) vm.Place { return c.Field(record, whole, field) }
	}
	panic(Mistakef(key.at, "%s has no fields or items", whole))
}

func item(list value.Value, position int64) value.Value {
	if position < 0 || position >= int64(list.Len()) {
		vm.Failf("there is no item %d in a list of %d", position, list.Len())
	}
	return list.Index(int(position))
}
