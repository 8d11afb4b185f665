package restart

import (
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// torn reports whether this rebooted replica may have lost an acknowledged write that another holder has.
func (c *Check) torn() bool {
	holders := c.member.View().Holders
	return c.member.Replica.Torn() && len(holders.Voters)+len(holders.Outgoing) > 1
}

// rules is the view that the roll call goes by. The settings that shorten it speak of images, and not of a torn log.
func (c *Check) rules() *view.View {
	v := c.member.View()
	if !c.torn() {
		return v
	}
	strict := *v
	strict.Settings.LaxRollCall, strict.Settings.TrustReboots = false, false
	return &strict
}

// answers reports whether a peer is answering the roll call. One that has lost its data cannot say what a torn write held.
func (c *Check) answers(p *peers.Peer) bool {
	return p.Present() && p.Greeting.Kept && (p.ReplicaID != 0 || !c.torn())
}
