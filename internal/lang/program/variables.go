package program

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// This file lets expressions read variables, with nothing but components and connections.
//
// A block with from gets a component before it, which works like a gate: it remembers the variables, and adds them to
// each value. The block's own state is so left as it is. A clock has no from, and remembers them beside its own state.

// PairKind is the kind of that component, and the end of its name. No block can declare one.
const PairKind = "variables"

// beginningsNotedSince is the first language in which that component's configuration says whose first wait it starts.
const beginningsNotedSince = 5

// reading is a variable that a block reads.
type reading struct {
	link
	named *expr.Named
	start value.Value
}

// variableAt returns the variable that the first steps of a path name, if they do. A block of variables with for_each
// stands for its first member if the path stops short of naming one, and steps is then 0.
func (o *outline) variableAt(in *scope, path hcl.Traversal) (variable *declaration, steps int) {
	t, steps := o.followStart(in, path)
	names, first := make([]string, len(path)), steps
	for i, step := range path {
		names[i] = expr.StepName(step)
	}
	if steps > 0 {
		names, in = dotted(t.Expression), t.scope
	}
	for used, detours := 0, 0; len(names) > 0 && detours < maxDetours; detours++ {
		in = in.owning(names[0])
		for used = 0; used < len(names) && in.groups[names[used]] != nil; used++ {
			in = in.groups[names[used]]
		}
		if used < len(names) {
			variable = in.components[names[used]]
		}
		switch {
		case variable != nil:
			steps = cmp.Or(first, used+1)
		case len(in.repeated) > 0:
			variable, steps = in.components[in.repeated[0]], 0
		case in.emit != nil && used > 0:
			emitted := o.follow(term{in.emit, in})
			names, in, first = dotted(emitted.Expression), emitted.scope, cmp.Or(first, used)
			continue
		}
		break
	}
	if variable == nil || variable.Kind != "variable" {
		return nil, 0
	}
	return variable, steps
}

func (b *builder) NamesVariable(attribute string) bool {
	t, found := b.find(attribute)
	return found && slices.ContainsFunc(t.Variables(), func(path hcl.Traversal) bool {
		variable, _ := b.variableAt(t.scope, path)
		return variable != nil && path.RootName() != "value" && path.RootName() != "now"
	})
}

func (b *builder) ReadsVariables() bool { return len(b.reads) > 0 }

func (b *builder) WithoutVariables(attributes ...string) {
	b.unvaried = append(b.unvaried, attributes...)
}

// named returns the expr.Env.Named of an attribute that may read variables.
func (b *builder) named(in *scope) func(hcl.Traversal) (*expr.Named, int) {
	return func(path hcl.Traversal) (*expr.Named, int) {
		variable, steps := b.variableAt(in, path)
		if variable == nil {
			return nil, 0
		} else if steps == 0 {
			reject(path.SourceRange(), "say which of these variables, as in %s or %s[each.key]", variable.Name, path.RootName())
		}
		at, known := slices.BinarySearchFunc(b.reads, variable.Name, func(r reading, name string) int { return strings.Compare(r.from.Name, name) })
		if !known {
			l := link{from: variable, at: path.SourceRange()}
			_, of := b.port(l)
			start, _ := b.constant(b.follow(term{variable.block.Body.Attributes["start"].Expr, variable.scope}), of)
			b.budget.Keep(l.at, start)
			b.reads = slices.Insert(b.reads, at, reading{l, &expr.Named{Type: of}, start})
			for i, r := range b.reads {
				r.named.Field = i
			}
		}
		if b.config != nil {
			b.noteSense(b.formerLink(b.reads[at].link))
		}
		return b.reads[at].named, steps
	}
}

// refuseVariables is the expr.Env.Named of everything else.
func (o *outline) refuseVariables(in *scope) func(hcl.Traversal) (*expr.Named, int) {
	return func(path hcl.Traversal) (*expr.Named, int) {
		if variable, _ := o.variableAt(in, path); variable != nil {
			reject(path.SourceRange(), "the variable %s cannot be read here, but only in what is worked out for a value in from, and in the waits and times that can follow one", variable.Name)
		}
		return nil, 0
	}
}

func (b *builder) Follow(attribute string, want *value.Type) (*expr.Expr, value.Value) {
	t := b.require(attribute)
	e := b.compile(t, want, expr.Env{Label: attribute, Timeless: true, Named: b.named(t.scope), Trace: b.traceOf(attribute), Sense: b.noteSense(attribute)})
	start, err := expr.Moment{Variables: memoryOf(b.reads).current(value.Null())}.Eval(e)
	if err != nil {
		reject(t.Range(), "%v, with the start of each variable", err)
	}
	b.follows = true
	return e, start
}

// connectVariables connects a block to the variables that it reads, and returns the Processor that it then has.
func (b *builder) connectVariables(processor component.Processor) component.Processor {
	switch {
	case len(b.reads) == 0:
	case b.d.feedback:
		b.Fail("type", "a delay that states its type may close a loop, and so cannot follow a variable")
	case b.from.Count == 0:
		return b.remember(processor)
	default:
		_, begins := processor.(component.Beginner)
		b.pair(begins && !b.Has("key"))
	}
	return processor
}

