package graph

// StreamName is a component's outbox, or else one of its ports.
type StreamName struct {
	Component, Port string
	Outbox          bool
}

// In returns the stream, or None.
func (n StreamName) In(g *Graph) int {
	if n.Outbox {
		return g.Outbox(n.Component)
	}
	return g.Port(n.Component, n.Port)
}

// Reads reports whether there is a component of this name, and it reads the stream.
func (g *Graph) Reads(component string, stream int) bool {
	c, found := g.Index(component)
	if !found {
		return false
	}
	for edge := range g.Nodes[c].Edges {
		if g.Edges[edge].Stream == stream {
			return true
		}
	}
	return false
}
