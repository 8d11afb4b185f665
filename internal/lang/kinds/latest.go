package kinds

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// The kinds here remember the latest of something, and never wait.

// changed passes a value that differs from the one before.
type changed struct {
	*routine
	hasBy, first bool
}

// HoldsBack is the reason that reports give for the values that it has not passed.
func (c changed) HoldsBack() string {
	switch {
	case c.hasBy:
		return "its `by` showed no change"
	case !c.first:
		return "`first` is false, and none differed from one before it"
	}
	return "they equalled the one before"
}

func buildChanged(b component.Builder) component.Processor {
	of := b.From()
	by, first := exprOr(b, "by", nil, 0, valueOf(of)), component.Optional(b, "first", true)
	b.Port("", of)
	b.State(by.Type())
	presentChanged(b, of, first)
	key := b.Key(valueOf(of))
	code := newRoutine(func(c *expr.Coder, v vm.Place) {
		name, current := c.Eval(key, v), c.Eval(by, v)
		ifChanged(c, name, current, by.Type(), func(seen vm.Place) {
			if first {
				seen = vm.Constant(component.Bool(true))
			}
			c.If(seen, true, func() { c.Emit(0, v) })
		})
	})
	return changed{code, b.Has("by"), first}
}

// ifChanged stores a value under a key and goes on to then, unless that is what the key has.
func ifChanged(c *expr.Coder, key, current vm.Place, of *component.Type, then func(seen vm.Place)) {
	last, seen := c.Load(key, of)
	same := c.Choose(seen, component.BoolType, func() vm.Place { return c.Equal(true, of, last, current) }, func() vm.Place { return seen })
	c.If(same, false, func() {
		c.Store(current)
		then(seen)
	})
}

func buildThreshold(b component.Builder) component.Processor {
	of := b.From()
	on, off := b.Expr("on", component.BoolType, valueOf(of)), b.Expr("off", component.BoolType, valueOf(of))
	result := emitted(b, 1, valueOf(of), component.Var{Name: "state", Type: component.BoolType})
	b.State(component.BoolType)
	presentEmitted(b, of, component.BoolType)
	key := b.Key(valueOf(of))
	return newRoutine(func(c *expr.Coder, v vm.Place) {
		name, isOn, isOff := c.Eval(key, v), c.Eval(on, v), c.Eval(off, v)
		c.If(isOn, true, func() { c.If(isOff, true, func() { c.Fail("on and off are both true for this value") }) })
		c.If(c.Equal(false, component.BoolType, isOn, isOff), true, func() {
			ifChanged(c, name, isOn, component.BoolType, func(vm.Place) { c.Emit(0, c.Eval(result, v, isOn)) })
		})
	})
}

// gate passes values while the latest from another connection lets it.
type gate struct {
	control      component.Links
	when, result *component.Expr
	start        component.Value
	started      bool
	// selective is set if when looks at each value.
	selective bool
}

func buildGate(b component.Builder) component.Processor {
	in := valueOf(b.From())
	g := &gate{control: b.Link("by")}
	latest := component.Var{Name: "latest", Type: g.control.Type}
	g.when, g.result = optionalExpr(b, "when", component.BoolType, in, latest), emitted(b, 0, in, latest)
	if g.when != nil {
		uses, _ := b.Reads("when", in.Name)
		g.selective = len(uses) > 0 || b.(device.Variables).NamesVariable("when")
	} else if !g.control.Type.Equal(component.BoolType) {
		b.Fail("by", "this emits %s, not bool; say when the gate is open, as in when = latest == ...", g.control.Type)
	}
	g.start, g.started = optionalConstant(b, "start", g.control.Type)
	b.State(g.control.Type)
	b.Latest(g.control, "by")
	return g
}

// admits gives the latest value, and whether anything is left for when to decide.
func (g *gate) admits(latest component.Value, known bool) (component.Value, bool) {
	if !known {
		latest, known = g.start, g.started
	}
	return latest, known && (g.when != nil || latest.Bool())
}

func (g *gate) Process(ctx component.Context, input int, v component.Value) error {
	if g.control.Has(input) {
		ctx.Store("", v)
		return nil
	}
	latest, admitted := g.admits(ctx.Load(""))
	if !admitted {
		return nil
	}
	if open, err := holds(ctx, g.when, v, latest); !open {
		return err
	}
	return emit(ctx, g.result, v, latest)
}