// linkVariables makes each variable an input with a slot of its own, and returns the type of those slots.
func (b *builder) linkVariables(reads []reading) *value.Type {
	var slots []value.Field
	for _, r := range reads {
		input := component.Links{First: len(b.d.links), Count: 1}
		b.note(b.formerLink(r.link))
		b.d.links, b.instance.From = append(b.d.links, r.link), append(b.instance.From, r.named.Type)
		b.Latest(input, r.from.Name)
		slots = append(slots, value.Field{Name: r.from.Name, Type: value.ListOf(r.named.Type)})
	}
	return value.RecordOf(slots...)
}

// remember wraps a clock, which has state under two keys at most (placeOf).
func (b *builder) remember(clock component.Processor) component.Processor {
	r := remembering{memoryOf(b.reads), clock.(followingClock), b.instance.State != nil}
	own := value.ListOf(cmp.Or(b.instance.State, value.BoolType))
	b.State(value.RecordOf(value.Field{Name: "own", Type: own}, value.Field{Name: "variables", Type: b.linkVariables(b.reads)},
		value.Field{Name: "waits", Type: value.BoolType}))
	if present := b.instance.Present; present != nil {
		b.Present(func(key string, state value.Value) (value.Value, component.Presence) {
			if state.Index(0).Len() == 0 {
				return value.Value{}, component.Absent
			}
			return present(key, state.Index(0).Index(0))
		})
	}
	if _, dated := clock.(component.Dated); dated {
		return rememberingDates{r}
	}
	return r
}

// pair puts a component between a block and its from. Those are its first inputs, of which it keeps one.
// If the block waits from the start, it is told the variables before any value.
func (b *builder) pair(waitsFromStart bool) {
	d, count := b.d, b.from.Count
	before := &declaration{Component: shape.Component{Name: d.Name + "." + PairKind, Kind: PairKind, Copies: true}, block: d.block, scope: d.scope, progress: built, pairs: d}
	if d.RenamedFrom != "" {
		before.RenamedFrom = d.RenamedFrom + "." + PairKind
	}
	pb := b.builderOf(before, component.Kind{Name: PairKind, Standard: true, Replays: true})
	before.links, pb.instance.From = slices.Clone(d.links[:count]), slices.Clone(b.instance.From[:count])
	for input, l := range before.links {
		pb.note(pb.formerLink(l))
		if of := pb.instance.From[input]; !of.Equal(b.from.Type) {
			pb.stated.take(input, of, b.from.Type)
			delete(b.stated.taken, input)
		}
	}
	pb.State(pb.linkVariables(b.reads))
	fields := make([]value.Field, len(b.reads))
	for i, r := range b.reads {
		fields[i] = value.Field{Name: r.from.Name, Type: r.named.Type}
		pb.note(string(r.named.Type.Append(nil, r.start)))
	}
	variables := value.RecordOf(fields...)
	paired, text := pb.share(value.RecordOf(
		value.Field{Name: "before", Type: value.ListOf(variables)}, value.Field{Name: "value", Type: value.ListOf(b.from.Type)}, value.Field{Name: "variables", Type: variables}))
	before.starts = memoryOf(b.reads)
	before.addPort(shape.Port{Type: text})
	pb.instance.Ports = []*value.Type{paired}
	if pb.note(b.follows); b.follows && waitsFromStart {
		if b.language >= beginningsNotedSince { // so that it begins again when its block becomes such a wait
			pb.note(d.Kind)
		}
		pb.describe(announcingPairer{pairer{memoryOf(b.reads), count, true}})
	} else {
		pb.describe(pairer{memoryOf(b.reads), count, b.follows})
	}

	d.links = slices.Replace(d.links, 0, count, link{from: before, at: d.block.DefRange()})
	b.instance.From = slices.Replace(b.instance.From, 0, count, paired)
	if d.Slots != nil {
		d.Slots = slices.Delete(d.Slots, 1, count)
		b.instance.Slots = d.Slots
	}
	b.stated.paired = count
}

// variableNames returns those of a pairer's variables.
func variableNames(pairer *shape.Component) []string {
	return pairer.Slots[len(pairer.Slots)-len(pairer.Variables()):]
}

// startsInJSON returns a pairer's shape.StateEdit.Starts.
func (d *declaration) startsInJSON() string {
	if d.pairs == nil {
		return ""
	}
	text, whole := d.instance.Ports[0].Fields()[shape.PairVariables].Type.AppendJSONWithin(nil, value.Record(d.starts...), shape.MaxAddedBytes)
	if !whole {
		return ""
	}
	return string(text)
}

// buildPair builds the component before a block anew, which takes building the block.
func (o *outline) buildPair(d *declaration) {
	block := d.pairs.again()
	if o.build(block); len(block.links) == 0 || block.links[0].from.pairs == nil {
		reject(d.block.DefRange(), "%s reads no variable", block.Name)
	}
	*d = *block.links[0].from
}
