package limits

import "github.com/hearthnet/bodyline/internal/core/graph"

// feeders is graph.Upstream, without the by of any gate.
// That adds nothing to what lies downstream, and may be the owner's way to stop it growing.
func feeders(g *graph.Graph, c int, visit func(c int) bool) {
	for queue := []int{c}; len(queue) > 0; queue = queue[1:] {
		if !visit(queue[0]) {
			continue
		}
		component := &g.Components[queue[0]]
		for input, link := range component.From {
			if component.Kind != "gate" || component.Slot(input) == "" {
				queue = append(queue, link.Component)
			}
		}
	}
}
