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

// MayUndo reports whether what an earlier timer sends to a component can also be seen or acted on by a way
// that avoids it. A wait there may then be the one that shuts the valve which that timer has opened.
func (g *Graph) MayUndo(c int) bool {
	leads := make([]bool, len(g.Nodes))
	leads[c] = true
	for at := c; at >= 0; at-- {
		for from := range g.Before(at) {
			leads[from] = leads[from] || leads[at]
		}
	}
	timed := make([]bool, len(g.Nodes)) // It has timers, or is behind one that has.
	for at := range c {
		timed[at] = leads[at] && g.Components[at].Edge == shape.Inner && !g.Components[at].Plain && len(g.Components[at].From) > 0
		for from := range g.Before(at) {
			timed[at] = timed[at] || leads[at] && timed[from]
		}
		if timed[at] && g.Nodes[at].Outbox != None {
			return true
		}
	}
	return slices.ContainsFunc(g.Edges, func(e Edge) bool { return timed[g.Owner(e.Stream)] && !leads[e.Reader] })
}
