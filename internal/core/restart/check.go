package restart

import (
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

// Owner is the member that a Check works for.
type Owner interface {
	// Fork stops the member, which has met another history of its Body.
	Fork()
	// RetireReplica gives up a replica that has gone back in time.
	RetireReplica(reason string)
	// TookReplicaID says that the replica has started again from nothing.
	TookReplicaID()
}

// Check is one member's part in judging disks, its own and its peers'.
type Check struct {
	Witnesses replica.Witnesses

	member *local.Member
	peers  *peers.Set
	owner  Owner

	answers answers
}

// New returns a Check that has heard from nobody.
func New(m *local.Member, set *peers.Set, owner Owner) *Check {
	return &Check{member: m, peers: set, owner: owner, answers: answers{}}
}

// Examine checks a peer's greeting against this member's history and disk, and the other way
// round. It reports whether the peer must be told what was found.
func (c *Check) Examine(p *peers.Peer) (tell bool) {
	g := &p.Greeting
	if !g.Absent && !c.member.Forked && c.contradicts(g) || g.Diverges || g.Forked {
		tell, p.Diverges = !p.Diverges, true
		c.owner.Fork()
		return tell
	}
	if r := c.member.Replica; r != nil && r.ReplicaID() != 0 && r.Standing() <= replica.Copied && !r.Covers(g.Witnesses) {
		c.owner.RetireReplica("another member has seen this disk further on, or under another boot")
	}
	p.ReplicaID = 0
	if g.ReplicaID == 0 || !c.mayHold(p, g.ReplicaID) {
		return false
	}
	if _, refuted := c.Witnesses.Against(g.ReplicaID, g.Chain); refuted {
		return true // our witness will show it that it is behind
	}
	p.ReplicaID = g.ReplicaID
	if c.Witnesses.Accept(p.ReplicaID, g.Chain.Last()) && g.Rebooted {
		for _, other := range c.peers.All {
			other.MustGreet = true // one may still hear the original of this boot
		}
	}
	if c.member.Replica != nil && g.Rebooted && p.KeptAt == 0 {
		p.KeptAt = c.member.Replica.SaveWitnesses()
	}
	return false
}

// Recollect takes a peer's word on the boots of the others. No promise rests on this, but it gives
// away a clone that was cleared while this member was recorded as away.
func (c *Check) Recollect(from *peers.Peer) {
	if c.member.Replica == nil || from.Diverges {
		return
	}
	view := c.member.View()
	for _, witness := range from.Greeting.Witnesses {
		p := c.peers.WithReplica(witness.ReplicaID)
		known := witness.ReplicaID == c.member.Replica.ReplicaID() || view.Retired(witness.ReplicaID) || p != nil && p.Greeting.Chain.Covers(witness.Mark)
		if !known && c.Witnesses.Learn(witness) && p != nil && c.Examine(p) {
			p.MustGreet = true
		}
	}
}

// Keeps reports whether this member has a rebooted peer's mark on disk. Until then it could restart,
// forget a clone, and accept the original again. A disk without a replica has no vote to give that one.
func (c *Check) Keeps(p *peers.Peer) bool {
	return p.ReplicaID != 0 && p.Greeting.Rebooted && c.member.Replica != nil && c.member.Replica.Synced() >= p.KeptAt
}

// contradicts reports whether a greeting comes from another history than this member's.
func (c *Check) contradicts(g *msg.Greeting) bool {
	view, saved := c.member.View(), c.member.Saved()
	if view.Height == g.Height && view.Head != g.Head {
		return true
	}
	if saved == nil {
		return false
	}
	hash, kept := saved.HashAt(g.Height)
	return kept && hash != g.Head || g.Applied.Term != 0 && saved.Contradicts(g.Applied)
}

// mayHold reports whether a peer can have a replica id, allowing for this member's view being old.
func (c *Check) mayHold(p *peers.Peer, replicaID uint64) bool {
	view := c.member.View()
	member, holder := view.MemberByKey(p.Key), view.MemberByReplica(replicaID)
	return member != nil && member.ReplicaID <= replicaID && (holder == nil || holder == member)
}
