package preview

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A new connection starts at the end of its stream, so what still waits in front of that stream comes to it as new.
// See journal/bugs/new-gate-arms-the-past.md.

// inheriting lists the first components to keep, show or act on what a new connection brings from before the deploy.
func inheriting(e *earlier, k *judge.Carry) (components []int) {
	g, was := k.Graph, slices.Clone(handover.WithTwins(k.Graph.Components, k.Components))
	for c := range g.Components {
		if pairer, paired := shape.Pairer(g.Components, c); paired {
			was[pairer] = was[c] // In the text, its connections are those of its block.
		}
	}
	isNew := func(edge int) bool {
		c := g.Edges[edge].Reader
		return !g.IsInbox(g.Edges[edge].Stream) && isNewConnection(e.Metadata, k, was[c], c, edge-g.Nodes[c].In)
	}
	// By component: whether it has yet to emit for something from before the deploy, and whether a new connection brings it that.
	owes, gets := make([]bool, len(g.Nodes)), make([]bool, len(g.Nodes))
	for c, old := range k.States {
		owes[c] = old != graph.None && (e.holds(old) || hasDoubts(e.Metadata, old) || e.isFed(old, e.owes) || e.isOwed(old) || lacksPresent(e, old))
		gets[c] = hearsAnew(e, k, c)
	}
	for edge, old := range k.Edges {
		if old != graph.None && e.waitsOn(old) && !onlyFills(g, edge) {
			owes[g.Edges[edge].Reader] = true
		}
	}
	g.SpreadBy(owes, func(edge int) bool { return !onlyFills(g, edge) && !isNew(edge) })
	for edge, link := range g.Edges {
		if owes[g.Owner(link.Stream)] && !onlyFills(g, edge) && isNew(edge) {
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

// isNewConnection is false for one that the program's text had, though it has a new type, or now comes from a twin or a pairer.
func isNewConnection(b *judge.Metadata, k *judge.Carry, old, c, input int) bool {
	before, after := b.Graph.Components, k.Graph.Components
	link := after[c].From[input].Written(after)
	if k.Edges[k.Graph.Nodes[c].In+input] != graph.None || len(after[link.Component].Variables()) > 0 {
		return false
	}
	if old == graph.None {
		return true
	}
	return !slices.ContainsFunc(before[readerFor(before, old)].From, func(was shape.Link) bool { return isSameConnection(b, k, was, link) })
}

// lacksPresent reports whether a new component has yet to take the values that give it a present one, which a further reader would miss.
func lacksPresent(e *earlier, c int) bool {
	part := e.unprimed[c]
	return part != nil && part.New && e.Graph.Components[c].Presents
}

// readerFor returns the component that has a block's connections, which is its pairer if it has one.
func readerFor(components []shape.Component, c int) int {
	if pairer, paired := shape.Pairer(components, c); paired {
		return pairer
	}
	return c
}

// isSameConnection compares a link of the deployed program with one of the new, as their texts have them.
func isSameConnection(b *judge.Metadata, k *judge.Carry, was, is shape.Link) bool {
	before, after := b.Graph.Components, k.Graph.Components
	was, is = was.Written(before), is.Written(after)
	return was.Component == k.Components[is.Component] && before[was.Component].Ports[was.Port].Name == after[is.Component].Ports[is.Port].Name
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
