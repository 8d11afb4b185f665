package graph

// Spread marks all that comes after a marked component.
func (g *Graph) Spread(marked []bool) { g.SpreadBy(marked, func(int) bool { return true }) }

// SpreadBy marks all that some edges lead to from a marked component, also round a loop.
func (g *Graph) SpreadBy(marked []bool, leads func(edge int) bool) {
	var next []int
	for c, is := range marked {
		if is {
			next = append(next, c)
		}
	}
	for ; len(next) > 0; next = next[1:] {
		node := g.Nodes[next[0]]
		for _, stream := range g.Streams[node.Out : node.Out+node.Outs] {
			for _, edge := range stream.Readers {
				if reader := g.Edges[edge].Reader; !marked[reader] && leads(edge) {
					marked[reader], next = true, append(next, reader)
				}
			}
		}
	}
}
