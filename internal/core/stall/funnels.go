package stall

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// MayWait tells whether a component's values may have to wait, given whether paths of one source meet there.
func (s Stops) MayWait() func(c int, meets bool) bool {
	downstream := s.Downstream()
	if downstream == nil {
		return func(int, bool) bool { return false }
	}
	funnels := Funnels(s.Graph)
	return func(c int, meets bool) bool {
		return downstream[c] && (meets || funnels[c] || s.Graph.Components[c].Compares())
	}
}

// Funnels marks the components without timers that join several connections, and whose values go only to those that compare their inputs.
// A value that overtook a stuck one there would stay ahead of it, and the two would be judged out of turn.
func Funnels(g *graph.Graph) []bool {
	// compared marks the components with a reader that compares or leads only to such, and free those with any other.
	funnels, compared, free := make([]bool, len(g.Nodes)), make([]bool, len(g.Nodes)), make([]bool, len(g.Nodes))
	for e, edge := range g.Edges {
		if g.ClosesLoop(e) {
			free[g.Owner(edge.Stream)] = true
		}
	}
	for c := range slices.Backward(funnels) {
		spec := &g.Components[c]
		leads := compared[c] && !free[c] && spec.Plain && spec.Edge != shape.Effect
		funnels[c] = leads && len(spec.From) > 1
		compares := leads || spec.Compares()
		for from := range g.Before(c) {
			if compares {
				compared[from] = true
			} else {
				free[from] = true
			}
		}
	}
	return funnels
}
