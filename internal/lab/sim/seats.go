package sim

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// standsAsChosen is replicatesAsDue for a Body that its owner holds to one seat.
func standsAsChosen(v *view.View, member *view.Member) bool {
	if !v.Holders.Votes(member.ReplicaID) {
		return (member.ReplicaID != 0) == (v.KeepsCopy(member) || member.Remote && member.MayHold())
	}
	stayOn := slices.ContainsFunc(v.Members, func(m view.Member) bool { return m.MayHold() && !m.Sleeper && !m.Remote })
	return len(v.Holders.Voters) == 1 && !member.Remote && (!member.Sleeper || !stayOn)
}
