package sim

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// mayWait reports whether the promises let a rebooted machine wait for holders that are not in a
// clique: with it they are a majority, and the newest plan known there does not have them away. A lone holder may wait for its standbys.
func (m *machine) mayWait(clique []*machine) bool {
	if !m.rebooted || !m.process.member.Status().Rebooted {
		return false
	}
	view := m.process.member.View()
	for _, other := range clique {
		if known := other.process.member.View(); known.Height > view.Height {
			view = known
		}
	}
	absent := func(replicaID uint64) bool {
		member := view.MemberByReplica(replicaID)
		return member != nil && !slices.ContainsFunc(clique, func(other *machine) bool { return other.key == member.Key })
	}
	if m.partedFrom != nil && !slices.ContainsFunc(slices.Concat(view.Holders.Voters, view.Holders.Outgoing, view.Holders.Learners), func(replicaID uint64) bool {
		return absent(replicaID) && slices.Contains(m.partedFrom, view.MemberByReplica(replicaID).ID)
	}) {
		return false // Its keeper is here.
	}
	if holders := view.Holders; len(holders.Voters) == 1 && len(holders.Outgoing) == 0 && !view.Settings.LaxRollCall && !view.Settings.TrustReboots {
		lone := view.MemberByReplica(holders.Voters[0])
		return lone != nil && lone.Key == m.key && slices.ContainsFunc(filter(holders.Learners, absent), func(replicaID uint64) bool {
			standby := view.MemberByReplica(replicaID)
			return view.Settings.Holders != "one" || !standby.Sleeper && !standby.Remote
		})
	}
	for _, half := range [][]uint64{view.Holders.Voters, view.Holders.Outgoing} {
		working := filter(half, func(replicaID uint64) bool { return !slices.Contains(view.Plan.Away, replicaID) })
		if !view.Settings.LaxRollCall || 2*len(working) <= len(half) {
			working = half
		}
		var self, missing int
		for _, replicaID := range working {
			switch member := view.MemberByReplica(replicaID); {
			case member == nil:
			case member.Key == m.key:
				self = 1
			case absent(replicaID):
				missing++
			}
		}
		if missing > 0 && 2*(self+missing) > len(half) && !view.Settings.TrustReboots {
			return true
		}
	}
	return false
}

// followReboots reviews the promises when such a wait begins or ends, which takes no new fault.
func (w *world) followReboots() {
	was := w.rebooting
	w.rebooting = slices.ContainsFunc(w.machines, func(m *machine) bool { return m.rebooted && !m.gone })
	if (was || w.rebooting) && !w.draining && len(w.senders) > 0 && (len(w.reliable()) > 0) != (w.recovery != nil) {
		w.review()
	}
}

func (w *world) choose(settings view.Settings) {
	w.command(record.Command{Settings: &settings}, func(record.Result) {})
	w.await("the settings", settleLimit, func() bool { return w.newest.Settings == settings })
	w.settle()
}
