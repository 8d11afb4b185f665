package restart

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

// Dispute says what a blind holder's greeting holds against this member, or against one at work beside it. It is otherwise empty.
//
// The home cannot check that word, and must not stop for it. Nor may it count on a holder and ignore what that has seen.
// So the caller takes such a holder for absent, which is as safe as a cut link. See journal/blind-holder.md#false-greetings.
func (c *Check) Dispute(p *peers.Peer, g *msg.Greeting) string {
	switch r := c.member.Replica; {
	case g.Version > c.member.Tuning.Newest:
		return "the Body has a later version than this host can run"
	case g.Forked || g.Strayed || g.Diverges || !g.Absent && c.contradicts(g):
		return "this host has another history of the Body"
	case r != nil && r.ReplicaID() != 0 && r.Standing() <= replica.Copied && !r.Covers(g.Witnesses):
		return "this host's disk is an old image"
	}
	for _, other := range c.peers.All {
		member := c.member.View().MemberByKey(other.Key)
		if other == p || member == nil || other.ReplicaID == 0 || !other.Greeting.Started || other.Greeting.Rebooted {
			continue
		}
		seen := replica.Witnesses{Seen: g.Witnesses}
		if _, refuted := seen.Against(other.ReplicaID, other.Greeting.Chain); refuted {
			return member.Name + "'s disk is an old image"
		}
	}
	return ""
}

// RecollectBlind is for a member that has just stood for election, and so may come to count a blind holder's vote.
func (c *Check) RecollectBlind() {
	if i := slices.IndexFunc(c.peers.All, func(p *peers.Peer) bool { return p.Blind }); i >= 0 {
		c.Recollect(c.peers.All[i])
	}
}
