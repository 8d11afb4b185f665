package judge

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// TroubleVersion changes whenever Troubles may have. It is not saved.
func (b *Metadata) TroubleVersion() uint64 {
	errors := b.Flows[graph.ErrorStream]
	return b.troubleEdits + b.View.Height + errors.Head + errors.Acked
}

// keepReports follows the record of that name. The failures that were dropped before it stay dropped.
func (b *Metadata) keepReports() {
	if errors, gone := &b.Flows[graph.ErrorStream], b.Gone(graph.ErrorStream); gone > errors.Acked {
		errors.Dropped = gone
	}
	b.KeepsReports = true
}

// dismiss returns what it cleared, so that nothing which came after the owner's last look goes unseen.
func (b *Metadata) dismiss(dismiss *record.Dismiss) (cleared record.Troubles) {
	meant := func(component string) bool { return cmp.Or(dismiss.Component, component) == component }
	for i := range b.Losses {
		if loss := &b.Losses[i]; meant(loss.Component) && !loss.Dismissed {
			if loss.Dismissed, loss.Held = true, false; loss.Certain() {
				cleared = cleared.Add(loss.Trouble())
			}
		}
	}
	b.SummedLosses = slices.DeleteFunc(b.SummedLosses, func(t record.Trouble) bool {
		if meant(t.Component) && t.Kind == record.Lost {
			cleared = cleared.Add(t)
		}
		return meant(t.Component)
	})
	b.Failing = slices.DeleteFunc(b.Failing, func(t record.Trouble) bool {
		if meant(t.Component) {
			cleared = append(cleared, t)
		}
		return meant(t.Component)
	})
	if dismiss.Component == "" {
		if dropped := b.DroppedFailures(); dropped > 0 {
			cleared = append(cleared, record.Trouble{Kind: record.Dropped, Count: dropped})
		}
		b.DismissedErrors = b.Flows[graph.ErrorStream].Head
	}
	return cleared
}
