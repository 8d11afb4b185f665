package graph

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// NextWaits gives, for each component, the one wait through which alone its values can have consequences, or None.
// Nobody can then tell when it emitted them. Only components without timers may lie between the two.
func (g *Graph) NextWaits(isWait func(c int) bool) []int {
	const unread = None - 1
	next := slices.Repeat([]int{unread}, len(g.Nodes))
	for e, edge := range g.Edges {
		if g.ClosesLoop(e) {
			next[g.Owner(edge.Stream)] = None
		}
	}
	for c := range slices.Backward(next) {
		next[c] = max(next[c], None)
		reached := None
		if component := &g.Components[c]; isWait(c) && !g.readsAhead(c) {
			reached = c
		} else if component.Plain || component.Edge == shape.Input {
			reached = next[c]
		}
		for from := range g.Before(c) {
			if next[from] == unread {
				next[from] = reached
			} else if next[from] != reached {
				next[from] = None
			}
		}
	}
	return next
}
