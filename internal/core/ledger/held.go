package ledger

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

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
	all, unprimed, room := map[string]Pending{}, l.Unprimed(), int64(pendingTimers)
	for c := range l.Graph.Components {
		component, p := &l.Graph.Components[c], l.pendingAsSaid(c)
		if count := l.Accounts[c].Timers; count <= room {
			p, room = l.pending(c), room-count
		}
		p.Undated = p.Due != 0 && (l.View.LastRecovery().Undated || l.View.Clock.Unset)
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
	if p.Due = max(due, 1); l.Accounts[c].ClockEpoch > l.View.LastRecovery().Since {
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
		if epoch > l.View.LastRecovery().Since {
			p.Fresh++
		}
	}
	return p
}
