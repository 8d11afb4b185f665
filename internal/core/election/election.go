// Package election decides when a holder campaigns. Raft decides who wins, so nothing here bears on safety.
//
// A holder without a leader announces a ballot: where its log ends, and whether it is free to vote. That is
// a pre-vote that stands until it is withdrawn, so none is asked for or lost. All rank the holders alike, and
// the first stands as soon as a majority is free. Timers only cover a holder that does not do its part.
//
// The caller polls it while a started replica has no leader.
package election

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/tunnel"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Election is one holder's part in choosing leaders.
type Election struct {
	member *local.Facts
	peers  *peers.Set
	router *tunnel.Router
	reach  comparison
	// brokerYieldsAt is when this holder may next give up the lead because its MQTT broker has failed.
	brokerYieldsAt time.Duration
	campaign
}

// campaign is the state of a holder that has no leader.
type campaign struct {
	// standing is the term for which it has been a candidate since stoodAt, or 0.
	standing uint64
	stoodAt  time.Duration
	// failed counts its campaigns that ran out of time.
	failed int
	// While waiting is set, a majority has been free since freeAt.
	waiting bool
	freeAt  time.Duration
	// askAt is when it may next ask what is committed.
	askAt time.Duration
	// toldFailure is set once the operator has been told that a fetch fails.
	toldFailure bool
}

// New returns an Election that is not campaigning.
func New(m *local.Facts, set *peers.Set, router *tunnel.Router) *Election {
	return &Election{member: m, peers: set, router: router}
}

// Reset forgets the campaigns so far.
func (e *Election) Reset() {
	e.campaign = campaign{}
	e.member.Replica.EndFetch()
}

// Wedged says that this member's links let it down as leader.
func (e *Election) Wedged() { e.peers.Me.Stumble(e.member.Now) }

// YieldsForBroker reports whether a leader whose MQTT broker has failed is to step down now. It says so once a minute at most,
// since the next leader's may fail too.
func (e *Election) YieldsForBroker() bool {
	if !e.member.Due(e.brokerYieldsAt) {
		return false
	}
	e.brokerYieldsAt = e.member.Now + time.Minute
	return true
}

// Shaky reports whether the member doubts its own links.
func (e *Election) Shaky() bool { return e.peers.Me.Shakiness(e.member.Now) > 0 }

// Led reports whether this replica has a leader that it could follow, or is one.
func (e *Election) Led() bool {
	p := e.peers.Leading()
	return e.member.Replica.Leading() != 0 || p != nil && p.ReplicaID != 0 && p.Greeting.Leading >= e.member.Replica.Term()
}

// Priority is how much this member would like to lead.
func (e *Election) Priority() msg.Priority {
	saved, member := e.member.Saved(), e.member.View().Member(e.member.Self.Member)
	// Only one of the new holders ends a change, even if it is to leave next.
	fit := saved != nil && member != nil && (member.MayHold() || len(saved.View.Holders.Outgoing) > 0) && !e.member.Condition.Leaving &&
		slices.Contains(saved.View.Holders.Voters, e.member.Replica.ReplicaID())
	switch {
	case e.member.Clogged() || e.member.Replica.LacksSegments():
		return msg.Unable
	case !fit || member.Remote || e.crawls() || e.Shaky() && e.member.Now-e.peers.Me.LostAt < timing.FreshDoubt:
		return msg.Unwilling
	case e.Shaky() || e.member.Replica.Slow() || e.member.Condition.Full || e.member.Condition.Outside || e.reach.outreached || !member.MayHold() || e.member.View().Sleeps(member):
		return msg.Wary
	case !member.Stores() || len(member.Addrs) == 0:
		return msg.Modest
	}
	return msg.Willing
}

// crawls reports whether this follower's writes take so long that its own would hold up a new term.
func (e *Election) crawls() bool {
	return !e.member.Leads && e.member.Replica.WriteTime(e.member.Now) >= timing.MaxBackoff
}

