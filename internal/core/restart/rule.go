package restart

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// answers has, for each member that has saved this boot's mark, where its log then ended.
type answers map[view.MemberID]replica.Position

// awaited returns the holders that could have saved something with an earlier boot of a replica, unknown to
// all that have answered. Each half of a joint state counts alone, since the other may have been left since.
func awaited(v *view.View, own uint64, answered func(view.MemberID) bool) (names []string) {
	if v.Settings.TrustReboots {
		return nil
	}
	for _, half := range [][]uint64{v.Holders.Voters, v.Holders.Outgoing} {
		holders := view.Holders{Voters: half}
		atWork := func(replicaID uint64) bool { return !slices.Contains(v.Plan.Away, replicaID) }
		// The record means nothing if those that it leaves could not have saved it.
		everyone := !v.Settings.LaxRollCall || !holders.Majority(atWork)
		var missing []string
		if holders.Majority(func(replicaID uint64) bool {
			member := v.MemberByReplica(replicaID)
			silent := member != nil && (everyone || atWork(replicaID)) && (replicaID == own || !answered(member.ID))
			if silent && replicaID != own {
				missing = append(missing, member.Name)
			}
			return silent
		}) {
			names = append(names, missing...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// silentStandbys returns the standbys of a lone holder that have not answered it. Had the Body grown since
// this disk's time, they would be its first new holders. Their logs set no vote guard, since they saved nothing.
func silentStandbys(view *view.View, own uint64, answered func(view.MemberID) bool) (names []string) {
	holders := view.Holders
	if view.Settings.TrustReboots || view.Settings.LaxRollCall || len(holders.Outgoing) > 0 || !slices.Equal(holders.Voters, []uint64{own}) {
		return nil
	}
	for _, replicaID := range holders.Learners {
		if member := view.MemberByReplica(replicaID); member != nil && !answered(member.ID) {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return names
}

func (a answers) has(id view.MemberID) bool {
	_, answered := a[id]
	return answered
}

// upTo tells which members have answered from a log that ends no later than last.
func (a answers) upTo(last replica.Position) func(view.MemberID) bool {
	return func(id view.MemberID) bool {
		end, answered := a[id]
		return answered && !last.Before(end)
	}
}

// voteGuard returns the shortest log that is sure to hold all that a replica has helped to save, if the answers
// show one. Marks cannot, since a leader sends an entry before the sync that its mark would count.
func (a answers) voteGuard(view *view.View, own uint64) (voteGuard replica.Position, known bool) {
	for _, end := range append(slices.Collect(maps.Values(a)), replica.Position{}) {
		if (!known || end.Before(voteGuard)) && len(awaited(view, own, a.upTo(end))) == 0 {
			voteGuard, known = end, true
		}
	}
	return voteGuard, known
}
