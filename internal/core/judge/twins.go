package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
)

// A deploy that adds or removes a gate moves a join's other readers to its twin, or back. If the two have emitted the
// same values, the stream goes with the readers that have yet to take them. See journal/bugs/twins-lose-values.md.

// twinPort is one port of a join that has a twin in either program. Each pair has the join's stream and then its twin's, or None.
type twinPort struct{ before, after [2]int }

func (k *Carry) twinPorts(from *graph.Graph) (ports []twinPort) {
	pair := func(g *graph.Graph, stream int) [2]int {
		if c := g.Owner(stream); g.HasTwin(c) {
			return [2]int{stream, stream - g.Nodes[c].Out + g.Nodes[c+1].Out}
		}
		return [2]int{stream, graph.None}
	}
	for c, old := range k.Components {
		if old == graph.None || !from.HasTwin(old) && !k.Graph.HasTwin(c) {
			continue
		}
		for p := range k.Graph.Components[c].Ports {
			if stream := k.Graph.Nodes[c].Out + p; k.Streams[stream] != graph.None {
				ports = append(ports, twinPort{pair(from, k.Streams[stream]), pair(k.Graph, stream)})
			}
		}
	}
	return ports
}

// cross gives the join its twin's stream, and the twin the join's.
func (p twinPort) cross(streams []int) {
	for side, stream := range p.after {
		if stream != graph.None {
			streams[stream] = p.before[1-side]
		}
	}
}

// crossTwins crosses the ports at which that keeps more waiting values. The edges must have been matched, and are again.
func (k *Carry) crossTwins(b *Metadata) {
	ports := k.twinPorts(b.Graph)
	if len(ports) == 0 {
		return
	}
	for _, port := range ports {
		if port.before[1] == graph.None { // What a join is owed names values by their numbers, which must hold for its new twin too.
			k.Numbering[port.after[1]] = port.before[0]
		}
	}
	apart := b.apartFromTwins()
	ports = slices.DeleteFunc(ports, func(port twinPort) bool { return apart[b.Graph.Owner(port.before[0])] })
	crossed := *k
	crossed.Streams = slices.Clone(k.Streams)
	for _, port := range ports {
		port.cross(crossed.Streams)
	}
	crossed.matchAllEdges(b.Graph)
	with, without := crossed.waitingKept(b), k.waitingKept(b)
	for _, port := range ports {
		if join, twin := port.before[0], port.before[1]; with[join]+with[twin] > without[join]+without[twin] {
			port.cross(k.Streams)
		}
	}
	k.matchAllEdges(b.Graph)
}

// apartFromTwins marks the joins that may have taken other values than their twins.
func (b *Metadata) apartFromTwins() []bool {
	g := b.Graph
	apart := make([]bool, len(g.Nodes))
	for c := range apart {
		if !g.HasTwin(c) {
			continue
		}
		for input, link := range g.Components[c].From {
			if own, twins := g.Nodes[c].In+input, g.Nodes[c+1].In+input; g.Edges[own].Stream == g.Edges[twins].Stream {
				apart[c] = apart[c] || b.Cursors[own] != b.Cursors[twins]
			} else {
				apart[c] = apart[c] || apart[link.Component] || b.HasWaiting(own) || b.HasWaiting(twins)
			}
		}
	}
	return apart
}

// NeededEdges is Edges, but of a join and its new twin only one has any: the join, unless no kept component still hears it.
func (k *Carry) NeededEdges() []int {
	components, needed := k.Graph.Components, slices.Clone(k.Edges)
	heard := make([]bool, len(components))
	for edge := range k.Edges {
		if k.Graph.ClosesLoop(edge) {
			heard[k.Graph.Owner(k.Graph.Edges[edge].Stream)] = true
		}
	}
	for c, old := range slices.Backward(k.Components) {
		if !k.Graph.HasTwin(c) || !handover.IsNewTwin(components, k.Components, c+1) {
			heard[c] = heard[c] || old != graph.None
		} else {
			spare := c
			if heard[c] {
				spare++
			}
			for edge := range k.Graph.Nodes[spare].Edges {
				needed[edge] = graph.None
			}
		}
		for _, link := range components[c].From {
			heard[link.Component] = heard[link.Component] || heard[c]
		}
	}
	return needed
}

// waitingKept counts, by old stream, the values that wait on the edges which stay.
func (k *Carry) waitingKept(b *Metadata) map[int]uint64 {
	counts := map[int]uint64{}
	for _, old := range k.NeededEdges() {
		if old != graph.None {
			stream := b.Graph.Edges[old].Stream
			counts[stream] += b.Flows[stream].Head - b.Cursors[old]
		}
	}
	return counts
}

// KeepsWriter reports whether an edge stays, and its stream is still written by the same component.
func (k *Carry) KeepsWriter(from *graph.Graph, edge int) bool {
	old := k.Edges[edge]
	return old != graph.None && from.Owner(from.Edges[old].Stream) == k.Components[k.Graph.Owner(k.Graph.Edges[edge].Stream)]
}
