package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// noteLegacy follows the record that raises a Body of an earlier format to version 4.
func (b *Metadata) noteLegacy(legacy *record.Legacy) {
	for c, node := range b.Graph.Nodes {
		if name, found := legacy.Sources[b.Accounts[c].ID]; found {
			b.Accounts[c].Formerly = &name
		}
		if b.Graph.Components[c].NeedsCauses() && b.Flows[node.Outbox].DutyOrZero().Origin != "" { // It is from before format 3.
			b.markUncaused(node.Outbox)
			b.markUncausedAnswers(node.Outbox, node.Inbox)
		}
	}
	for _, report := range legacy.Reports {
		b.AppendFailures(report.Append(nil))
	}
}

// markUncaused notes that any action so far may be from format 2.
func (b *Metadata) markUncaused(outbox int) {
	b.Flows[outbox].amend(func(d *record.Duty) { d.Uncaused = b.Flows[outbox].Head })
}

// markUncausedAnswers notes the same of the answers, if the effect has an inbox.
func (b *Metadata) markUncausedAnswers(outbox, inbox int) {
	if inbox != graph.None {
		b.Flows[outbox].amend(func(d *record.Duty) { d.UncausedAnswers = b.Flows[inbox].Head })
	}
}

// HoldsUncaused reports whether a component has actions, answers or doubts that may be from format 2.
func (b *Metadata) HoldsUncaused(c int) bool {
	node := b.Graph.Nodes[c]
	if node.Outbox == graph.None {
		return false
	}
	duty := b.Flows[node.Outbox].Duty
	if duty == nil || duty.Uncaused == 0 {
		return false
	}
	return b.Gone(node.Outbox) < duty.Uncaused || node.Inbox != graph.None && b.Gone(node.Inbox) < duty.UncausedAnswers ||
		slices.ContainsFunc(b.Doubts, func(d record.Doubt) bool { return d.Component == b.Graph.Components[c].Name && d.Seq <= duty.Uncaused })
}
