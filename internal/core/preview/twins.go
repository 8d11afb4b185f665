package preview

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// switched lists the components that get a new connection behind a join or its twin, while one of the two has yet to take
// some values. It may lead to the other of the two, so they could miss those, or get them twice.
func switched(b *judge.Metadata, k *judge.Carry) (components []int) {
	before, after := b.Graph.Components, k.Graph.Components
	// uneven is by the old position of a join that has a twin in either program.
	uneven := make([]bool, len(before))
	heirs := judge.Heirs(k.Components, len(before))
	twinned := func(old int) bool {
		return b.Graph.HasTwin(old) || heirs[old] != graph.None && k.Graph.HasTwin(heirs[old])
	}
	// No reader misses what waits for a new twin, and for its join too if that is needed.
	copied, needed := map[int]bool{}, judge.Heirs(k.NeededEdges(), len(b.Cursors))
	for edge, old := range k.Edges {
		if old != graph.None && handover.IsNewTwin(after, k.Components, k.Graph.Edges[edge].Reader) {
			copied[old] = needed[old] != graph.None
		}
	}
	parts := func(edge int) bool { return b.HasWaiting(edge) && !copied[edge] }
	for old := range before {
		if !before[old].Twin && !twinned(old) {
			continue
		}
		join := shape.Link{Component: old}.Written(before).Component
		for input, link := range before[old].From {
			uneven[join] = uneven[join] || parts(b.Graph.Nodes[old].In+input) || uneven[link.Written(before).Component]
		}
	}
	// A gate takes its values a moment later than the twin's readers.
	for old, judged := range shape.Judged(before) {
		for input, link := range before[old].From {
			if judged && twinned(link.Component) && b.HasWaiting(b.Graph.Nodes[old].In+input) {
				uneven[link.Component] = true
			}
		}
	}
	followed := following(before, func(old int) bool { return uneven[old] })
	follows := following(after, func(c int) bool { return k.Components[c] != graph.None && uneven[k.Components[c]] })
	for c, old := range k.Components {
		if old == graph.None || after[c].Twin || !followed[old] {
			continue
		}
		// The original reports the twin's failures, so it must do the same with each value.
		upset := b.Graph.HasTwin(old) && handover.Edited(&before[old], &after[c], k.Edit)
		for input, link := range after[c].From {
			upset = upset || follows[link.Component] && !k.KeepsWriter(b.Graph, k.Graph.Nodes[c].In+input)
		}
		if upset {
			components = append(components, c)
		}
	}
	return components
}

// following marks some joins, their twins, and all that they lead to.
func following(components []shape.Component, isJoin func(int) bool) []bool {
	marked := make([]bool, len(components))
	for c := range components {
		marked[c] = isJoin(shape.Link{Component: c}.Written(components).Component) ||
			slices.ContainsFunc(components[c].From, func(link shape.Link) bool { return marked[link.Component] })
	}
	return marked
}
