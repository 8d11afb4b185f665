package leader

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/reconfig"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A host that leaves a Body room to double, and ampleBytes more, is as good as any.
const ampleBytes = 256 << 20

// wants reports whether a member, which may be nil, should have a replica.
func (l *Leader) wants(member *view.Member) bool {
	return member != nil && (member.Stores() && !l.tooSmall.Has(uint64(member.ID)) || slices.Contains(l.standIns, member.ID))
}

// TooSmall lists the members that would be given a replica, if their hosts had room for the Body.
func (l *Leader) TooSmall() msg.IDSet { return l.tooSmall }

// chooseStandIns decides which members without storage should have replicas, and when to think again.
func (l *Leader) chooseStandIns() {
	v, now := l.speculative.View, l.member.Now
	holders := v.Roster().Holders
	var able []reconfig.Member
	var small []*view.Member
	stored, limit := l.saved.StoredBytes(), l.storageLimit().bytes
	for i := range v.Members {
		member := &v.Members[i]
		// A holder whose disk was wiped keeps its place while it is refilled.
		link, votes := l.serverOf(member), slices.ContainsFunc(holders, func(h view.Holder) bool { return h.Member == member.ID })
		patience := timing.SwapAfter
		if votes {
			patience = timing.ShrinkAfter
		}
		since, away := l.absent[member.ReplicaID]
		kept := member.ReplicaID != 0 && (!away || !l.outlasted(since, patience))
		here := link != nil && link.hasDisk() && !link.hello.Condition.Leaving
		if !member.MayHold() || l.full(member) || !kept && !here {
			continue
		}
		// With a replica it would get no copy, and yet hold the Body to its bound.
		if member.ReplicaID == 0 && !votes && !link.allows(stored) {
			small = append(small, member)
			continue
		}
		candidate := reconfig.Member{
			ID: member.ID, Stores: member.Stores(), DialOnly: len(member.Addrs) == 0, HasReplica: member.ReplicaID != 0, Votes: votes, Away: !here,
			Tight: member.ReplicaID == 0 && here && !link.allows(min(limit, 2*stored+ampleBytes)),
		}
		if here {
			candidate.Settled, candidate.Flaps = l.passed(link.Peer.SettledAt()), link.Peer.Flapping(now)
		}
		able = append(able, candidate)
	}
	l.eligible, l.tooSmall = v.Eligible(), ""
	for _, member := range small {
		if member.Stores() || len(able) < 3 {
			l.tooSmall = l.tooSmall.With(uint64(member.ID))
		}
	}
	hasty := slices.ContainsFunc(v.Members, func(m view.Member) bool { return m.Hasty && v.Holders.Votes(m.ReplicaID) })
	// A member that has only just joined, or has yet to find a new leader, is worth a short wait.
	if !hasty {
		l.shrinkAt = 0
	} else if l.shrinkAt = cmp.Or(l.shrinkAt, now+timing.SwapAfter); l.passed(l.shrinkAt) {
		l.eligible = len(able)
	}
	// The member that was to take a retiring holder's place may have declined or left since.
	if slices.ContainsFunc(v.Members, func(m view.Member) bool { return m.Retiring && !m.Hasty && v.Holders.Votes(m.ReplicaID) }) && len(v.Holders.Voters) >= 3 {
		l.eligible = max(l.eligible, 3)
	}
	l.standIns = reconfig.StandIns(able, len(v.Holders.Voters), l.eligible)
}

// serverOf returns a member's leader stream once its hello has come, or nil.
func (l *Leader) serverOf(member *view.Member) *streamServer {
	for _, link := range l.servers {
		if link.host.Member == member.ID && link.greeted {
			return link
		}
	}
	return nil
}

func (l *Leader) leaving(member *view.Member) bool {
	link := l.serverOf(member)
	return link != nil && link.hello.Condition.Leaving
}

func (l *Leader) full(member *view.Member) bool {
	link := l.serverOf(member)
	return link != nil && link.hello.Condition.Full
}

// hasDisk reports whether the member could take a new replica id.
func (link *streamServer) hasDisk() bool {
	return link.hello.Stores && link.hello.Condition.Withdrawn[view.Storage] == ""
}

// allows reports whether the member's host lets the Body store so much.
func (link *streamServer) allows(bytes int64) bool {
	c := &link.hello.Condition
	return (c.DiskShare == 0 || c.DiskShare >= bytes) && (c.DiskRoom == 0 || c.DiskRoom >= bytes)
}
