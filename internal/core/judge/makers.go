package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// An outbox notes which blocks made the actions that it holds, so that a deploy can tell what becomes of them without reading any.

// makersSince is the first language whose deploys do that.
const makersSince = 7

// HeldMakers lists the makers of an effect's actions that wait or are in doubt, if the deployed block is this one.
func (b *Metadata) HeldMakers(c int, deployed shape.Maker) []record.Made {
	flow, name := &b.Flows[b.Graph.Nodes[c].Outbox], b.Graph.Components[c].Name
	duty, gone := flow.DutyOrZero(), b.Gone(b.Graph.Nodes[c].Outbox)
	all := append(slices.Clone(duty.Makers), record.Made{By: deployed, After: duty.Remade, Through: flow.Head})
	if b.Graph.Language < makersSince {
		all[len(all)-1].Unnoted = b.Deployed.Epoch
	}
	return slices.DeleteFunc(all, func(m record.Made) bool {
		return max(gone, m.After) >= m.Through && !slices.ContainsFunc(b.Doubts, func(d record.Doubt) bool { return d.Component == name && m.Covers(d.Seq) })
	})
}

// noteMakers closes the stretch of each effect whose fingerprints a deploy changes.
func (b *Metadata) noteMakers(k *Carry, flows []StreamProgress) {
	for c, node := range k.Graph.Nodes {
		remaking := k.Edit.Of(k.Graph.Components[c].Name).Remaking
		if remaking == nil || node.Outbox == graph.None || k.Streams[node.Outbox] == graph.None {
			continue
		}
		flow, held := &flows[node.Outbox], b.HeldMakers(k.Components[c], remaking.Was)
		flow.amend(func(d *record.Duty) { d.Makers, d.Remade = held, flow.Head })
	}
}

// noteRetry stretches the maker of an action in doubt over its copy, which is now the outbox's last.
func (b *Metadata) noteRetry(outbox int, seq uint64) {
	flow := &b.Flows[outbox]
	makers := slices.Clone(flow.DutyOrZero().Makers)
	for i := range makers {
		if makers[i].Covers(seq) {
			makers[i].Through = flow.Head
			flow.amend(func(d *record.Duty) { d.Makers = makers })
		}
	}
}