func (g *gate) Shut(now time.Time, state component.Value, stored bool) bool {
	latest, admitted := g.admits(state, stored)
	if !admitted || g.when == nil || g.selective {
		return !admitted
	}
	open, err := g.when.Eval(now, component.Value{}, latest)
	return err == nil && !open.Bool()
}

// variable holds one value. It emits it when first deployed, when set, and when asked.
type variable struct {
	start component.Value
	get   component.Links
	// widen converts what comes from set.
	widen expr.Conversion
}

func buildVariable(b component.Builder) component.Processor {
	var of *component.Type
	switch {
	case b.Has("from"):
		from := b.Link("from")
		of = from.Type
		b.Latest(from, "from")
	case b.Has("type"):
		of = b.Declared()
	default:
		of = b.Expr("start", nil).Type()
	}
	if !b.Has("from") {
		b.Input(of)
	}
	var err error
	v := variable{start: b.Constant("start", of)}
	if b.Has("get") {
		v.get = b.Link("get")
		steer(b)
	}
	if b.Has("set") {
		if given := b.Link("set").Type; b.Has("from") {
			b.Fail("set", "from sets it already; list the connections there")
		} else if v.widen, err = expr.Convert(given, of); err != nil {
			b.Fail("set", "this emits %s, but the variable holds %s", given, of)
		}
	}
	b.Port("", of)
	b.State(of)
	b.Present(component.StateIsPresent)
	return v
}

func (v variable) Begin(ctx component.Context) error {
	if _, begun := ctx.Load(""); begun {
		return nil
	}
	return v.Process(ctx, component.Inbox, v.start)
}

func (v variable) Process(ctx component.Context, input int, current component.Value) error {
	if v.get.Has(input) {
		var begun bool
		if current, begun = ctx.Load(""); !begun {
			current = v.start
		}
	} else {
		if input != component.Inbox {
			current = v.widen.Apply(current)
		}
		ctx.Store("", current)
	}
	ctx.Emit(0, current)
	return nil
}

// combine emits a record of the latest value from each of its sources.
type combine struct {
	names  []string
	starts map[string]component.Value
	// fieldOf gives, for each input, its position in names.
	fieldOf []int
}

func buildCombine(b component.Builder) component.Processor {
	c := &combine{names: slices.Sorted(slices.Values(b.Entries("from"))), starts: map[string]component.Value{}}
	if len(c.names) == 0 {
		b.Fail("from", "name the sources, as in from = { inside = a, outside = b }")
	}
	if b.Has("start") {
		for _, name := range b.Entries("start") {
			if !slices.Contains(c.names, name) {
				b.Fail("start."+name, "from has no %q", name)
			}
		}
	}
	var fields, saved []component.Field
	for i, name := range c.names {
		links := b.Link("from." + name)
		b.Latest(links, name)
		if start, given := optionalConstant(b, "start."+name, links.Type); given {
			c.starts[name] = start
		}
		c.fieldOf = append(c.fieldOf, slices.Repeat([]int{i}, links.Count)...)
		fields = append(fields, component.Field{Name: name, Type: links.Type})
		saved = append(saved, component.Field{Name: name, Type: component.ListOf(links.Type)})
	}
	b.Port("", component.RecordOf(fields...))
	b.State(component.RecordOf(saved...))
	b.Present(c.present)
	return c
}

// Process saves each source's latest as a list of at most one, since null may be a real value.
func (c *combine) Process(ctx component.Context, input int, v component.Value) error {
	saved := slices.Repeat([]component.Value{component.List()}, len(c.names))
	if state, found := ctx.Load(""); found {
		copy(saved, state.Items())
	}
	saved[c.fieldOf[input]] = component.List(v)
	state := component.Record(saved...)
	ctx.Store("", state)
	if all, is := c.present("", state); is != component.Absent {
		ctx.Emit(0, all)
	}
	return nil
}

func (c *combine) present(_ string, state component.Value) (component.Value, component.Presence) {
	fields := make([]component.Value, state.Len())
	for i, latest := range state.Items() {
		if latest.Len() > 0 {
			fields[i] = latest.Index(0)
		} else if start, given := c.starts[c.names[i]]; given {
			fields[i] = start
		} else {
			return component.Value{}, component.Absent
		}
	}
	return component.Record(fields...), component.Lasting
}
