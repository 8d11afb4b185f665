package restart

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// farewell is a holder's last word before a stop that may be a reboot.
type farewell struct {
	ReplicaID uint64        `json:"seat"`
	Chain     replica.Chain `json:"chain"`
	// Voters are the holders as it knew them.
	Voters []uint64 `json:"voters"`
}

// keepsake is a farewell as its keeper holds it. It is never written, so a keeper that has restarted is known to have none.
type keepsake struct {
	replica.Witness
	// lastChange is that of the keeper's log when the farewell came.
	lastChange uint64
	// heir is the first later boot of that replica that the keeper met, or 0.
	heir uint64
}

// parting is the other side of a keepsake, until the keeper has answered.
type parting struct {
	keeper *peers.Peer
	done   func()
}

// threeSettled returns the holders, if this member is one of three and nothing casts doubt on that.
// Under the laxer rules a reboot waits for no sleeper anyway, and could be cleared behind a keeper's back.
func (c *Check) threeSettled() []uint64 {
	r := c.member.Replica
	if r == nil || !c.member.Active() || !r.Started() || r.Rebooted() {
		return nil
	}
	if _, settled := r.LastChange(); !settled {
		return nil
	}
	v := r.SavedView()
	if v.Version == 0 || v.Settings.LaxRollCall || v.Settings.TrustReboots || len(v.Holders.Voters) != 3 || !v.Holders.Votes(r.ReplicaID()) {
		return nil
	}
	return v.Holders.Voters
}

// chooseKeeper returns the running holder of three, if the third is away, or is a sleeper or a remote holder and so may soon be.
func (c *Check) chooseKeeper(voters []uint64) *peers.Peer {
	var running []*peers.Peer
	for _, replicaID := range voters {
		if p := c.peers.WithReplica(replicaID); p != nil && p.Greeting.Ready && !p.Greeting.Rebooted {
			running = append(running, p)
		}
	}
	if v := c.member.View(); len(running) == 2 {
		running = slices.DeleteFunc(running, func(p *peers.Peer) bool { return v.Owner(p.Key) == nil || v.Sleeps(v.Owner(p.Key)) })
	}
	if len(running) != 1 {
		return nil
	}
	return running[0]
}

// staysAway reports whether a holder is out of touch, and is likelier to be asleep than to be restarting.
func (c *Check) staysAway(replicaID uint64) bool {
	v := c.member.View()
	member := v.MemberByReplica(replicaID)
	if member == nil || replicaID == c.member.Replica.ReplicaID() {
		return false
	}
	p := cmp.Or(c.peers.ByKey(member.Key), new(peers.Peer)) // This process may never have met it.
	return !p.Greeted && (v.Sleeps(member) || c.member.Now-max(p.LostAt, c.member.WokeAt) >= timing.SwapAfter)
}

// Farewell leaves Raft for good and tells a keeper, if that could spare the next boot a wait. It reports whether it has left.
// If so, it calls done once the keeper has answered, which may be never.
//
// A farewell makes the next start depend on the keeper. So unless the machine is known to be
// shutting down, it is left only if the Body depends on the keeper anyway.
func (c *Check) Farewell(shuttingDown bool, done func()) (left bool) {
	r, voters := c.member.Replica, c.threeSettled()
	keeper := c.chooseKeeper(voters)
	if keeper == nil || !shuttingDown && !slices.ContainsFunc(voters, c.staysAway) {
		return false
	}
	c.member.Env.Log("leaving a farewell", "keeper", c.member.View().MemberByKey(keeper.Key).Name)
	r.Farewell(keeper.ReplicaID, func(chain replica.Chain) {
		c.parting = parting{keeper, done}
		c.peers.SendJSON(keeper, msg.KindFarewell, farewell{r.ReplicaID(), chain, voters}, wire.Control)
	})
	return true
}

// TakeFarewell handles a message of KindFarewell. An empty one is the keeper's answer, whether or not it keeps anything.
func (c *Check) TakeFarewell(p *peers.Peer, content []byte) {
	f, isFarewell := msg.Decode[farewell](content)
	if !isFarewell {
		if awaited := c.parting; p == awaited.keeper {
			c.parting = parting{}
			awaited.done()
		}
		return
	}
	voters, member := c.threeSettled(), c.member.View().MemberByKey(p.Key)
	if voters != nil && slices.Equal(voters, f.Voters) && member.ReplicaID == f.ReplicaID && f.Chain.Last().Boot == p.Boot && c.Witnesses.Current(f.ReplicaID, f.Chain) {
		c.keepsakes[p.Key] = &keepsake{Witness: replica.Witness{ReplicaID: f.ReplicaID, Mark: f.Chain.Last()}, lastChange: c.lastChange()}
	}
	c.peers.Send(p, c.peers.Message(msg.KindFarewell, 0), wire.Control)
}

// noteHeir spends the keepsake on the first later boot of its replica, whatever that boot turns out to be.
func (c *Check) noteHeir(p *peers.Peer) {
	if k := c.keepsakes[p.Key]; k != nil && k.ReplicaID == p.Greeting.ReplicaID && p.Boot != k.Boot && k.heir == 0 {
		k.heir = p.Boot
	}
}

// inherits reports whether a peer's boot is shown by the keepsake to lack nothing.
func (c *Check) inherits(p *peers.Peer) bool {
	k := c.keepsakes[p.Key]
	return k != nil && k.heir == p.Boot && p.Greeting.Chain.Lists(k.Mark) && c.lastChange() == k.lastChange
}

func (c *Check) lastChange() uint64 {
	index, _ := c.member.Replica.LastChange()
	return index
}

// clearedByKeeper reports whether the keeper of this disk's farewell has said that this boot inherits it.
// If only the process has restarted, the disk is not in doubt. Then any answer will do, since it shows that the farewell is spent.
func (c *Check) clearedByKeeper() bool {
	r := c.member.Replica
	p := c.peers.WithReplica(r.Keeper())
	return p != nil && (p.Greeting.Inherits || p.Greeting.Kept && r.Current())
}

// SilentKeeper names the holder that may still have this disk's farewell, and so could clear an image of it. Nothing
// may clear the disk meanwhile. The keeper has spent the farewell if it has answered this boot, or if the holders have changed.
func (c *Check) SilentKeeper() string {
	r, v := c.member.Replica, c.member.View()
	if r == nil || !r.Rebooted() || len(v.Holders.Voters) != 3 || len(v.Holders.Outgoing) > 0 || !v.Holders.Votes(r.Keeper()) {
		return ""
	}
	if keeper := v.MemberByReplica(r.Keeper()); keeper != nil && !c.roll.first.has(keeper.ID) {
		return keeper.Name
	}
	return ""
}
