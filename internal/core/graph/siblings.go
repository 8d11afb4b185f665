package graph

// Siblings marks the outputs whose values the Body's broker orders as a meeting would, so that their origins must be as exact.
// A program of version 5 does not say which are Kin. There it marks those that have the same one source, and no join on the way from it.
func (g *Graph) Siblings() []bool {
	siblings := make([]bool, len(g.Nodes))
	for c := range siblings {
		siblings[c] = g.Kin.Has(c)
	}
	if !g.UsesBroker || g.Language != 5 {
		return siblings
	}
	source, eldest := make([]int, len(g.Nodes)), map[int]int{}
	for c := range g.Nodes {
		switch from := g.Components[c].From; {
		case len(from) == 0:
			source[c] = c
		case len(from) == 1 && from[0].Component < c:
			source[c] = source[from[0].Component]
		default:
			source[c] = None
		}
		if source[c] == None || g.Components[c].Broker == nil || g.Nodes[c].Outbox == None {
			continue
		}
		if other, has := eldest[source[c]]; has {
			siblings[other], siblings[c] = true, true
		} else {
			eldest[source[c]] = c
		}
	}
	return siblings
}
