package restart

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func rebooted(p *peers.Peer) bool { return p.Present() && p.Greeting.Rebooted }

// SilentKeepers names, for the rebooted members in reach, each SilentKeeper.
func (c *Check) SilentKeepers() []string {
	keepers := []string{c.SilentKeeper()}
	for _, p := range c.peers.All {
		if rebooted(p) {
			keepers = append(keepers, p.Greeting.SilentKeeper)
		}
	}
	slices.Sort(keepers)
	return slices.DeleteFunc(slices.Compact(keepers), func(name string) bool { return name == "" })
}

// Vouch takes the owner's word for the disks of all rebooted members in reach, and reports whether there were any.
// It refuses unless the owner has also said of each silent keeper that it is off, or has restarted.
func (c *Check) Vouch(off []string) (needed bool, err error) {
	for _, keeper := range c.SilentKeepers() {
		if !slices.Contains(off, keeper) {
			return false, fmt.Errorf("%[1]s was running when a rebooted holder shut down, and if it still is, it could later let in an old image of that disk; "+
				"bring %[1]s back in touch, or if it is switched off (not asleep) or has restarted since, vouch with --off %[1]s", keeper)
		}
	}
	for _, p := range c.peers.All {
		if rebooted(p) {
			message := wire.AppendUints(c.peers.Message(msg.KindVouch, 11), p.Boot)
			c.peers.Send(p, wire.AppendBool(message, p.Greeting.SilentKeeper != ""), wire.Ordinary)
		}
	}
	return c.Vouched(c.member.Self.Boot, true) || slices.ContainsFunc(c.peers.All, rebooted), nil
}

// Vouched takes the owner's word for one boot of this member, and perhaps that its keeper is off. It reports whether that cleared the replica.
func (c *Check) Vouched(boot uint64, keeperOff bool) bool {
	if r := c.member.Replica; r == nil || !r.Rebooted() || boot != c.member.Self.Boot || !keeperOff && c.SilentKeeper() != "" {
		return false
	}
	c.member.Env.Log("the owner has vouched for this disk")
	c.clear()
	return true
}
