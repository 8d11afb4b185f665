package holders

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// standInsForOne is StandIns for a Body that its owner holds to one seat. A sleeper's storage does not win it that seat.
func standInsForOne(members []Member) []view.MemberID {
	first := slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.Sleeper || m.Remote || m.Barred })
	if len(first) == 0 {
		first = members
	}
	return standIns(first, 1)
}

// bringsNight reports whether a change would leave the Body to a sleeper against the owner's choice. It can wait
// for the member that stays on. In place of a lost holder among three, a sleeper is better than none.
func (r review) bringsNight(voters []uint64) bool {
	v := r.View
	atHome := func(m view.Member) bool { return m.MayHold() && !m.Sleeper && !m.Remote }
	if v.Settings.Holders != view.OneSeat || len(voters) > 1 && len(v.Holders.Voters) > 1 || !slices.ContainsFunc(v.Members, atHome) {
		return false
	}
	return slices.ContainsFunc(voters, func(replicaID uint64) bool { return v.Sleeps(v.MemberByReplica(replicaID)) })
}
