package preview

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A new connection starts at the end of its stream, so what still waits in front of that stream comes to it as new.
// See journal/bugs/new-gate-arms-the-past.md.

// inheriting lists the first components to keep, show or act on what a new connection brings from before the deploy.
func inheriting(e *earlier, k *judge.Carry) (components []int) {
	g, isNew := k.Graph, e.rewiring.gained
	// By component: whether it has yet to emit for something from before the deploy, and whether a new connection brings it that.
	owes, gets := make([]bool, len(g.Nodes)), make([]bool, len(g.Nodes))
	for c, old := range k.States {
		owes[c] = old != graph.None && (e.holds(old) || hasDoubts(e.Metadata, old) || e.isFed(old, e.owes) || e.isOwed(old) || lacksPresent(e, old))
		gets[c] = hearsAnew(e, k, c)
	}
	for edge, old := range k.Edges {
		if old != graph.None && e.waitsOn(old) && leadsOn(g, edge) {
			owes[g.Edges[edge].Reader] = true
		}
	}
	g.SpreadBy(owes, func(edge int) bool { return leadsOn(g, edge) && !isNew[edge] })
	for edge, link := range g.Edges {
		if owes[g.Owner(link.Stream)] && !onlyFills(g, edge) && isNew[edge] {
			gets[link.Reader] = true
		}
	}
	g.SpreadBy(gets, func(edge int) bool {
		return !onlyFills(g, edge) && onlyPassesOn(&g.Components[g.Owner(g.Edges[edge].Stream)])
	})
	for c := range gets {
		if gets[c] && !onlyPassesOn(&g.Components[c]) {
			components = append(components, c)
		}
	}
	return components
}

// onlyPassesOn also holds for a pairer, which the owner knows by the block that it serves.
func onlyPassesOn(c *shape.Component) bool {
	return len(c.Variables()) > 0 || c.Edge == shape.Inner && c.Plain && c.State == ""
}

// lacksPresent reports whether a new component has yet to take the values that give it a present one, which a further reader would miss.
func lacksPresent(e *earlier, c int) bool {
	part := e.unprimed[c]
	return part != nil && part.New && e.Graph.Components[c].Presents
}

// hearsAnew reports whether an input gets a filter to which the program has yet to publish something from before.
func hearsAnew(e *earlier, k *judge.Carry, c int) bool {
	filters := filtersOf(&k.Graph.Components[c])
	if old := k.States[c]; old != graph.None {
		filters = slices.DeleteFunc(slices.Clone(filters), func(filter string) bool { return slices.Contains(filtersOf(&e.Graph.Components[old]), filter) })
	}
	return len(e.feeders(filters, e.owes)) > 0
}

func anyIsOverdue(b *judge.Metadata) bool {
	for c := range b.Accounts {
		if b.IsOverdue(c) {
			return true
		}
	}
	return false
}
