package preview

import (
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// flow tells what a value can lead to: along connections, and through the Body's broker from the program's outputs to its own inputs.
type flow struct {
	graph      *graph.Graph
	publishers []int
}

func flowOf(g *graph.Graph) flow {
	f := flow{graph: g}
	for c := range g.Components {
		if use := g.Components[c].Broker; use != nil && len(use.Topics) > 0 {
			f.publishers = append(f.publishers, c)
		}
	}
	return f
}

// spread marks all that a marked component may set off.
func (f flow) spread(marked []bool) {
	for more := true; more; {
		f.graph.SpreadBy(marked, func(edge int) bool { return leadsOn(f.graph, edge) })
		more = false
		for c := range marked {
			if !marked[c] && f.isFed(c, marked) {
				marked[c], more = true, true
			}
		}
	}
}

// isFed reports whether a component reads at the broker what a marked one may publish there.
func (f flow) isFed(c int, marked []bool) bool {
	return len(f.feeders(filtersOf(&f.graph.Components[c]), marked)) > 0
}

// feeders lists the marked components that may publish to any of some filters.
func (f flow) feeders(filters []string, marked []bool) (found []int) {
	for _, filter := range filters {
		for _, c := range f.publishers {
			if marked[c] && slices.ContainsFunc(f.graph.Components[c].Broker.Topics, func(t shape.Topic) bool { return mqtttopic.Overlap(filter, asFilter(t)) }) {
				found = append(found, c)
			}
		}
	}
	return found
}

func filtersOf(c *shape.Component) []string {
	if c.Broker == nil {
		return nil
	}
	return c.Broker.Filters
}

func asFilter(topic shape.Topic) string {
	if topic.Varies {
		return topic.Start[:strings.LastIndex(topic.Start, "/")+1] + "#"
	}
	return topic.Start
}

// leadsOn reports whether a value on an edge can have its reader emit. A variable's can if it may move the timers of a block.
func leadsOn(g *graph.Graph, edge int) bool {
	c := g.Edges[edge].Reader
	return !onlyFills(g, edge) || len(g.Components[c].Variables()) > 0 &&
		slices.ContainsFunc(g.Streams[g.Nodes[c].Out].Readers, func(next int) bool { return !g.Components[g.Edges[next].Reader].Plain })
}

// onlyFills reports whether an edge leads to a slot for which its reader emits nothing. That ends on the same value however late it is filled.
func onlyFills(g *graph.Graph, edge int) bool {
	c := g.Edges[edge].Reader
	return g.Components[c].Slot(edge-g.Nodes[c].In) != "" && !g.Components[c].Presents
}
