package view

import "github.com/hearthnet/bodyline/internal/core/ident"

// Owner returns the member with this key if it has an owner's rights, as all have but a remote holder.
func (v *View) Owner(key ident.Key) *Member {
	if member := v.MemberByKey(key); member != nil && !member.Remote {
		return member
	}
	return nil
}

// KeepsRemoteCopy reports whether a remote holder has a replica even without a seat. That is the home's last copy, so no
// change at home ends it. One that can read gets a copy only where it is the only other one while the home sleeps.
func (v *View) KeepsRemoteCopy(m *Member) bool {
	return m.Remote && m.MayHold() && (m.Blind && m.ReplicaID != 0 || !v.Barred(m) && (m.Blind || v.KeepsOneSeat()))
}

// DoesWithout reports whether a member's replica is only a sealed copy, on which no promise of the Body rests.
// Such a copy falls behind where it has no room, and sets the Body no bound.
func (v *View) DoesWithout(m *Member) bool {
	return m.Blind && !v.Needed().Votes(m.ReplicaID) && !v.KeepsOneSeat()
}

// Works reports whether a member may be given components.
func (m *Member) Works() bool { return !m.Retiring && !m.Remote }

// MajorityAtHome reports whether the replicas for which present is true can decide without a remote holder.
func (v *View) MajorityAtHome(present func(replicaID uint64) bool) bool {
	return v.Holders.Majority(func(replicaID uint64) bool {
		member := v.MemberByReplica(replicaID)
		return member != nil && !member.Remote && present(replicaID)
	})
}

// RemoteHolder returns that member's key and replica, or zeros.
func (v *View) RemoteHolder() (_ ident.Key, replicaID uint64) {
	for i := range v.Members {
		if v.Members[i].Remote {
			return v.Members[i].Key, v.Members[i].ReplicaID
		}
	}
	return ident.Key{}, 0
}
