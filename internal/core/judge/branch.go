package judge

import (
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
)

// BranchesOf returns those of an edge, for all the values that it has yet to pass.
func (b *Metadata) BranchesOf(edge int) graph.Branches {
	return append(slices.Clip(b.FormerBranches[edge]), graph.Branch{Through: math.MaxUint64, Position: b.Graph.BranchOf(edge)})
}

// carryBranches returns the FormerBranches as of a deploy.
func (b *Metadata) carryBranches(k *Carry) map[int]graph.Branches {
	taken := make([]uint64, len(b.Flows))
	for edge, cursor := range b.Cursors {
		stream := b.Graph.Edges[edge].Stream
		taken[stream] = max(taken[stream], cursor)
	}
	var former map[int]graph.Branches
	for edge, old := range k.Edges {
		if old == graph.None {
			continue
		}
		var kept graph.Branches
		for seq, end := b.Cursors[old]+1, taken[b.Graph.Edges[old].Stream]; seq <= end; {
			position, count := b.BranchesOf(old).At(seq)
			seq += min(count, end+1-seq)
			kept = append(kept, graph.Branch{Through: seq - 1, Position: position})
		}
		for len(kept) > 0 && kept[len(kept)-1].Position == k.Graph.BranchOf(edge) {
			kept = kept[:len(kept)-1]
		}
		if len(kept) > 0 {
			if former == nil {
				former = map[int]graph.Branches{}
			}
			former[edge] = kept
		}
	}
	return former
}
