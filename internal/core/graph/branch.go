package graph

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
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

// BranchOf returns an edge's position among the readers of its stream, as the program's text has them. So twins change no order.
func (g *Graph) BranchOf(edge int) int {
	if g.branches != nil {
		return g.branches[edge]
	}
	branch, _ := slices.BinarySearch(g.ReadersOf(g.Edges[edge].Stream), int32(edge))
	return branch
}

// HasTwin reports whether the next component repeats this one.
func (g *Graph) HasTwin(c int) bool { return c+1 < len(g.Components) && g.Components[c+1].Twin }

// numberBranches does so only for a program with twins.
func (g *Graph) numberBranches() error {
	if !slices.ContainsFunc(g.Components, func(c shape.Component) bool { return c.Twin }) {
		return nil
	}
	g.branches = make([]int, len(g.Edges))
	readers := map[shape.Link]int{}
	for c, component := range g.Components {
		if component.Twin && (c == 0 || g.Components[c-1].Twin || len(g.Components[c-1].From) != len(component.From) || !slices.Equal(g.Components[c-1].Ports, component.Ports)) {
			return fmt.Errorf("%q is not like the component that it repeats", component.Name)
		}
		for input, link := range component.From {
			if edge, written := g.Nodes[c].In+input, link.Written(g.Components); component.Twin {
				g.branches[edge] = g.branches[g.Nodes[c-1].In+input]
			} else {
				g.branches[edge] = readers[written]
				readers[written]++
			}
		}
	}
	return nil
}
