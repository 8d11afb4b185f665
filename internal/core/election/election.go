// Package election decides when a holder campaigns. Raft decides who wins, so nothing here bears on safety.
//
// The caller passes Raft's messages through it, so that a pre-vote can be held back, and polls it while a
// started replica has no leader.
package election

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// Election is one holder's part in choosing leaders.
type Election struct {
	member *local.Member
	peers  *peers.Set
	campaign
}

// campaign is the state of a holder that has no leader.
type campaign struct {
	running bool
	// since is when it began to wait for its turn or, once contested, when it last campaigned or voted.
	since     time.Duration
	contested bool
	backoff   time.Duration
	luck      float64
	// asked is set during its own pre-vote, and first if nothing came before that.
	asked, first bool
	term         uint64
	due          time.Duration
}

// New returns an Election that is not campaigning.
func New(m *local.Member, set *peers.Set) *Election { return &Election{member: m, peers: set} }

// Reset forgets the campaigns so far, so that the next is not backed off.
func (e *Election) Reset() { e.campaign = campaign{} }

// Wedged says that this member's links let it down as leader.
func (e *Election) Wedged() { e.peers.Me.Stumble(e.member.Now) }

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
	fit := saved != nil && member != nil && member.MayHold() && !e.member.Condition.Leaving &&
		slices.Contains(saved.View.Holders.Voters, e.member.Replica.ReplicaID())
	switch {
	case e.member.Clogged():
		return msg.Unable
	case !fit || e.Shaky() && e.member.Now-e.peers.Me.LostAt < timing.FreshDoubt:
		return msg.Unwilling
	case e.Shaky() || e.member.Replica.Slow() || e.member.Condition.Full:
		return msg.Wary
	case !member.Stores() || len(member.Addrs) == 0:
		return msg.Modest
	}
	return msg.Willing
}

// End is what the member announces of its log: where that ends, if it has no leader.
func (e *Election) End() replica.Position {
	if r := e.member.Replica; r.Started() && !r.Rebooted() && !e.Led() {
		return r.End()
	}
	return replica.Position{}
}

// Receive passes a message to the replica, unless it is a pre-vote that must wait.
func (e *Election) Receive(p *peers.Peer, message []byte) {
	switch {
	case e.member.Replica == nil || p.ReplicaID == 0:
	case replica.IsPreVote(message) && e.Led():
		// The candidate may only have noticed the leader's loss first. If so, it need not ask again.
		p.PreVote = message
	case replica.IsPreVote(message) && e.crosses(p):
	default:
		e.member.Replica.Receive(p.ReplicaID, message)
	}
}

// crosses reports whether a pre-vote has crossed this member's own, and comes from a holder that should
// give way. If each granted the other's, the vote would be split.
func (e *Election) crosses(p *peers.Peer) bool {
	m, end := e.member, p.Greeting.End
	return e.running && e.asked && m.Env.Now() < e.since+p.RoundTrip(m.Now) && end.Index != 0 && !m.Replica.End().Before(end) &&
		cmp.Or(cmp.Compare(p.Greeting.Priority, e.Priority()), cmp.Compare(m.Replica.ReplicaID(), p.ReplicaID)) < 0
}

// Poll campaigns if that is due. It is for a started replica that is not Led.
func (e *Election) Poll() {
	r := e.member.Replica
	r.LearnJoint(e.member.View())
	// An outgoing holder stands even if it has heard that it is out: its log may be the only one
	// that can win among those who have not.
	saved := e.member.Saved()
	if saved == nil || !saved.View.Holders.Votes(r.ReplicaID()) || e.member.View().Retired(r.ReplicaID()) && len(saved.View.Holders.Outgoing) == 0 ||
		e.member.Stalled() || !saved.View.Holders.Majority(e.peers.Ready) {
		e.Reset()
	} else if !e.running {
		e.campaign = campaign{running: true, since: e.member.Now, term: r.Term(), backoff: timing.FirstBackoff}
	}
	for _, p := range e.peers.All {
		if held := p.PreVote; held != nil {
			p.PreVote = nil
			r.Receive(p.ReplicaID, held)
		}
	}
	if !e.running {
		return
	}
	if r.Term() != e.term { // a candidate is past its pre-vote, and may win without this holder
		e.term = r.Term()
		e.contest()
	}
	if e.member.Now >= e.next(saved.View.Holders) {
		if e.contested {
			e.backoff = min(2*e.backoff, timing.MaxBackoff)
		}
		first := !e.contested
		e.contest()
		e.asked, e.first = true, first
		e.member.Env.Log("standing for election", "term", r.Term()+1, "first", first)
		r.Campaign()
	}
	e.due = e.next(saved.View.Holders)
	// A holder that has announced a log no longer than this one has as good as granted the pre-vote,
	// unless it has been in a newer term than its last entry, whose winner may be about to speak.
	for _, p := range e.peers.All {
		if end := p.Greeting.End; e.first && p.ReplicaID != 0 && end.Term == r.Term() && p.Greeting.Term == r.Term() && !r.End().Before(end) {
			r.PresumePreVote(p.ReplicaID)
		}
	}
}

