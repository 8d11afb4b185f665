package restart

import (
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// compareHistories reports whether a peer's history is another than this member's, and stops this member if it must.
//
// An old image of a lone holder needs nobody in order to make a history, while any other history takes a majority
// or the owner's word. So if just one side can be such an image, only that side stops. Otherwise both do.
func (c *Check) compareHistories(p *peers.Peer) (diverges bool) {
	g := &p.Greeting
	switch {
	case g.Strayed:
		c.Strays[p.Key] = g.Stray
	case g.Forked:
		c.owner.Fork()
	case !g.Diverges && (g.Absent || c.member.Forked || !c.contradicts(g)):
		delete(c.Strays, p.Key)
		return false
	case c.yields(c.member.Key, c.Lone(), g.Lone):
		c.owner.Stray()
	case !c.yields(p.Key, g.Lone, c.Lone()):
		c.owner.Fork()
	}
	return true
}

// yields reports whether a member is on the side that must be the image, given the Lone of its history and of the other.
// Replica ids only rise, so of two lone holders the earlier one has gone back in time.
func (c *Check) yields(key ident.Key, lone, other uint64) bool {
	if lone == 0 || lone != other {
		return lone != 0 && (other == 0 || lone < other)
	}
	holder := c.ownView().MemberByReplica(lone)
	return holder != nil && holder.Key == key
}

// Lone is the replica that alone can add to this member's history, or 0 if that takes several.
func (c *Check) Lone() uint64 {
	if holders := c.ownView().Needed(); len(holders.Voters) == 1 && len(holders.Outgoing) == 0 {
		return holders.Voters[0]
	}
	return 0
}

// ownView is that of this member's data, if it has any. The one that it knows of may have come from another history.
func (c *Check) ownView() *view.View {
	if saved := c.member.Saved(); saved != nil {
		return saved.View
	}
	return c.member.View()
}

// RanAlone reports whether this member is the only holder of its history, and has been adding to it.
func (c *Check) RanAlone() bool {
	r := c.member.Replica
	return r != nil && r.Started() && r.Alone() && r.Replayed()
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
