package restart

import (
	"maps"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Poll starts the replica once it may count, and guards its votes until it has caught up.
func (c *Check) Poll() {
	r, view := c.member.Replica, c.member.View()
	if r == nil || !c.member.Active() {
		return
	}
	// Only the boot that the log names may start a replica from nothing, and only once.
	if member := view.Member(c.member.Self.Member); member.ReplicaBoot == c.member.Self.Boot && member.ReplicaID > r.ReplicaID() {
		r.Take(member.ReplicaID)
		c.owner.TookReplicaID()
	}
	if r.Standing() != replica.Sound || r.Synced() == 0 || r.ReplicaID() == 0 || r.Rebooted() && !c.guard(view) {
		return
	}
	if !r.Started() {
		r.Start()
	}
}

// guard weighs the answers to a reboot, and reports whether the replica may take part. It then
// supports no candidate below the vote guard, however long the holder with that log stays away.
func (c *Check) guard(view *view.View) bool {
	r := c.member.Replica
	for _, p := range c.peers.All {
		// A newer view may have fewer holders away, and is on its way.
		if member := view.MemberByKey(p.Key); member != nil && p.Present() && p.Greeting.Kept && p.Greeting.View <= view.Height {
			// A log gets shorter only if its disk has been ruled out, and then this is not the bad one.
			if end, known := c.answers[member.ID]; !known || p.Greeting.Last.Before(end) {
				c.answers[member.ID] = p.Greeting.Last
			}
		}
	}
	// The owner may have stopped trusting reboots since this disk last heard, and those who answer would know.
	if view.Settings.TrustReboots && !r.Started() && !view.Holders.Majority(func(replicaID uint64) bool {
		member := view.MemberByReplica(replicaID)
		return replicaID == r.ReplicaID() || member != nil && c.answers.has(member.ID)
	}) {
		return false
	}
	if !r.Started() && len(silentStandbys(view, r.ReplicaID(), c.answers.has)) > 0 {
		return false
	}
	voteGuard, known := c.answers.voteGuard(view, r.ReplicaID())
	if known && (!r.Started() || voteGuard.Before(r.VoteGuard())) {
		r.SetVoteGuard(voteGuard)
	} else if !r.Started() {
		return false
	}
	if !r.Last().Before(r.VoteGuard()) {
		c.clear()
	}
	return true
}

func (c *Check) clear() {
	c.member.Replica.Clear()
	c.member.WakeAt(c.member.Now)
}

// Awaits names the holders without which this member's replica cannot count, and that cannot answer just now.
func (c *Check) Awaits() string {
	r, v := c.member.Replica, c.member.View()
	if r == nil || !r.Rebooted() {
		return ""
	}
	longest := r.Last()
	for _, p := range c.peers.All {
		if p.ReplicaID != 0 && longest.Before(p.Greeting.Last) {
			longest = p.Greeting.Last
		}
	}
	if r.Started() && !longest.Before(r.VoteGuard()) {
		return ""
	}
	answering := func(id view.MemberID) bool {
		p := c.peers.ByKey(v.Member(id).Key)
		return c.answers.upTo(longest)(id) || p != nil && p.Present() && p.Greeting.Kept
	}
	if standbys := silentStandbys(v, r.ReplicaID(), answering); len(standbys) > 0 {
		return strings.Join(standbys, " and ")
	}
	return strings.Join(awaited(v, r.ReplicaID(), answering), " or ")
}

// Waiting says which rebooted members are waiting for whom, or nothing.
func (c *Check) Waiting() string {
	rebooted := map[string][]string{}
	for _, member := range c.member.View().Members {
		awaits := ""
		if member.ID == c.member.Self.Member {
			awaits = c.Awaits()
		} else if p := c.peers.ByKey(member.Key); p != nil && p.Present() {
			awaits = p.Greeting.Awaits
		}
		if awaits != "" {
			rebooted[awaits] = append(rebooted[awaits], member.Name)
		}
	}
	var waits []string
	for _, awaits := range slices.Sorted(maps.Keys(rebooted)) {
		names := strings.Join(slices.Sorted(slices.Values(rebooted[awaits])), " and ")
		waits = append(waits, names+" rebooted, so the Body waits for "+awaits+" to rule out an old disk image")
	}
	return strings.Join(waits, "; ")
}

// Vouch takes the owner's word for the disks of all rebooted members in reach, and reports whether there were any.
func (c *Check) Vouch() bool {
	rebooted := func(p *peers.Peer) bool { return p.Present() && p.Greeting.Rebooted }
	for _, p := range c.peers.All {
		if rebooted(p) {
			c.peers.Send(p, wire.AppendUints(c.peers.Message(msg.KindVouch, 10), p.Boot), wire.Ordinary)
		}
	}
	return c.Vouched(c.member.Self.Boot) || slices.ContainsFunc(c.peers.All, rebooted)
}

// Vouched takes the owner's word for one boot of this member, and reports whether it was needed.
func (c *Check) Vouched(boot uint64) bool {
	if r := c.member.Replica; r == nil || !r.Rebooted() || boot != c.member.Self.Boot {
		return false
	}
	c.member.Env.Log("the owner has vouched for this disk")
	c.clear()
	return true
}
