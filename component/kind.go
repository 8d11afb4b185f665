// Package component is the interface between a Body and the kinds of component that it runs.
// The built-in kinds are built on it too, and a kind of your own is written like this:
//
//	var scale = component.Kind{Name: "scale", Build: func(b component.Builder) component.Processor {
//		factor := component.Optional(b, "factor", 1.0)
//		in, out := component.Reads[float64](b), component.Emits[float64](b)
//		return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
//			return out.Emit(ctx, in.Get(v)*factor)
//		})
//	}}
package component

import (
	"fmt"
	"maps"
	"slices"

	"github.com/hashicorp/hcl/v2/hclsyntax"
)

// Kind is one sort of component, which programs name as the first word of a block.
type Kind struct {
	Name string
	// Build reads one block and returns its behaviour. It runs when a program is checked and
	// again on every host that loads it, so it must give the same answer each time, touch nothing
	// outside, and not keep the Builder.
	Build func(b Builder) Processor
	// Standard marks a kind that every host has. Any other implies the need "kind:NAME".
	// A standard kind is trusted: its values are not checked, and are void once its call ends.
	Standard bool
	// Unbounded marks a standard kind whose calls may take long. They are made apart from the host's
	// loop, as those of all other kinds are.
	Unbounded bool
	// Slow marks a standard kind that runs the owner's own code. Like a custom kind, it does not hold back its senders:
	// its values wait on disk.
	Slow bool
	// Replays marks a kind whose Now is when a value entered the Body, or a timer fell due, however long
	// that has waited since. A backlog then gives it the answers that it would have had at the time.
	Replays bool
	// Feedback marks a kind that lets time pass between reading a value and emitting it
	// unchanged. A loop of connections must pass through one, which must state its type.
	Feedback bool
}

// Need returns the capability that a host offers by having the kind, or "" for a standard one.
func (k Kind) Need() string {
	if k.Standard {
		return ""
	}
	return "kind:" + k.Name
}

// Registry is a set of kinds. The zero Registry is empty. Add to it before sharing it.
type Registry struct {
	kinds map[string]Kind
}

// reserved are the words that start a program's other blocks.
var reserved = []string{"type", "group", "param", "const"}

// Add adds kinds, and stops at the first whose name is taken or is not an identifier.
func (r *Registry) Add(kinds ...Kind) error {
	if r.kinds == nil {
		r.kinds = map[string]Kind{}
	}
	for _, kind := range kinds {
		_, taken := r.kinds[kind.Name]
		switch {
		case taken || slices.Contains(reserved, kind.Name):
			return fmt.Errorf("component kind %q: the name is taken", kind.Name)
		case !hclsyntax.ValidIdentifier(kind.Name):
			return fmt.Errorf("component kind %q: a name is made of letters, digits and underscores", kind.Name)
		case kind.Build == nil:
			return fmt.Errorf("component kind %q has no Build function", kind.Name)
		}
		r.kinds[kind.Name] = kind
	}
	return nil
}

// Lookup returns the kind with this name.
func (r *Registry) Lookup(name string) (Kind, bool) {
	kind, ok := r.kinds[name]
	return kind, ok
}

// Names returns the names of all the kinds, in order.
func (r *Registry) Names() []string { return slices.Sorted(maps.Keys(r.kinds)) }

// Offers returns the capabilities that a host offers by having these kinds.
func (r *Registry) Offers() []string {
	var offers []string
	for _, name := range r.Names() {
		if need := r.kinds[name].Need(); need != "" {
			offers = append(offers, need)
		}
	}
	return offers
}

// ProcessFunc is a Processor made of one function.
type ProcessFunc func(ctx Context, input int, v Value) error

// Process calls f.
func (f ProcessFunc) Process(ctx Context, input int, v Value) error { return f(ctx, input, v) }

// Forward emits each value unchanged on the component's first port.
type Forward struct{}

// Process emits v.
func (Forward) Process(ctx Context, _ int, v Value) error {
	ctx.Emit(0, v)
	return nil
}

// Relay hands each value to the outbox unchanged, and emits an effect's results on the first port.
type Relay struct{}

// Process hands on or emits v.
func (Relay) Process(ctx Context, input int, v Value) error {
	if input == Inbox {
		ctx.Emit(0, v)
	} else {
		ctx.Hand(v)
	}
	return nil
}
