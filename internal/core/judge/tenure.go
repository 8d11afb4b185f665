package judge

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// followPlan gives next the tenures that its plan implies, ending those that do not carry on.
func (b *Metadata) followPlan(next *view.View) {
	next.Tenures = maps.Clone(next.Tenures)
	for c := range b.Graph.Components {
		component := &b.Graph.Components[c]
		if component.Edge != shape.Source && component.Edge != shape.Effect {
			continue
		}
		host, placed := next.Plan.HostOf(c)
		placed = placed && component.Broker == nil // The broker serves it within the log, so no host has a tenure.
		tenure, held := next.Tenures[component.Name]
		// A tenure that has waited for a closing one begins afresh if that is lost, to wait out its lease.
		if lost := b.loseClosing(next, c); held && placed && tenure.Host == host && !lost {
			continue
		}
		if held {
			b.relieve(next, c)
		}
		if placed {
			b.beginTenure(next, c, host)
		}
	}
}

func (b *Metadata) beginTenure(next *view.View, c int, host view.Host) {
	component := &b.Graph.Components[c]
	tenure := view.Tenure{ID: b.newID(), Host: host}
	if component.Edge == shape.Source {
		b.Senders[tenure.ID] = &KnownSender{Sender: record.Sender{ID: tenure.ID, Input: component.Name, Source: true}}
	} else {
		flow := &b.Flows[b.Graph.Nodes[c].Outbox]
		tenure.Wait, tenure.Lease, tenure.Doubtful = flow.Leased, flow.Lease, flow.Doubtful
		if flow.Reader = tenure.ID; b.View.HasFormat3Rules() {
			tenure.Origin = cmp.Or(flow.DutyOrZero().Origin, "#"+strconv.FormatUint(flow.ID, 10))
		}
	}
	if next.Tenures == nil {
		next.Tenures = map[string]view.Tenure{}
	}
	next.Tenures[component.Name] = tenure
}

// loseClosing ends an effect's closing tenure if the plan has lost its host, and reports whether it did.
func (b *Metadata) loseClosing(next *view.View, c int) bool {
	outbox := b.Graph.Nodes[c].Outbox
	if outbox == graph.None {
		return false
	}
	closing := b.Flows[outbox].closing()
	if closing.Tenure == 0 || lives(&next.Plan, closing.Host) {
		return false
	}
	b.loseClaims(outbox, closing)
	return true
}

// relieve ends a tenure, and leaves an effect's claims to its host if that lives.
func (b *Metadata) relieve(next *view.View, c int) {
	component := &b.Graph.Components[c]
	tenure := next.Tenures[component.Name]
	if component.Edge == shape.Effect && b.View.HasFormat3Rules() && lives(&next.Plan, tenure.Host) {
		if flow := &b.Flows[b.Graph.Nodes[c].Outbox]; flow.Claimed > flow.Acked && flow.closing().Tenure == 0 {
			flow.amend(func(d *record.Duty) {
				d.Closing = record.Closing{Tenure: tenure.ID, Host: tenure.Host, Repeatable: component.Repeatable}
			})
		}
	}
	b.EndTenure(next, c)
}

// EndTenure settles what a source or effect leaves behind. next.Tenures must be its own copy.
func (b *Metadata) EndTenure(next *view.View, c int) {
	component := &b.Graph.Components[c]
	tenure := next.Tenures[component.Name]
	delete(next.Tenures, component.Name)
	if component.Edge == shape.Source {
		b.AddLoss(record.Loss{
			Component: component.Name, Host: b.View.NameOf(tenure.Host.Member), Tenure: tenure.ID,
			Epoch: next.Plan.Epoch, Time: b.Time, First: b.Senders[tenure.ID].Cursor + 1,
		})
		delete(b.Senders, tenure.ID)
		return
	}
	outbox := b.Graph.Nodes[c].Outbox
	flow := &b.Flows[outbox]
	if flow.Reader = 0; flow.closing().Tenure == 0 {
		b.loseClaims(outbox, record.Closing{Tenure: tenure.ID, Host: tenure.Host, Repeatable: component.Repeatable})
	}
}

// relieveRetyped ends the tenures of devices that a deploy keeps, but gives values of another type. A tenure
// keeps the instance that it began with, and that renders each value by the type that it was built for.
func (b *Metadata) relieveRetyped(next *view.View, k *Carry) {
	for c, old := range k.Components {
		if old == graph.None {
			continue
		}
		after := &k.Graph.Components[c]
		retyped := after.Edge == shape.Effect && b.View.HasFormat3Rules() && !slices.Equal(b.Graph.TypesRead(old), k.Graph.TypesRead(c))
		if _, held := next.Tenures[b.Graph.Components[old].Name]; held && (retyped || k.Edit.Of(after.Name).Grown) {
			b.relieve(next, old)
		}
	}
}
