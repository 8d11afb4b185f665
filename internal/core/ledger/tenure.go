package ledger

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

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

func (b *Metadata) beginTenure(next *View, c int, host Host) {
	component := &b.Graph.Components[c]
	tenure := Tenure{ID: b.newID(), Host: host}
	if component.Edge == shape.Source {
		b.Senders[tenure.ID] = &Sender{ID: tenure.ID, Input: component.Name, Source: true}
	} else {
		flow := &b.Flows[b.Graph.Nodes[c].Outbox]
		tenure.Wait, tenure.Lease, tenure.Doubtful = flow.Leased, flow.Lease, flow.Doubtful
		if flow.Reader = tenure.ID; b.View.Mended() {
			tenure.Origin = cmp.Or(flow.duty().Origin, "#"+strconv.FormatUint(flow.ID, 10))
		}
	}
	if next.Tenures == nil {
		next.Tenures = map[string]Tenure{}
	}
	next.Tenures[component.Name] = tenure
}

// loseClosing ends an effect's closing tenure if the plan has lost its host, and reports whether it did.
func (b *Metadata) loseClosing(next *View, c int) bool {
	outbox := b.Graph.Nodes[c].Outbox
	if outbox == None {
		return false
	}
	closing := b.Flows[outbox].closing()
	if closing.Tenure == 0 || next.Plan.lives(closing.Host) {
		return false
	}
	b.loseClaims(outbox, closing)
	return true
}

// relieve ends a tenure, and leaves an effect's claims to its host if that lives.
func (b *Metadata) relieve(next *View, c int) {
	component := &b.Graph.Components[c]
	tenure := next.Tenures[component.Name]
	if component.Edge == shape.Effect && b.View.Mended() && next.Plan.lives(tenure.Host) {
		if flow := &b.Flows[b.Graph.Nodes[c].Outbox]; flow.Claimed > flow.Acked && flow.closing().Tenure == 0 {
			flow.amend(func(d *Duty) { d.Closing = Closing{tenure.ID, tenure.Host, component.Repeatable} })
		}
	}
	b.endTenure(next, c)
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
	if flow.Reader = 0; flow.closing().Tenure == 0 {
		b.loseClaims(outbox, Closing{tenure.ID, tenure.Host, component.Repeatable})
	}
}

// relieveRetyped ends the tenures of effects that a deploy keeps, but gives values of another type. A tenure
// keeps the instance that it began with, and that renders each value by the type that it was built for.
func (b *Metadata) relieveRetyped(next *View, k *carry) {
	for c, old := range k.components {
		if old == None || k.graph.Components[c].Edge != shape.Effect || !b.View.Mended() {
			continue
		}
		if _, held := next.Tenures[b.Graph.Components[old].Name]; held && !slices.Equal(b.Graph.typesRead(old), k.graph.typesRead(c)) {
			b.relieve(next, old)
		}
	}
}

func (g *Graph) typesRead(c int) (types []string) {
	for _, link := range g.Components[c].From {
		types = append(types, g.Components[link.Component].Ports[link.Port].Type)
	}
	return types
}
