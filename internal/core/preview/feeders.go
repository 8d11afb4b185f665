package preview

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
)

// Feeders lists the components whose messages another may read at the Body's broker.
func Feeders(g *graph.Graph, c int) []int {
	filters := filtersOf(&g.Components[c])
	if len(filters) == 0 {
		return nil
	}
	return flowOf(g).feeders(filters, slices.Repeat([]bool{true}, len(g.Components)))
}
