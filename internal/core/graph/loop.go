package graph

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Loop is a set of components whose values can all reach each other.
type Loop struct {
	// Delays are those that keep values until a timer fires. Every way round passes through one.
	Delays []int
	// Within is set for each component of the loop.
	Within map[int]bool
	// Reach holds the loop and all that it feeds. Entries are the edges that lead into the loop,
	// and Inner those within it.
	Reach, Entries, Inner []int
}

// Loops returns the program's feedback loops.
func (g *Graph) Loops() (loops []Loop) {
	found := make([]bool, len(g.Nodes))
	for c := range g.Nodes {
		if !found[c] && g.readsAhead(c) {
			loops = append(loops, g.loopThrough(c, found))
		}
	}
	return loops
}

// readsAhead reports whether a component closes a loop. All others follow those that they read.
func (g *Graph) readsAhead(c int) bool {
	return slices.ContainsFunc(g.Components[c].From, func(link shape.Link) bool { return link.Component >= c })
}

// loopThrough returns the loop that a component is in, and marks its members as found.
func (g *Graph) loopThrough(first int, found []bool) (loop Loop) {
	fed, within := map[int]bool{first: true}, map[int]bool{}
	loop.Reach, loop.Within = []int{first}, within
	for i := 0; i < len(loop.Reach); i++ {
		node := g.Nodes[loop.Reach[i]]
		for _, stream := range g.Streams[node.Out : node.Out+node.Outs] {
			for _, edge := range stream.Readers {
				if reader := g.Edges[edge].Reader; !fed[reader] {
					fed[reader], loop.Reach = true, append(loop.Reach, reader)
				}
			}
		}
	}
	g.Upstream(first, func(c int) bool {
		unseen := fed[c] && !within[c]
		within[c] = fed[c]
		return unseen
	})
	for _, c := range loop.Reach {
		if !within[c] {
			continue
		}
		if found[c] = true; g.readsAhead(c) || g.Components[c].Delays {
			loop.Delays = append(loop.Delays, c)
		}
		for edge := g.Nodes[c].In; edge < g.Nodes[c].In+g.Nodes[c].Ins; edge++ {
			if within[g.Streams[g.Edges[edge].Stream].Owner] {
				loop.Inner = append(loop.Inner, edge)
			} else {
				loop.Entries = append(loop.Entries, edge)
			}
		}
	}
	return loop
}

// ClosesLoop reports whether an edge leads back to the delay of a loop. The others make no loop.
func (g *Graph) ClosesLoop(edge int) bool {
	from := &g.ports[g.Edges[edge].Stream]
	return !from.inbox && int(from.owner) >= g.Edges[edge].Reader
}