// next is when to campaign, by what is known now.
func (e *Election) next(holders ledger.Holders) time.Duration {
	if e.contested {
		// A vote is saved before it counts, so a campaign that is cut short of that can only be followed by another.
		backoff := max(e.backoff, 2*e.member.Replica.WriteTime(e.member.Now))
		return e.since + timing.Campaign(min(backoff, timing.MaxBackoff), e.peers.LongestTrip(holders), e.luck)
	}
	return e.since + e.turn(holders)
}

// Won spares the holders that are known to be behind a probe that they would reject.
func (e *Election) Won() {
	for _, p := range e.peers.All {
		if p.ReplicaID != 0 && p.Greeting.End.Index != 0 {
			e.member.Replica.PresumeBehind(p.ReplicaID, p.Greeting.End)
		}
	}
}

// Wake asks for a round when the next campaign is due.
func (e *Election) Wake() {
	if e.running {
		e.member.WakeAt(e.due)
	}
}

// turn is how long this member lets others campaign first. All rank the holders alike: those whose
// logs can win, by priority, then the most prompt, then the one with the most components.
func (e *Election) turn(holders ledger.Holders) time.Duration {
	r := e.member.Replica
	priority, load, hopeless := e.Priority(), e.Load(e.member.Key), !e.mayWin(holders, r.End())
	keener, ahead := 0, 0
	for _, p := range e.peers.All {
		switch end := p.Greeting.End; {
		case p.ReplicaID == 0 || !holders.Votes(p.ReplicaID) || !p.Greeting.Ready || end.Index != 0 && !e.mayWin(holders, end):
		case p.Greeting.Isolated && e.member.Due(p.GreetedAt+p.RoundTrip(e.member.Now)): // a new contact may only not have been greeted yet
		case p.Greeting.Priority > priority:
			keener++
		case hopeless || p.Greeting.Priority == priority && cmp.Or(cmp.Compare(p.Greeting.Lag, e.member.Lag.Announced(e.member.Now)), load-e.Load(p.Key), cmp.Compare(p.ReplicaID, r.ReplicaID())) < 0:
			ahead++
		}
	}
	return timing.Turn(keener, ahead, e.peers.LongestTrip(holders))
}

// mayWin reports whether a majority might vote for a log that ends here.
func (e *Election) mayWin(holders ledger.Holders, end replica.Position) bool {
	return holders.Majority(func(replicaID uint64) bool {
		if replicaID == e.member.Replica.ReplicaID() {
			return !end.Before(e.member.Replica.End())
		}
		return e.peers.Ready(replicaID) && !end.Before(e.peers.WithReplica(replicaID).Greeting.End)
	})
}

// Load counts the components that the plan places on a member.
func (e *Election) Load(key ident.Key) int {
	view := e.member.View()
	member := view.MemberByKey(key)
	on := slices.IndexFunc(view.Plan.Hosts, func(host ledger.Host) bool { return member != nil && host.Member == member.ID })
	if on < 0 {
		return 0
	}
	return bytes.Count(view.Plan.Placement, []byte{byte(on + 1)})
}

func (e *Election) contest() {
	e.since, e.contested, e.asked, e.first = e.member.Now, true, false, false
	e.luck = float64(e.member.Env.Random()%1024) / 1024
}

// Voted gives a candidate that this holder has agreed to time to win.
func (e *Election) Voted(granted bool) {
	if e.running && granted {
		e.contest()
	}
}