// Ballot is what the member announces of its part, which is nothing while it has a leader.
func (e *Election) Ballot() msg.Ballot {
	r := e.member.Replica
	if !r.Started() || e.Led() {
		return msg.Ballot{}
	}
	return msg.Ballot{
		End: r.End(), Guard: r.VoteGuard(), Vote: r.Vote(), Standing: e.standing, Free: e.free(), Indirect: e.tunnelled(),
		Abstains: !e.eligible() || !e.peers.SoundMajority(e.member.Saved().View.Holders), Failed: e.failed, Load: e.Load(e.member.Key),
	}
}

// tunnelled reports whether this member would need another to pass on its messages to any majority.
func (e *Election) tunnelled() bool {
	return !e.member.View().Holders.Majority(func(replicaID uint64) bool {
		p := e.peers.WithReplica(replicaID)
		if p == nil {
			return replicaID == e.member.Replica.ReplicaID()
		}
		_, tunnelled := e.router.Via(p.Key)
		return !tunnelled
	})
}

// eligible reports whether this member may stand. An outgoing holder does even if it has heard
// that it is out: its log may be the only one that can win among those who have not.
func (e *Election) eligible() bool {
	r, saved := e.member.Replica, e.member.Saved()
	return (e.member.MayLead() || e.mustPassOn()) && saved.View.Holders.Votes(r.ReplicaID()) && !e.member.Stalled() && !r.Last().Before(r.VoteGuard()) &&
		(!e.member.View().Retired(r.ReplicaID()) || len(saved.View.Holders.Outgoing) > 0)
}

// mustPassOn reports whether this member has to win for its log's sake, since none that could lead can win without that.
func (e *Election) mustPassOn() bool {
	return e.member.MayPassOn() && !slices.ContainsFunc(e.peers.All, func(p *peers.Peer) bool { return p.Greeting.Priority > msg.Unable && e.canWinInstead(p) })
}

// free reports whether no campaign is under way that this member knows of, and that another would spoil.
func (e *Election) free() bool {
	return e.standing == 0 && !e.savesVote() && !slices.ContainsFunc(e.peers.All, func(p *peers.Peer) bool {
		ballot := &p.Greeting.Ballot
		return p.ReplicaID != 0 && ballot.Standing >= max(e.member.Replica.Term(), 1) && !e.member.Due(p.StoodAt+e.patience(ballot.Failed))
	})
}

// savesVote reports whether a disk that still counts as working has yet to store this member's term.
func (e *Election) savesVote() bool {
	return e.member.Replica.SavedTerm() < e.member.Replica.Term() && !e.member.Stalled()
}

// awaitsSaves reports whether a majority has voted for this member, and some of them may still be saving that.
func (e *Election) awaitsSaves(holders view.Holders) bool {
	self := e.member.Replica.ReplicaID()
	backs := func(p *peers.Peer) bool { return p != nil && p.Greeting.Term == e.standing && p.Greeting.Vote == self }
	return holders.Majority(func(replicaID uint64) bool { return replicaID == self || backs(e.peers.WithReplica(replicaID)) }) &&
		(e.savesVote() || slices.ContainsFunc(e.peers.All, func(p *peers.Peer) bool { return backs(p) && !p.Greeting.Free }))
}

// patience is how long a campaign is given, after so many that failed.
func (e *Election) patience(failed int) time.Duration {
	// A vote is saved before it counts, so a campaign that is cut short of that can only be followed by another.
	backoff := max(timing.FirstBackoff<<min(failed, 16), 2*e.member.Replica.WriteTime(e.member.Now))
	return timing.Campaign(min(backoff, timing.MaxBackoff), e.peers.LongestTrip(e.member.View().Holders))
}

