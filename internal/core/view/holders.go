package view

import (
	"cmp"
	"slices"
)

// Holder is one vote, and the member on whose disk it is or was.
type Holder struct {
	ReplicaID uint64   `json:"seat"`
	Member    MemberID `json:"member,omitempty"`
	Name      string   `json:"name"`
}

// Roster names the holders of an epoch. During a change, a majority of both sets must agree.
type Roster struct {
	Holders  []Holder `json:"holders"`
	Outgoing []Holder `json:"outgoing,omitempty"`
}

// All lists each holder of either set once.
func (r Roster) All() []Holder {
	parting := slices.DeleteFunc(slices.Clone(r.Outgoing), func(h Holder) bool { return slices.Contains(r.Holders, h) })
	return slices.Concat(r.Holders, parting)
}

// Roster returns the holders of the current epoch.
func (v *View) Roster() Roster { return v.Name(v.Needed()) }

// Name lists holders in the order in which their members joined. A replica whose disk was wiped
// votes until it is swapped out, and keeps the name that the last plan gave it.
func (v *View) Name(holders Holders) Roster {
	planned := v.Plan.Roster.All()
	name := func(replicas []uint64) (named []Holder) {
		for _, replicaID := range replicas {
			holder := Holder{ReplicaID: replicaID, Name: "a lost disk"}
			if i := slices.IndexFunc(planned, func(h Holder) bool { return h.ReplicaID == replicaID }); i >= 0 {
				holder = planned[i]
			} else if member := v.MemberByReplica(replicaID); member != nil {
				holder.Member, holder.Name = member.ID, member.Name
			}
			named = append(named, holder)
		}
		slices.SortStableFunc(named, func(a, b Holder) int { return cmp.Compare(a.Member, b.Member) })
		return named
	}
	return Roster{Holders: name(holders.Voters), Outgoing: name(holders.Outgoing)}
}

// Names returns the names of holders, and is never nil.
func Names(holders []Holder) []string {
	names := make([]string, len(holders))
	for i, holder := range holders {
		names[i] = holder.Name
	}
	return names
}

// RosterHolds reports whether the plan names the true holders. Plans of format 1 name none.
func (v *View) RosterHolds() bool {
	named, actual := v.Plan.Roster, v.Roster()
	return named.Holders == nil || slices.Equal(named.Holders, actual.Holders) && slices.Equal(named.Outgoing, actual.Outgoing)
}

// MayHold reports whether a member can be asked to keep the log.
func (m *Member) MayHold() bool { return !m.Retiring && !m.Declines }

// Stores reports whether a member keeps the log at all times. Others only stand in, to reach three holders.
func (m *Member) Stores() bool { return m.MayHold() && !m.Remote && m.OffersStorage() }

// Barred reports whether a member is suspended as a thief's might be, and so gets the log only if the holders cannot do without it.
func (v *View) Barred(m *Member) bool { return m.Decider != 0 && v.Suspended(Issuer{Member: m.ID}) }

// KeepsCopy reports whether a member Stores, and is not Barred.
func (v *View) KeepsCopy(m *Member) bool { return m.Stores() && !v.Barred(m) }

// OffersStorage reports whether both the Body's record and the host's operator say so.
func (m *Member) OffersStorage() bool { return !m.Withholds && slices.Contains(m.Offers, Storage) }

// Eligible counts the members that can be asked to keep the log.
func (v *View) Eligible() (count int) {
	for i := range v.Members {
		if v.Members[i].MayHold() {
			count++
		}
	}
	return count
}

// LeastShare returns the member whose host allows the Body the least of its disk, of those whose replicas it needs. It is nil if none has a bound.
func (v *View) LeastShare() *Member { return v.leastShare(v.DoesWithout) }

// LeastShareOfAll is that among all members with a replica.
func (v *View) LeastShareOfAll() *Member { return v.leastShare(func(*Member) bool { return false }) }

func (v *View) leastShare(aside func(*Member) bool) (least *Member) {
	for i := range v.Members {
		if m := &v.Members[i]; m.ReplicaID != 0 && m.DiskShare > 0 && !aside(m) && (least == nil || m.DiskShare < least.DiskShare) {
			least = m
		}
	}
	return least
}

// AwaitsHeir reports whether a holder is to give way and keep no copy, so that the Body may come to rest on one other disk.
func (v *View) AwaitsHeir() bool {
	return slices.ContainsFunc(v.Holders.Voters, func(replicaID uint64) bool {
		holder := v.MemberByReplica(replicaID)
		if len(v.Holders.Voters) == 1 {
			return holder != nil && !holder.Stores()
		}
		return holder != nil && !holder.MayHold() && (holder.Hasty || v.Eligible() < 3)
	})
}

// FirstReplicaID is the founder's replica. Each later one is the height of the record that gave it.
const FirstReplicaID = 1

// Storers counts the members that are meant to keep the log, and stay on.
func (v *View) Storers() (count int) {
	for i := range v.Members {
		if v.KeepsCopy(&v.Members[i]) && !v.Sleeps(&v.Members[i]) {
			count++
		}
	}
	return count
}

// Has reports whether a replica has any role.
func (h Holders) Has(replicaID uint64) bool {
	return h.Votes(replicaID) || slices.Contains(h.Learners, replicaID)
}
