package graph

import (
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

func (g *Graph) BranchOf(edge int) int {
	branch, _ := slices.BinarySearch(g.ReadersOf(g.Edges[edge].Stream), int32(edge))
	return branch
}