// Poll campaigns if that is due, and reports whether it did. It is for a started replica that is not Led.
func (e *Election) Poll() (stood bool) {
	m, r := e.member, e.member.Replica
	e.pollFetch()
	if r.LearnJoint(m.View()); !e.eligible() || !m.Saved().View.Holders.Majority(e.peers.Ready) {
		e.standing, e.waiting = 0, false
		return false
	}
	holders := m.Saved().View.Holders
	switch {
	case e.standing == 0:
	case r.Term() > e.standing || !holders.Majority(e.mayVote):
		e.standing = 0
	case slices.ContainsFunc(e.peers.All, e.rival) && m.Due(e.stoodAt+e.patience(e.failed)/2): // the vote is split
		e.standing = 0
	case m.Due(e.stoodAt+e.patience(e.failed)) && !e.awaitsYielder(holders) && !e.awaitsSaves(holders):
		e.standing, e.failed = 0, e.failed+1
	}
	if !e.free() {
		e.waiting = false
		return false
	}
	if !holders.Majority(e.wouldVote) {
		e.waiting = false
		e.askCommitted()
		return false
	}
	if !e.waiting {
		e.waiting, e.freeAt = true, m.Now
	}
	if stood = m.Due(e.freeAt + e.turn(holders)); stood {
		e.stand()
	}
	return stood
}

// awaitsYielder gives a campaign the longest patience if it needs the vote of a holder that would rather not lead.
// That one's disk may be far slower than this one's, and if it won instead it would only resign again.
func (e *Election) awaitsYielder(holders view.Holders) bool {
	least := min(e.Priority(), msg.Modest)
	return !holders.Majority(func(replicaID uint64) bool {
		p := e.peers.WithReplica(replicaID)
		return e.peers.Ready(replicaID) && (p == nil || p.Greeting.Priority >= least)
	}) && !e.member.Due(e.stoodAt+timing.Campaign(timing.MaxBackoff, e.peers.LongestTrip(holders)))
}

func (e *Election) rival(p *peers.Peer) bool { return p.Greeting.Standing == e.standing }

func (e *Election) stand() {
	m, term := e.member, e.member.Replica.Term()
	for _, p := range e.peers.All {
		if p.ReplicaID != 0 && e.peers.HeedsTerm(p, p.Greeting.Term) {
			term = max(term, p.Greeting.Term)
		}
	}
	e.standing, e.stoodAt, e.waiting = term+1, m.Now, false
	m.Env.Log("standing for election", "term", e.standing)
	m.Replica.Campaign(term)
	m.WakeAt(e.stoodAt + e.patience(e.failed))
}

// wouldVote reports whether a replica is free, and content with this member's log.
func (e *Election) wouldVote(replicaID uint64) bool {
	p := e.peers.WithReplica(replicaID)
	return p == nil && replicaID == e.member.Replica.ReplicaID() || p != nil && p.Greeting.Ready && p.Greeting.Free && accepts(p, e.member.Replica.End())
}

// mayVote reports whether this member's campaign has a replica's vote, or may yet get it.
func (e *Election) mayVote(replicaID uint64) bool {
	self, p := e.member.Replica.ReplicaID(), e.peers.WithReplica(replicaID)
	if p == nil {
		return replicaID == self
	}
	g := &p.Greeting
	return accepts(p, e.member.Replica.End()) && (g.Term < e.standing || g.Term == e.standing && (g.Vote == 0 || g.Vote == self))
}

// accepts reports whether a peer has said nothing against a log that ends here.
func accepts(p *peers.Peer, end replica.Position) bool {
	return !end.Before(p.Greeting.End) && !end.Before(p.Greeting.Guard)
}

// askCommitted is for a holder whose log is too short. It may be counting on holders that have left.
func (e *Election) askCommitted() {
	r := e.member.Replica
	ahead := func(p *peers.Peer) bool { return p.ReplicaID != 0 && p.Greeting.Free && r.End().Before(p.Greeting.End) }
	if !slices.ContainsFunc(e.peers.All, ahead) || !e.member.Due(e.askAt) {
		return
	}
	for _, p := range e.peers.All {
		if ahead(p) {
			r.AskCommitted(p.ReplicaID)
		}
	}
	e.askAt = e.member.Now + timing.Slack
	e.member.WakeAt(e.askAt)
}

// Won spares the holders that are known to be behind a probe that they would reject.
func (e *Election) Won() {
	for _, p := range e.peers.All {
		if p.ReplicaID != 0 && p.Greeting.End.Index != 0 {
			e.member.Replica.PresumeBehind(p.ReplicaID, p.Greeting.End)
		}
	}
}
