package handover

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// A custom kind's calls are made only where it is placed, but its state tells its present value on any reader's host.

// teller returns the type of a component's state, and what gives a present value of its main port's type from that.
// A host that lacks the kind has both if the state is that value.
func (p *Primer) teller(c int) (*component.Type, component.PresentFunc, error) {
	described, instance := &p.Components[c], &p.Instances[c]
	switch {
	case instance.Err != nil && described.StateIsPresent:
		state, err := value.ParseType(described.Ports[0].Type)
		return state, component.StateIsPresent, err
	case instance.Err != nil || instance.Present == nil:
		return nil, nil, fmt.Errorf("it starts without the present value of %s, since its host lacks that version of the kind %q", described.Name, described.Kind)
	case !instance.Unchecked:
		return instance.State, instance.Present, nil
	}
	return instance.State, func(key string, state component.Value) (component.Value, component.Presence) {
		v, is := instance.Present(key, state)
		if is != component.Absent && instance.Ports[0].Check(v) != nil {
			panic(fmt.Sprintf("the present value of %s does not have its type", described.Name))
		}
		return v, is
	}, nil
}

// Needs returns, for each component that has primes, the needs of the custom kinds that their values take the code of.
// hasState tells of a kept component.
func (p Plan) Needs(components []shape.Component, hasState func(c int) bool) map[int][]string {
	needs, gives := map[int][]string{}, make([][]string, len(components))
	union := func(a, b []string) []string { return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b)))) }
	for c := range components {
		component, part := &components[c], p[c]
		if part == nil {
			continue
		}
		for _, prime := range part.Primes {
			gives[c] = union(gives[c], gives[component.From[prime.Input].Component])
		}
		if len(gives[c]) > 0 {
			needs[c] = gives[c]
		}
		switch {
		case part.New || !component.Presents:
			for _, link := range component.From {
				gives[c] = union(gives[c], gives[link.Component])
			}
		case component.TellsByKind() && hasState(c):
			gives[c] = union(gives[c], []string{component.KindNeed()})
		}
	}
	return needs
}
