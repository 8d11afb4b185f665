package program

import (
	"reflect"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/expr"
)

// This file is the part of component.Builder that lets present values pass to a later program.

func (b *builder) Present(present component.PresentFunc) { b.instance.Present = present }

func (b *builder) Lasting(attribute string, vars ...expr.Var) (compiled *expr.Expr) {
	t, _ := b.find(attribute)
	// It has been compiled with more, so a mistake can only be a variable that it lacks.
	_ = expr.Catch(func() { compiled = b.compile(t, b.instance.Ports[b.stated.port], expr.Env{Vars: vars, Timeless: true}) })
	return compiled
}

func (b *builder) Reads(attribute, variable string) (fields []string, bare bool) {
	t, found := b.find(attribute)
	if !found {
		return nil, false
	}
	for _, use := range t.Variables() {
		if use.RootName() != variable {
			continue
		}
		var step hcl.TraverseAttr
		if len(use) > 1 {
			step, _ = use[1].(hcl.TraverseAttr)
		}
		_, alone := t.Expression.(*hclsyntax.ScopeTraversalExpr)
		fields, bare = append(fields, step.Name), alone && (len(use) == 1 || len(use) == 2 && step.Name != "")
	}
	if expr.Draws(t.Expression) {
		fields = append(fields, "")
	}
	return fields, bare
}

func (b *builder) Passes() { b.d.Passes = true }

func (b *builder) Latest(links component.Links, slot string) {
	b.d.Slots = append(b.d.Slots, make([]string, len(b.d.links)-len(b.d.Slots))...)
	for i := range links.Count {
		b.d.Slots[links.First+i] = slot
	}
	b.instance.Slots = b.d.Slots
}

// pairsHandedSince is the first language in which a wait passes present values on from its pairer, and a pairer's values outlast a rename.
const pairsHandedSince = 5

func (b *builder) passedType() *component.Type {
	if b.stated.paired > 0 && b.language >= pairsHandedSince {
		return b.from.Type
	}
	return b.instance.From[0]
}

// untimedSince is the first language that notes which other components have no timers.
const untimedSince = 7

// describePresence says how the component can be run apart from the Body. Every host must
// reach the same answer, so only standard kinds are. A custom one gives its present value from its state alone.
func (b *builder) describePresence(processor component.Processor) {
	_, timed := processor.(component.Waker)
	main := len(b.d.Ports) > 0 && b.d.Ports[0].Name == ""
	standard := b.kind.Standard && main
	b.d.Plain = b.kind.Standard && !timed && b.d.Edge == shape.Inner
	b.d.Untimed = !b.d.Plain && !setsTimers(processor) && b.d.Edge == shape.Inner && b.language >= untimedSince
	b.d.Passes = b.d.Passes && standard && b.passedType().Equal(b.instance.Ports[0])
	b.d.Presents = main && b.instance.Present != nil && b.instance.State != nil
	b.d.StateIsPresent = b.d.Presents && !standard && b.stated.emitted == nil && b.instance.State.Equal(b.instance.Ports[0]) &&
		reflect.ValueOf(b.instance.Present).Pointer() == reflect.ValueOf(component.StateIsPresent).Pointer()
	_, begins := processor.(component.Beginner)
	b.d.Begins = b.d.Presents && standard && begins
	b.d.Keyed = b.d.Presents && b.keyed
	if present, convert := b.instance.Present, b.stated.emitted; present != nil && convert != nil {
		b.instance.Present = func(key string, state component.Value) (component.Value, component.Presence) {
			v, is := present(key, state)
			if is == component.Absent {
				return v, is
			}
			if v, err := convert.Try(v); err == nil {
				return v, is
			}
			return component.Value{}, component.Absent
		}
	}
}
