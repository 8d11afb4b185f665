package judge

import (
	"maps"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A recovered Body starts held: its program runs, but no source reads and no effect acts. So all
// that the old Body may have done since gathers in the outboxes, and the release puts it in doubt.

var errHeld = record.Reject(record.Invalid, "the Body is held since its recovery; release it first")

// releasedDoubts bounds the values that a release copies. The effect's host puts the rest in doubt as their turn comes.
const releasedDoubts = 1000

// DoubtInherited puts an outbox's next value in doubt.
func (b *Metadata) DoubtInherited(outbox int) {
	flow, component := &b.Flows[outbox], &b.Graph.Components[b.Graph.Streams[outbox].Owner]
	b.Doubts = append(b.Doubts, record.Doubt{Component: component.Name, Seq: flow.Acked + 1, Host: "the old Body", Epoch: b.View.Plan.Epoch})
	b.shelf.KeepDoubt(outbox, flow.Acked+1)
	flow.Acked++
	flow.Claimed = max(flow.Claimed, flow.Acked)
}

func (b *Metadata) release(next *view.View) {
	if next.Recovery = nil; !next.Held {
		return
	}
	next.Held, next.Tenures = false, maps.Clone(next.Tenures)
	most := min(len(b.Doubts)+releasedDoubts, MaxDoubts)
	for c := range b.Graph.Components {
		component := &b.Graph.Components[c]
		if component.Edge != shape.Effect {
			continue
		}
		flow := &b.Flows[b.Graph.Nodes[c].Outbox]
		flow.Doubtful = flow.Head
		for b.View.HasFormat3Rules() && flow.Acked < flow.Head && len(b.Doubts) < most {
			b.DoubtInherited(b.Graph.Nodes[c].Outbox)
		}
		if tenure, placed := next.Tenures[component.Name]; placed {
			tenure.Doubtful = flow.Doubtful
			next.Tenures[component.Name] = tenure
		}
	}
}
