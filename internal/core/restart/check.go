package restart

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

// Owner is the member that a Check works for.
type Owner interface {
	// Fork stops the member, which has met another history of its Body.
	Fork()
	// Stray does the same for a member whose history is that of an old image. The other history goes on.
	Stray()
	// RetireReplica gives up a replica that has gone back in time.
	RetireReplica(reason string)
	// TookReplicaID says that the replica has started again from nothing.
	TookReplicaID()
}

// Check is one member's part in judging disks, its own and its peers'.
type Check struct {
	Witnesses replica.Witnesses
	// Strays has the peers that have said that they stopped as old images.
	Strays map[ident.Key]msg.Stray

	member *local.Facts
	peers  *peers.Set
	owner  Owner

	roll rollCall
	// patientUntil is when the roll call stops waiting for every holder to answer, or 0 until enough have.
	patientUntil time.Duration

	parting parting
	// keepsakes has the latest farewell of each peer that has left one here.
	keepsakes map[ident.Key]*keepsake
}

// New returns a Check that has heard from nobody.
func New(m *local.Facts, set *peers.Set, owner Owner) *Check {
	return &Check{Strays: map[ident.Key]msg.Stray{}, member: m, peers: set, owner: owner, roll: newRollCall(), keepsakes: map[ident.Key]*keepsake{}}
}

// Examine checks a peer's greeting against this member's history and disk, and the other way
// round. It reports whether the peer must be told what was found.
func (c *Check) Examine(p *peers.Peer) (tell bool) {
	g := &p.Greeting
	c.noteHeir(p)
	if c.compareHistories(p) {
		tell, p.Diverges, p.ReplicaID = !p.Diverges, true, 0
		return tell
	}
	switch r := c.member.Replica; {
	case r == nil || r.ReplicaID() == 0 || r.Standing() > replica.Copied || r.Covers(g.Witnesses):
	case c.RanAlone(): // what it has saved is nowhere else, so it must not be refilled
		c.owner.Stray()
	default:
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
	c.Witnesses.Accept(p.ReplicaID, g.Chain.Last())
	if c.member.Replica != nil && g.Rebooted && p.KeptAt == 0 {
		p.KeptAt = c.member.Replica.SaveWitnesses()
	}
	if g.Rebooted && p.Heralded != p.Boot {
		p.Heralded = p.Boot
		for _, other := range c.peers.All {
			other.GreetAtOnce() // it may still hear the original of this boot, or count its vote
		}
	}
	return false
}

// Recollect takes a peer's word on the boots of the others. A member that has answered a reboot greets a candidate
// before it votes for it, so no term is won with both that vote and one that the rebooted disk may have forgotten.
// Only a candidate or leader needs a blind holder's word, so no other takes it, and passes it on as its own.
func (c *Check) Recollect(from *peers.Peer) {
	if c.member.Replica == nil || from.Diverges || from.Blind && c.member.Replica.Follows() {
		return
	}
	view := c.member.View()
	for _, witness := range from.Greeting.Witnesses {
		p := c.peers.WithReplica(witness.ReplicaID)
		known := witness.ReplicaID == c.member.Replica.ReplicaID() || view.Retired(witness.ReplicaID) || p != nil && p.Greeting.Chain.Covers(witness.Mark)
		if known || !c.Witnesses.Learn(witness) {
			continue
		}
		c.member.Replica.DistrustVote(witness.ReplicaID)
		if p != nil && c.Examine(p) {
			p.MustGreet = true
		}
	}
}

// Answer is what this member can tell a rebooted peer. It answers only once it has the peer's mark on disk. Until then it could
// restart, forget a clone, and accept the original again. A disk without a replica has no vote to give, and no term to save.
func (c *Check) Answer(p *peers.Peer) (answer msg.RollAnswer) {
	r := c.member.Replica
	answer.Kept = p.ReplicaID != 0 && p.Greeting.Rebooted && r != nil && r.Synced() >= p.KeptAt
	answer.Inherits = answer.Kept && c.inherits(p)
	if answer.Kept && (r.ReplicaID() == 0 || r.SavedTerm() >= p.Greeting.NewTerm) {
		answer.KeptTerm = p.Greeting.NewTerm
	}
	return answer
}

// OwesAnswer reports whether there is an Answer that a peer has not been told.
func (c *Check) OwesAnswer(p *peers.Peer) bool {
	answer := c.Answer(p)
	return answer.Kept && answer != p.Answered
}

// mayHold reports whether a peer can have a replica id, allowing for this member's view being old.
func (c *Check) mayHold(p *peers.Peer, replicaID uint64) bool {
	view := c.member.View()
	member, holder := view.MemberByKey(p.Key), view.MemberByReplica(replicaID)
	return member != nil && member.ReplicaID <= replicaID && (holder == nil || holder == member)
}
