package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// An outbox lets values go for their age, and the error stream for their bulk, only by a record.
// A replica that decided it alone would free what the others still name.

// expire passes over a flow that a deploy has discarded since the leader looked.
func (b *Metadata) expire(expiries []record.Expiry) {
	for _, e := range expiries {
		switch stream := slices.IndexFunc(b.Flows, func(f StreamProgress) bool { return f.ID == e.Flow }); {
		case stream < 0 || !b.Expires(stream):
		case e.Queue != 0:
			b.expireQueue(stream, e)
		default:
			flow := &b.Flows[stream]
			flow.Dropped = max(flow.Dropped, min(e.Through, flow.Head))
			b.troubleEdits++
		}
	}
}

// expireQueue takes the step that the output would have, for values that its keep would have dropped at once.
// They get their numbers, so a reader is told that it missed them. What the outbox holds is older still.
func (b *Metadata) expireQueue(outbox int, e record.Expiry) {
	c, flow := b.Graph.Streams[outbox].Owner, &b.Flows[outbox]
	if outbox == graph.ErrorStream || !b.Unplaced(c) {
		return
	}
	for edge := range b.Graph.Nodes[c].Edges {
		if queue := b.Flows[b.Graph.Edges[edge].Stream]; queue.ID == e.Queue && min(e.Through, queue.Head) > b.Cursors[edge] && b.knowsGaps(edge, e) {
			count := min(e.Through, queue.Head) - b.Cursors[edge]
			if b.Cursors[edge] += count; e.Gaps != nil {
				count -= e.Gaps.Taken
			}
			flow.Head += count
			flow.Dropped = flow.Head
			if b.Steps++; e.Presents {
				b.Accounts[c].Version += 1 + e.MoreCalls
			}
		}
	}
}

// knowsGaps reports whether an expiry has counted the skimmed values of an edge, if it has any, from where that stands now.
func (b *Metadata) knowsGaps(edge int, e record.Expiry) bool {
	if e.Gaps == nil {
		return !b.HasGaps(edge)
	}
	return e.Gaps.After == b.Cursors[edge] && e.Through <= b.Skimmed[edge] && e.Gaps.Taken <= e.Through-e.Gaps.After
}

// Unplaced reports whether the plan is for the deployed program, and has no host for one of its components.
func (b *Metadata) Unplaced(c int) bool {
	_, placed := b.View.Plan.HostOf(c)
	return !placed && b.View.Plan.Program == b.View.Program
}

func (b *Metadata) Expires(stream int) bool { return b.Graph.IsOutbox(stream) && !b.isEffect(stream) }
