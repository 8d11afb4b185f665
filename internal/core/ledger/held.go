package ledger

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A recovered Body starts held: its program runs, but no source reads and no effect acts. So all
// that the old Body may have done since gathers in the outboxes, and the release puts it in doubt.

var errHeld = reject(Invalid, "the Body is held since its recovery; release it first")

// Recovery is what a release must know of how its Body began.
type Recovery struct {
	// Since is the last epoch of the last ancestor that acted.
	Since uint64 `json:"since"`
	// Undated is set if the calendar was before the ancestor's last record, so that nobody knows how long ago that was.
	Undated bool `json:"undated,omitempty"`
}

func (v *View) recovery() Recovery {
	if v.Recovery == nil {
		return Recovery{Since: v.Inherited}
	}
	return *v.Recovery
}

// recoveryAfter is that of a Body which is recovered from this one, whose last record has the time last.
func (v *View) recoveryAfter(last, now int64) *Recovery {
	r := Recovery{Since: v.Plan.Epoch}
	if v.Held || v.Recovery != nil {
		r = v.recovery()
	}
	r.Undated = r.Undated || now < last-int64(timing.ClockTolerance)
	return &r
}

// releasedDoubts bounds the values that a release copies. The effect's host puts the rest in doubt as their turn comes.
const releasedDoubts = 1000

// doubtInherited puts an outbox's next value in doubt.
func (b *Metadata) doubtInherited(outbox int) {
	flow, component := &b.Flows[outbox], &b.Graph.Components[b.Graph.Streams[outbox].Owner]
	b.Doubts = append(b.Doubts, Doubt{Component: component.Name, Seq: flow.Acked + 1, Host: "the old Body", Epoch: b.View.Plan.Epoch})
	b.shelf.keepDoubt(outbox, flow.Acked+1)
	flow.Acked++
	flow.Claimed = max(flow.Claimed, flow.Acked)
}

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
	if next.Recovery = nil; !next.Held {
		return
	}
	next.Held, next.Tenures = false, maps.Clone(next.Tenures)
	most := min(len(b.Doubts)+releasedDoubts, maxDoubts)
	for c := range b.Graph.Components {
		component := &b.Graph.Components[c]
		if component.Edge != shape.Effect {
			continue
		}
		flow := &b.Flows[b.Graph.Nodes[c].Outbox]
		flow.Doubtful = flow.Head
		for b.View.Mended() && flow.Acked < flow.Head && len(b.Doubts) < most {
			b.doubtInherited(b.Graph.Nodes[c].Outbox)
		}
		if tenure, placed := next.Tenures[component.Name]; placed {
			tenure.Doubtful = flow.Doubtful
			next.Tenures[component.Name] = tenure
		}
	}
}

// Pending describes what one component of a held Body has yet to do, apart from its queued values.
type Pending struct {
	// Due is when the first is due, in Unix nanoseconds, or 0.
	Due int64
	// Fresh counts those that were set since the recovery. The old Body may have set them sooner.
	Fresh int
	// Undated is set if it has timers, and the Body's time cannot tell whether the old Body reached them.
	Undated bool
	// Owed is set if it has yet to begin, or to act on a deploy's present values.
	Owed bool
}

// pendingTimers is how many timers Pending reads, since it does so in one turn.
const pendingTimers = 16 << 10

// Pending sums up the timers by component name.
func (l *Ledger) Pending() map[string]Pending {
	all, unprimed, room := map[string]Pending{}, l.unprimed(), int64(pendingTimers)
	for c := range l.Graph.Components {
		component, p := &l.Graph.Components[c], l.pendingAsSaid(c)
		if count := l.Accounts[c].Timers; count <= room {
			p, room = l.pending(c), room-count
		}
		p.Undated = p.Due != 0 && (l.View.recovery().Undated || l.View.Clock.Unset)
		p.Owed = component.Begins && !l.Accounts[c].Begun
		if part := unprimed[c]; part != nil {
			p.Owed = p.Owed || len(part.Debts) > 0 || slices.ContainsFunc(part.Primes, func(prime handover.Prime) bool { return prime.Acts })
		}
		all[component.Name] = p
	}
	return all
}

// pendingAsSaid goes by the component's last step. Until one says otherwise, its timers are due, and after any, some may be fresh.
func (l *Ledger) pendingAsSaid(c int) (p Pending) {
	due, _ := l.FirstDue(c)
	if p.Due = max(due, 1); l.Accounts[c].ClockEpoch > l.View.recovery().Since {
		p.Fresh = 1
	}
	return p
}

func (l *Ledger) pending(c int) (p Pending) {
	for _, timer := range l.Timers(c) {
		stored := wire.NewReader(timer.Value)
		due, epoch := stored.Int(), stored.Uint()
		// Only its host knows whether a timer moves with the clock, so take the later.
		if due = max(due, l.View.Clock.Corrected(due, epoch), 1); p.Due == 0 || due < p.Due {
			p.Due = due
		}
		if epoch > l.View.recovery().Since {
			p.Fresh++
		}
	}
	return p
}
