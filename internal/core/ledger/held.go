package ledger

import (
	"maps"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A recovered Body starts held: its program runs, but no source reads and no effect acts. So all
// that the old Body may have done since gathers in the outboxes, and the release puts it in doubt.

var errHeld = reject(Invalid, "the Body is held since its recovery; release it first")

// touchesWorld reports whether the program has a source or an effect.
func (g *Graph) touchesWorld() bool {
	for c := range g.Components {
		if edge := g.Components[c].Edge; edge == shape.Source || edge == shape.Effect {
			return true
		}
	}
	return false
}

func (b *Metadata) release(next *View) {
	if !next.Held {
		return
	}
	next.Held, next.Tenures = false, maps.Clone(next.Tenures)
	for c := range b.Graph.Components {
		component := &b.Graph.Components[c]
		if component.Edge != shape.Effect {
			continue
		}
		flow := &b.Flows[b.Graph.Nodes[c].Outbox]
		flow.Doubtful = flow.Head
		if tenure, placed := next.Tenures[component.Name]; placed {
			tenure.Doubtful = flow.Doubtful
			next.Tenures[component.Name] = tenure
		}
	}
}

// Pending describes the timers of one component of a held Body.
type Pending struct {
	// Due is when the first is due, in Unix nanoseconds, or 0.
	Due int64
	// Fresh counts those that were set since the recovery. The old Body may have set them sooner.
	Fresh int
}

// Pending reads every timer, and sums them up by component name.
func (l *Ledger) Pending() map[string]Pending {
	all := map[string]Pending{}
	for c := range l.Graph.Components {
		all[l.Graph.Components[c].Name] = l.pending(c)
	}
	return all
}

func (l *Ledger) pending(c int) (p Pending) {
	for _, timer := range l.Timers(c) {
		stored := wire.NewReader(timer.Value)
		due, epoch := stored.Int(), stored.Uint()
		// Only its host knows whether a timer moves with the clock, so take the later.
		if due = max(due, l.View.Clock.Corrected(due, epoch), 1); p.Due == 0 || due < p.Due {
			p.Due = due
		}
		if epoch > l.View.Inherited {
			p.Fresh++
		}
	}
	return p
}
