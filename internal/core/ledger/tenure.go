package ledger

import (
	"maps"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// followPlan gives next the tenures that its plan implies, ending those that do not carry on.
func (b *Metadata) followPlan(next *View) {
	next.Tenures = maps.Clone(next.Tenures)
	for c := range b.Graph.Components {
		component := &b.Graph.Components[c]
		if component.Edge != shape.Source && component.Edge != shape.Effect {
			continue
		}
		host, placed := next.Plan.HostOf(c)
		tenure, held := next.Tenures[component.Name]
		if held && placed && tenure.Host == host {
			continue
		}
		if held {
			b.endTenure(next, c)
		}
		if placed {
			b.beginTenure(next, c, host)
		}
	}
}

func (b *Metadata) beginTenure(next *View, c int, host Host) {
	component := &b.Graph.Components[c]
	tenure := Tenure{ID: b.newID(), Host: host}
	if component.Edge == shape.Source {
		b.Senders[tenure.ID] = &Sender{ID: tenure.ID, Input: component.Name, Source: true}
	} else {
		flow := &b.Flows[b.Graph.Nodes[c].Outbox]
		tenure.Wait, tenure.Lease, tenure.Doubtful = flow.Leased, flow.Lease, flow.Doubtful
		flow.Reader = tenure.ID
	}
	if next.Tenures == nil {
		next.Tenures = map[string]Tenure{}
	}
	next.Tenures[component.Name] = tenure
}

// endTenure settles what a source or effect leaves behind. next.Tenures must be its own copy.
func (b *Metadata) endTenure(next *View, c int) {
	component := &b.Graph.Components[c]
	tenure := next.Tenures[component.Name]
	delete(next.Tenures, component.Name)
	if component.Edge == shape.Source {
		b.addLoss(Loss{
			Component: component.Name, Host: b.View.NameOf(tenure.Host.Member), Tenure: tenure.ID,
			Epoch: next.Plan.Epoch, Time: b.Time, First: b.Senders[tenure.ID].Cursor + 1,
		})
		delete(b.Senders, tenure.ID)
		return
	}
	outbox := b.Graph.Nodes[c].Outbox
	flow := &b.Flows[outbox]
	flow.Reader = 0
	flow.Leased = flow.Leased || flow.Claimed > flow.Acked
	for ; !component.Repeatable && flow.Acked < flow.Claimed; flow.Acked++ {
		b.doubt(outbox, component.Name, flow.Acked+1)
	}
	flow.Claimed = flow.Acked
}
