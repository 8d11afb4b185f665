package preview

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// switched lists the components that go over from a join to its twin, or back, while one of the two has yet to take
// some values. They would miss those, or get them twice.
func switched(b *judge.Metadata, k *judge.Carry) (components []int) {
	before, after := b.Graph.Components, k.Graph.Components
	// uneven is by the old position of a join that has a twin in either program.
	uneven := make([]bool, len(before))
	for old, c := range judge.Heirs(k.Components, len(before)) {
		if !before[old].Twin && !b.Graph.HasTwin(old) && (c == graph.None || !k.Graph.HasTwin(c)) {
			continue
		}
		join := shape.Link{Component: old}.Written(before).Component
		for input, link := range before[old].From {
			uneven[join] = uneven[join] || b.HasWaiting(b.Graph.Nodes[old].In+input) || uneven[link.Written(before).Component]
		}
	}
	for c, old := range k.Components {
		if old != graph.None && slices.ContainsFunc(after[c].From, func(is shape.Link) bool {
			join := k.Components[is.Written(after).Component]
			return join != graph.None && uneven[join] && slices.ContainsFunc(before[old].From, func(was shape.Link) bool {
				return was.Written(before).Component == join && before[was.Component].Twin != after[is.Component].Twin
			})
		}) {
			components = append(components, c)
		}
	}
	return components
}
