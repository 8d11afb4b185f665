package leader

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// away lists the holders that cannot vote or write just now.
func (l *Leader) away(holders view.Holders) (replicas []uint64) {
	for _, replicaID := range slices.Concat(holders.Voters, holders.Outgoing) {
		if !l.atWork(replicaID) && !slices.Contains(replicas, replicaID) {
			replicas = append(replicas, replicaID)
		}
	}
	return replicas
}

// atWork counts a holder that is in touch and waits only for the answers to its reboot. It is ready a
// round trip later, and a second plan for that would throw away the first one's work.
func (l *Leader) atWork(replicaID uint64) bool {
	p := l.peers.WithReplica(replicaID)
	return l.peers.Ready(replicaID) || p != nil && p.Greeting.Rebooted && !p.Greeting.Started || p != nil && l.stallsBriefly(p)
}

// stallsBriefly reports whether a holder's disk has only just come to count as stalled. A disk that comes
// and goes would otherwise cost two plans each time.
func (l *Leader) stallsBriefly(p *peers.Peer) bool {
	since, absent := l.steward.Absent(p.ReplicaID)
	return p.Greeting.Started && !slices.Contains(l.speculative.View.Plan.Away, p.ReplicaID) && (!absent || !l.member.Due(since+timing.StallTime))
}

// awaitedDisks names the holders in touch whose stalled disks are all that this leader lacks for a majority, provided that
// no other leader could do without them. An election would wait for the same disks several times over, and begin any copy again.
func (l *Leader) awaitedDisks() (names []string) {
	v, own := l.saved.View, l.member.Replica.ReplicaID()
	stalled := func(replicaID uint64) bool {
		p := l.peers.WithReplica(replicaID)
		return p != nil && !p.Blind && !p.Greeting.Ready && p.Greeting.Started && p.Greeting.Disk == msg.DiskStalled
	}
	if v.Holders.Majority(l.peers.Ready) || !v.Holders.Majority(func(id uint64) bool { return l.peers.Ready(id) || stalled(id) }) ||
		v.Holders.Majority(func(id uint64) bool { return id != own && !stalled(id) }) {
		return nil
	}
	for _, holder := range v.Roster().All() {
		if stalled(holder.ReplicaID) {
			names = append(names, holder.Name)
		}
	}
	return names
}

// pollAway follows the stalls that last, and a remote holder's absence.
func (l *Leader) pollAway() {
	for _, p := range l.peers.All {
		if !p.Greeting.Ready && (p.Greeting.Started || l.speculative.View.Owner(p.Key) == nil) {
			l.reviewAway(p)
		}
	}
}

// reviewAway asks for a plan if the last one is wrong about whether a peer is away. Most such changes
// bring a plan anyway, but not those of a disk alone.
func (l *Leader) reviewAway(p *peers.Peer) {
	if l.speculative == nil {
		return
	}
	view := l.speculative.View
	member := view.MemberByKey(p.Key)
	if member == nil || !view.Holders.Votes(member.ReplicaID) {
		return
	}
	switch ready, away := l.atWork(member.ReplicaID), slices.Contains(view.Plan.Away, member.ReplicaID); {
	case ready && away:
		l.replanForReturn(member, p, timing.MaxReturnDelay) // until then, a reboot does not wait for it
	case !ready && !away && l.planDue == timing.Never && len(l.idle.causes) == 0 && (!member.Remote || l.missesRemote(p)):
		l.replanAtLeisure(member.Name+" cannot save", 0, timing.Never)
	}
}

// missesRemote reports whether a remote holder's absence is worth a plan. It runs nothing, and thousands of homes lose it at
// one moment. So only two things are: the lax roll call, and a holder that the other hosts would take to be at work, since it is in touch.
func (l *Leader) missesRemote(p *peers.Peer) bool {
	return l.speculative.View.Settings.LaxRollCall || p.Present() && l.member.Due(p.GreetedAt+timing.SwapAfter)
}

// replanForReturn rests for at most so long, unless the plan can be put off.
func (l *Leader) replanForReturn(member *view.Member, p *peers.Peer, most time.Duration) {
	if cause := member.Name + " is up"; !l.putsOff(cause, idleReturnDelay) {
		l.replanAtLeisure(cause, returnDelay(p), most)
	}
}

// returnDelay is how long a member that is back waits for a plan.
func returnDelay(p *peers.Peer) time.Duration {
	return min(timing.ReturnDelay<<min(p.Losses, 16), timing.MaxReturnDelay)
}
