package preview

import (
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// shift says what a deploy may give another meaning: the values or the variables that a component reads, and what it emits.
type shift struct{ values, variables, emits bool }

// shiftsOf goes by old position.
func shiftsOf(g *graph.Graph, k *judge.Carry) []shift {
	shifts := make([]shift, len(g.Nodes))
	heirs, edges := judge.Heirs(k.Components, len(g.Nodes)), judge.Heirs(k.Edges, len(g.Edges))
	for c := range shifts {
		before, s := &g.Components[c], &shifts[c]
		pairer, paired := shape.Pairer(g.Components, c)
		pairs := len(before.Variables()) > 0
		for input, link := range before.From {
			shifted := edges[g.Nodes[c].In+input] == graph.None || shifts[link.Component].emits
			switch {
			case paired && input == 0:
				s.values, s.variables = shifts[pairer].values, shifts[pairer].variables
			case pairs && before.Slot(input) != "":
				s.variables = s.variables || shifted
			case before.Slot(input) == "" || before.Presents: // Any other only steers.
				s.values = s.values || shifted
			}
		}
		if s.emits = s.values; heirs[c] != graph.None && !pairs {
			after := &k.Graph.Components[heirs[c]]
			s.emits = s.values || s.variables || k.Edit.Of(after.Name).Recast || before.Edge != shape.Input && handover.Differs(before, after, k.Edit)
		}
	}
	return shifts
}
