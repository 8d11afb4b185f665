package holders

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A host that leaves a Body room to double, and ampleBytes more, is as good as any.
const ampleBytes = 256 << 20

// Wants reports whether a member, which may be nil, should have a replica.
func (s *Steward) Wants(member *view.Member) bool {
	return s.maySeat(member) || member != nil && member.ID == s.remote && (member.ReplicaID != 0 || !s.tooSmall.Has(uint64(member.ID)))
}

// Pauses reports whether a member, which may be nil, keeps a sealed copy that is to get nothing new. That is so while
// its host has no room, or it may be a thief's, unless the Body needs it as a holder.
func (s *Steward) Pauses(v *view.View, member *view.Member) bool {
	if member == nil || !member.Blind || v.Needed().Votes(member.ReplicaID) || s.maySeat(member) {
		return false
	}
	return member.Decider != 0 || member.ID == s.outgrown || !s.knowsRoom && v.DoesWithout(member)
}

// maySeat reports whether a member, which may be nil, should have a replica with which it could hold.
func (s *Steward) maySeat(member *view.Member) bool {
	if member == nil {
		return false
	}
	return slices.Contains(s.standIns, member.ID) || member.Stores() && !s.tooSmall.Has(uint64(member.ID)) && !slices.Contains(s.barred, member.ID)
}

// TooSmall lists the members that would be given a replica, if their hosts had room for the Body.
func (s *Steward) TooSmall() msg.IDSet { return s.tooSmall }

// chooseStandIns decides which members without storage should have replicas, and when to think again.
func (r review) chooseStandIns() {
	v, now := r.View, r.Now
	holders := v.Roster().Holders
	sleepersHold := len(v.Holders.Voters) > 1 && v.Holders.Majority(func(id uint64) bool { return v.Sleeps(v.MemberByReplica(id)) })
	needsHeir := slices.ContainsFunc(v.Members, func(m view.Member) bool { return m.Retiring && v.Holders.Votes(m.ReplicaID) })
	outgrown := r.outgrown
	r.barred, r.remote, r.outgrown, r.knowsRoom = r.barred[:0], 0, 0, true
	var able []Member
	var small []*view.Member
	for i := range v.Members {
		member := &v.Members[i]
		// A holder whose disk was wiped keeps its place while it is refilled.
		host, votes := r.hostOf(member), slices.ContainsFunc(holders, func(h view.Holder) bool { return h.Member == member.ID })
		patience := timing.SwapAfter
		if votes {
			patience = timing.ShrinkAfter
		}
		since, away := r.absent[member.ReplicaID]
		kept := member.ReplicaID != 0 && (!away || !r.outlasted(since, patience))
		here := host != nil && host.hasDisk() && !host.Hello.Condition.Leaving
		barred := v.Barred(member)
		if barred {
			r.barred = append(r.barred, member.ID)
		}
		if v.KeepsRemoteCopy(member) && (member.ReplicaID != 0 || here && !r.full(member)) {
			r.remote = member.ID
		}
		if !votes && v.DoesWithout(member) && (r.outgrows(member) || host == nil && member.ID == outgrown) {
			r.outgrown = member.ID
		}
		if !member.MayHold() || r.full(member) || !kept && !here || barred && !votes && !needsHeir {
			continue
		}
		// With a replica or a seat it would get no copy, and yet hold the Body to its bound.
		if member.ID == r.outgrown || member.ReplicaID == 0 && !votes && !host.allows(r.Stored) {
			small = append(small, member)
			continue
		}
		candidate := Member{
			ID: member.ID, Stores: member.Stores(), DialOnly: len(member.Addrs) == 0, HasReplica: member.ReplicaID != 0, Votes: votes, Away: !here,
			Barred: barred, Sleeper: v.Sleeps(member), Remote: member.Remote, Tight: member.ReplicaID == 0 && here && !host.allows(min(r.Limit, 2*r.Stored+ampleBytes)),
		}
		if here {
			candidate.Settled, candidate.Flaps = r.passed(host.SettledAt), host.Flaps
			// While the next night would stop the Body, one that stays on need not prove itself first.
			candidate.Settled = candidate.Settled || sleepersHold && !candidate.Sleeper && !host.Flaps
		}
		able = append(able, candidate)
	}
	r.eligible, r.tooSmall = v.Eligible(), ""
	for _, member := range small {
		if member.Stores() || member.ID == r.remote || len(able) < 3 {
			r.tooSmall = r.tooSmall.With(uint64(member.ID))
		}
	}
	hasty := slices.ContainsFunc(v.Members, func(m view.Member) bool { return m.Hasty && v.Holders.Votes(m.ReplicaID) })
	// A member that has only just joined, or has yet to find a new leader, is worth a short wait.
	if !hasty {
		r.shrinkAt = 0
	} else if r.shrinkAt = cmp.Or(r.shrinkAt, now+timing.SwapAfter); r.passed(r.shrinkAt) {
		r.eligible = len(able)
	}
	// The member that was to take a retiring holder's place may have declined or left since. A shrink that the owner
	// accepts is the Body's, so it ends that wait too.
	if needsHeir && !hasty && len(v.Holders.Voters) >= 3 {
		r.eligible = max(r.eligible, 3)
	}
	if v.KeepsOneSeat() {
		r.eligible, r.standIns = 1, standInsForOne(able)
	} else {
		r.standIns = StandIns(able, len(v.Holders.Voters), r.eligible)
	}
}
