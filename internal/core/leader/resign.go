package leader

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// successorLag is how many entries behind a holder may be and still be handed the lead.
const successorLag = 64

// ReasonToResign says why the Body is better off with another leader, or with none. Otherwise it is empty.
func (l *Leader) ReasonToResign() string {
	m := l.member
	if doubt := l.doubt(); doubt != "" {
		l.election.Wedged()
		return doubt
	}
	switch {
	case l.broken:
		return "its log is not as it expected"
	case l.savedDispute:
		return "the holders' states differ"
	case m.Stalled():
		return "its disk has stalled"
	case !l.saved.View.Holders.Majority(l.peers.Ready) && l.awaitedDisks() == nil:
		return "no majority is in touch"
	case l.speculative == nil && !m.Clogged():
		return ""
	case l.rested() && l.outpaced():
		m.Lag.Yield(m.Now)
		return "another holder has more time"
	}
	priority := l.election.Priority()
	// A leader that only stands in is doing no harm, so it waits until the better holder has settled.
	better := func(p *peers.Peer) bool {
		return p.Greeting.Priority > priority && (priority < msg.Modest || p.Greeting.Lag < lag.Slow && m.Due(p.SettledAt()))
	}
	// A hand-over can fail, as when the last entries are still on their way. The Body is served before the next.
	if priority < msg.Willing && l.hasSuccessor(better) && (priority == msg.Unable || m.Due(l.peers.YieldsAt) && (m.Condition.Leaving || l.rested())) {
		l.peers.YieldsAt = m.Now + timing.SteadyTime
		return "another holder is fitter"
	}
	if l.deployed && l.running != 0 && l.rested() && l.yieldsToWork(priority) {
		return "a deploy has put the work elsewhere"
	}
	return ""
}

// doubt says why this member may itself be what holds the Body up, or is empty.
func (l *Leader) doubt() string {
	anybody := func(*peers.Peer) bool { return true }
	switch {
	case l.deaf():
		return "it hears no holder"
	case l.wedged():
		return "its links keep breaking"
	case l.withholdsBlobs():
		return "its disk holds up large values"
	case l.limping() && l.hasSuccessor(anybody):
		return "its commits keep stalling"
	case l.brokerReported && l.hasSuccessor(anybody) && l.election.YieldsForBroker():
		return "its MQTT broker has failed"
	}
	return ""
}

// yieldsToWork reports whether the lead should move to where a deploy has put the work, since that pauses the Body anyway.
// A member that has only just joined is waited for. So is the end of a change of holders, amid which another would often be elected.
func (l *Leader) yieldsToWork(priority msg.Priority) bool {
	v := l.speculative.View
	if l.reconfiguring || len(v.Holders.Outgoing) > 0 {
		return false
	}
	busier := func(p *peers.Peer) bool { return l.election.Load(p.Key) > 2*l.election.Load(l.member.Key) }
	l.deployed = slices.ContainsFunc(l.peers.All, func(p *peers.Peer) bool {
		member := v.MemberByKey(p.Key)
		return member != nil && member.Stores() && p.Greeting.Priority != msg.Wary && busier(p)
	})
	return l.hasSuccessor(func(p *peers.Peer) bool { return p.Greeting.Priority >= max(priority, msg.Modest) && busier(p) })
}

// hasSuccessor reports whether a suitable holder could lead now. One that lacks entries of an
// earlier term could not: it would lose to this member, which would win and resign again and again.
func (l *Leader) hasSuccessor(suitable func(*peers.Peer) bool) (found bool) {
	m := l.member
	m.Replica.Progress(func(replicaID, match uint64, flowing bool) {
		p := l.peers.WithReplica(replicaID)
		found = found || p != nil && !p.Blind && p.Greeting.Ready && flowing && suitable(p) &&
			match >= l.openedIndex && match+successorLag >= l.saved.Index && slices.Contains(l.saved.View.Holders.Voters, replicaID)
	})
	return found
}

// wedged reports whether this leader's links keep coming back but carry nothing, as when they
// pass only small packets. A link that is merely slow stays up, and is waited for. So is a copy
// that a loss has made necessary, since the next leader could only carry it on, unless a link breaks again.
// While a majority has stayed in touch the commit is only slow, and another leader would wait for the same holders.
func (l *Leader) wedged() bool {
	m, since := l.member, max(l.progressAt, l.pace.LaggedAt)
	for _, p := range l.peers.All {
		if p.ReplicaID != 0 && p.LostAt <= l.progressAt { // a holder that was not there before is given its own time
			since = max(since, p.GreetedAt)
		}
	}
	if l.speculative != nil && len(l.waiters) == 0 || !m.Due(since+timing.Wedge(l.peers.LongestTrip(l.saved.View.Holders)+m.Replica.WriteTime(m.Now))) {
		return false
	}
	kept := func(replicaID uint64) bool {
		p := l.peers.WithReplica(replicaID)
		return l.peers.Ready(replicaID) && (p == nil || p.LostAt <= l.progressAt)
	}
	return !l.saved.View.Holders.Majority(kept) && slices.ContainsFunc(l.peers.All, func(p *peers.Peer) bool {
		member := l.saved.View.MemberByKey(p.Key)
		broke := p.LostAt > l.progressAt && p.Losses > 0 && (p.Up && p.Losses > 1 || !m.Replica.SendingSnapshot())
		return broke && member != nil && l.saved.View.Holders.Votes(member.ReplicaID)
	})
}

// withholdsBlobs reports whether this disk has stalled on blobs that no majority in reach can save without it.
// Another leader may reach more holders. A blind one is no help, since it is supplied from this disk.
func (l *Leader) withholdsBlobs() bool {
	m := l.member
	since, waits := m.Blobs.Waiting()
	other := func(replicaID uint64) bool {
		return replicaID != m.Replica.ReplicaID() && l.peers.Ready(replicaID) && !l.saved.View.Blinded(replicaID)
	}
	return waits && len(l.saved.Reserved) > 0 && len(l.saved.View.Holders.Voters) > 1 && !l.saved.View.Holders.Majority(other) &&
		m.Due(max(since, l.electedAt)+timing.StallTime)
}

// Resign proposes what has been gathered, and steps down.
func (l *Leader) Resign() {
	l.propose()
	l.Flush()
	l.member.Replica.Advance()
	l.member.Replica.Resign()
}
