package restart

import (
	"maps"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Poll saves the terms that rebooted peers ask for. It starts the replica once it may count, and guards its votes until it has caught up.
func (c *Check) Poll() {
	r, v := c.member.Replica, c.member.View()
	if r == nil || !c.member.Active() {
		return
	}
	// Only the boot that the log names may start a replica from nothing, and only once.
	if member := v.Member(c.member.Self.Member); member.ReplicaBoot == c.member.Self.Boot && member.ReplicaID > r.ReplicaID() {
		if member.Blind {
			r.TakeBlind(member.ReplicaID)
		} else {
			r.Take(member.ReplicaID)
		}
		c.owner.TookReplicaID()
	}
	for _, p := range c.peers.All {
		if p.Greeting.NewTerm > r.Term() && p.ReplicaID != 0 && r.ReplicaID() != 0 && c.peers.HeedsTerm(p, p.Greeting.NewTerm) {
			r.RaiseTerm(p.Greeting.NewTerm)
		}
	}
	if r.Standing() != replica.Sound || r.Synced() == 0 || r.ReplicaID() == 0 || r.Rebooted() && !c.guard(c.rules()) {
		return
	}
	if !r.Started() {
		r.SitOut(c.roll.highestTerm()) // so that it helps no leader which its original helped to depose, or beat
		r.Start()
	}
}

// guard weighs the answers to a reboot, and reports whether the replica may take part. It then
// supports no candidate below the vote guard, however long the holder with that log stays away.
func (c *Check) guard(v *view.View) bool {
	r := c.member.Replica
	if r.Excused() {
		c.clear()
		return true
	}
	for _, p := range c.peers.All {
		// A newer view may have fewer holders away, and is on its way.
		if member := v.MemberByKey(p.Key); member != nil && c.answers(p) && p.Greeting.View <= v.Height {
			c.roll.hear(member.ID, &p.Greeting)
		}
	}
	if c.clearedByKeeper() {
		c.member.Env.Log("the keeper of this disk's farewell has cleared it")
		c.clear()
		return true
	}
	if !r.Started() && c.SilentKeeper() != "" {
		return false
	}
	// The owner may have stopped trusting reboots since this disk last heard, and those who answer would know.
	if v.Settings.TrustReboots && !r.Started() && !v.Holders.Majority(func(replicaID uint64) bool {
		member := v.MemberByReplica(replicaID)
		return replicaID == r.ReplicaID() || member != nil && c.roll.first.has(member.ID)
	}) {
		return false
	}
	if !r.Started() && len(silentStandbys(v, r.ReplicaID(), c.roll.first.has)) > 0 {
		return false
	}
	voteGuard, known := c.roll.voteGuard(v, r.ReplicaID())
	if (!known || r.Last().Before(voteGuard)) && c.roll.gainsByNewTerm(v, r.ReplicaID()) && c.outOfPatience(v) {
		c.roll.nameTerm(r.Term())
		c.member.Env.Log("asking the holders for a new term, since this machine has rebooted and cannot hear from all of them", "term", c.roll.newTerm)
	}
	// The home may pay a blind holder's term no heed, and could then never lead it again. So that one enters it only once the second round can count.
	if !r.Blind() || enough(v, r.ReplicaID(), c.roll.second.has) {
		r.RaiseTerm(c.roll.newTerm)
	}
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

// outOfPatience reports whether the second round is worth the election that it costs. It is not while the first
// may soon be complete, or while a leader is bringing this replica up to its vote guard.
func (c *Check) outOfPatience(v *view.View) bool {
	r, longest := c.member.Replica, c.longestLog()
	led := slices.ContainsFunc(c.peers.All, func(p *peers.Peer) bool {
		return p.ReplicaID != 0 && p.Greeting.Started && p.Greeting.Ballot == msg.Ballot{}
	})
	if c.patientUntil == 0 || led && r.Started() {
		c.patientUntil = c.member.Now + timing.RollCallWait(c.peers.LongestTrip(v.Holders))
	}
	expected := func(id view.MemberID) bool {
		p := c.peers.ByKey(v.Member(id).Key)
		return c.roll.first.upTo(longest)(id) || p != nil && p.Up
	}
	return !led && !complete(v, r.ReplicaID(), expected) || c.member.Due(c.patientUntil)
}

// longestLog is the end of this member's log, or of the longest in reach that could lead or be fetched. A standby's may
// be longer still, but it never stands, and only a leader hands entries on.
func (c *Check) longestLog() replica.Position {
	longest, holders := c.member.Replica.Last(), c.member.View().Holders
	for _, p := range c.peers.All {
		if p.ReplicaID != 0 && holders.Votes(p.ReplicaID) && longest.Before(p.Greeting.Last) {
			longest = p.Greeting.Last
		}
	}
	return longest
}

// NewTerm is the term that this member's roll call asks the others to save, or 0.
func (c *Check) NewTerm() uint64 {
	if !c.member.Replica.Rebooted() {
		return 0
	}
	return c.roll.newTerm
}

// clear ends the wait after a reboot. A lone holder stays torn until its leader has saved the report, so that no restart can hide the loss.
func (c *Check) clear() {
	r := c.member.Replica
	switch c.member.LostWrite = r.Torn() && !c.torn(); {
	case !c.member.LostWrite:
		r.Clear()
	case r.Excused():
		return
	default:
		r.Excuse()
	}
	c.member.WakeAt(c.member.Now)
}

// Awaits names the holders without which this member's replica cannot count, and that cannot answer just now.
func (c *Check) Awaits() string {
	r := c.member.Replica
	if r == nil || !r.Rebooted() {
		return ""
	}
	v, longest := c.rules(), c.longestLog()
	if r.Started() && !longest.Before(r.VoteGuard()) {
		return ""
	}
	present := func(id view.MemberID) bool {
		p := c.peers.ByKey(v.Member(id).Key)
		return p != nil && c.answers(p)
	}
	answering := func(id view.MemberID) bool { return c.roll.first.upTo(longest)(id) || present(id) }
	if standbys := silentStandbys(v, r.ReplicaID(), answering); len(standbys) > 0 {
		return strings.Join(standbys, " and ")
	}
	if keeper := c.SilentKeeper(); keeper != "" { // whose answer is needed, and may be enough
		if present(v.MemberByName(keeper).ID) {
			return ""
		}
		return keeper
	}
	names := strings.Join(c.roll.awaits(v, r.ReplicaID(), longest, present), " or ")
	if names != "" && c.torn() {
		names += " (with the data that it had, since the last write before the reboot is unreadable)"
	}
	return names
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
