package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// An output only passes values on. So a plan can take the step for all that waits for one, by number, and no
// value travels to its host or enters the log again. See journal/backlogs.md.

// RelayedQueue returns the stream whose values a component puts in its outbox as they are, or graph.None.
func (b *Metadata) RelayedQueue(c int) int {
	g := b.Graph
	if c < 0 || c >= len(g.Nodes) || g.Nodes[c].Ins != 1 || !relays(&g.Components[c]) || b.HasGaps(g.Nodes[c].In) {
		return graph.None
	}
	queue := g.Edges[g.Nodes[c].In].Stream
	if g.Streams[queue].Type != g.Streams[g.Nodes[c].Outbox].Type {
		return graph.None
	}
	return queue
}

func relays(c *shape.Component) bool {
	return c.Edge == shape.Output && (c.Kind == "output" || c.Kind == "display")
}

func (b *Metadata) checkForward(c *record.Command) *record.Rejection {
	unfit := func(output int) bool {
		return c.Plan == nil || c.Plan.Continues != 0 || b.RelayedQueue(output) == graph.None || output >= len(c.Plan.Placement) || c.Plan.Placement[output] == 0
	}
	if slices.ContainsFunc(c.Forward, unfit) {
		return record.Reject(record.Invalid, "a backlog is forwarded only to an output that the same record gives a new runner")
	}
	return nil
}

// forward follows the adoption of a plan.
func (b *Metadata) forward(outputs []int) {
	for _, c := range outputs {
		node, queue := b.Graph.Nodes[c], b.RelayedQueue(c)
		after, head := b.Cursors[node.In], b.Flows[queue].Head
		if after < head {
			b.shelf.Forward(queue, after, node.Outbox, b.nextChunk(node.Outbox, int(head-after), nil))
			b.Cursors[node.In] = head
		}
	}
	// It counts as a step, so that no step is accepted from a runner that started before it.
	b.Steps++
	b.beginVersions(&b.View.Plan)
}
