package ledger

import (
	"math"
	"slices"
)

// Branch is an edge's position among the readers of its stream, for the values up to Through.
type Branch struct {
	Through  uint64 `json:"through"`
	Position int    `json:"position"`
}

// Branches are those of one edge, oldest first. A value that one reader took before a deploy has the same
// positions for all the others, or its paths would change places.
type Branches []Branch

// At returns the position for a value, and how many from that on share it.
func (bs Branches) At(seq uint64) (position int, count uint64) {
	for bs[0].Through < seq {
		bs = bs[1:]
	}
	return bs[0].Position, bs[0].Through - seq + 1
}

// BranchesOf returns those of an edge, for all the values that it has yet to pass.
func (b *Metadata) BranchesOf(edge int) Branches {
	return append(slices.Clip(b.FormerBranches[edge]), Branch{math.MaxUint64, b.Graph.branch(edge)})
}

func (g *Graph) branch(edge int) int {
	branch, _ := slices.BinarySearch(g.readersOf(g.Edges[edge].Stream), int32(edge))
	return branch
}

// carryBranches returns the FormerBranches as of a deploy.
func (b *Metadata) carryBranches(k *carry) map[int]Branches {
	taken := make([]uint64, len(b.Flows))
	for edge, cursor := range b.Cursors {
		stream := b.Graph.Edges[edge].Stream
		taken[stream] = max(taken[stream], cursor)
	}
	var former map[int]Branches
	for edge, old := range k.edges {
		if old == None {
			continue
		}
		var kept Branches
		for seq, end := b.Cursors[old]+1, taken[b.Graph.Edges[old].Stream]; seq <= end; {
			position, count := b.BranchesOf(old).At(seq)
			seq += min(count, end+1-seq)
			kept = append(kept, Branch{seq - 1, position})
		}
		for len(kept) > 0 && kept[len(kept)-1].Position == k.graph.branch(edge) {
			kept = kept[:len(kept)-1]
		}
		if len(kept) > 0 {
			if former == nil {
				former = map[int]Branches{}
			}
			former[edge] = kept
		}
	}
	return former
}
