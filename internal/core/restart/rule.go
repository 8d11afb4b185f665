package restart

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// hasAnswered tells whether a member's answer to a roll call is in.
type hasAnswered func(view.MemberID) bool

// unanswered returns the holders in one half of a joint state that may have worked with an earlier boot of a replica,
// and have not answered. It also reports whether they and that boot would be a majority.
func unanswered(v *view.View, half []uint64, own uint64, answered hasAnswered) (names []string, majority bool) {
	if v.Settings.TrustReboots {
		return nil, false
	}
	atWork := func(replicaID uint64) bool { return !slices.Contains(v.Plan.Away, replicaID) }
	// The record of who is away means nothing if those that it leaves could not have saved it.
	everyone := !v.Settings.LaxRollCall || !(view.Holders{Voters: half}).Majority(atWork)
	count := 0
	for _, replicaID := range half {
		switch member := v.MemberByReplica(replicaID); {
		case member == nil || !everyone && !atWork(replicaID):
		case replicaID == own:
			count++
		case !answered(member.ID):
			count++
			names = append(names, member.Name)
		}
	}
	return names, 2*count > len(half)
}

// halves returns the sets of holders that a roll call must cover. Each half of a joint state counts alone, since the other may have been left since.
func halves(v *view.View) [][]uint64 {
	return [][]uint64{v.Holders.Voters, v.Holders.Outgoing}
}

// awaited returns the holders that could have saved something with an earlier boot of a replica, unknown to all that have answered.
func awaited(v *view.View, own uint64, answered hasAnswered) (names []string) {
	for _, half := range halves(v) {
		if missing, majority := unanswered(v, half, own, answered); majority {
			names = append(names, missing...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// enough reports whether every majority with an earlier boot of a replica has a holder that has answered.
func enough(v *view.View, own uint64, answered hasAnswered) bool {
	return len(awaited(v, own, answered)) == 0
}

// complete reports whether every holder that may have worked with an earlier boot of a replica has answered.
func complete(v *view.View, own uint64, answered hasAnswered) bool {
	return !slices.ContainsFunc(halves(v), func(half []uint64) bool {
		missing, _ := unanswered(v, half, own, answered)
		return len(missing) > 0
	})
}

// silentStandbys returns the standbys of a lone holder that have not answered it. Had the Body grown since
// this disk's time, they would be its first new holders. Their logs set no vote guard, since they saved nothing.
func silentStandbys(v *view.View, own uint64, answered hasAnswered) (names []string) {
	holders := v.Holders
	if len(holders.Outgoing) > 0 || !slices.Equal(holders.Voters, []uint64{own}) {
		return nil
	}
	for _, replicaID := range holders.Learners {
		if member := v.MemberByReplica(replicaID); member != nil && v.AwaitsStandby(member) && !answered(member.ID) {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return names
}
