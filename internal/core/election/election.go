// Package election decides when a holder campaigns. Raft decides who wins, so nothing here bears on safety.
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
	due     time.Duration
	backoff time.Duration
	// tried is set once this member has campaigned.
	tried bool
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
	return e.member.Replica.Leading() != 0 || p != nil && p.Seat != 0 && p.Greeting.Leading >= e.member.Replica.Term()
}

// Priority is how much this member would like to lead.
func (e *Election) Priority() msg.Priority {
	saved, member := e.member.Saved(), e.member.View().Member(e.member.Self.Member)
	fit := saved != nil && member != nil && member.MayHold() && !e.member.Condition.Leaving && !e.member.Clogged() &&
		slices.Contains(saved.View.Holders.Voters, e.member.Replica.Seat()) && (len(member.Addrs) > 0 || !dialable(saved.View))
	switch {
	case !fit || e.Shaky() && e.member.Now-e.peers.Me.LostAt < timing.FreshDoubt:
		return msg.Unwilling
	case e.Shaky() || e.member.Replica.Slow() || e.member.Condition.Full:
		return msg.Wary
	case !member.Stores():
		return msg.Modest
	}
	return msg.Willing
}

// dialable reports whether some holder can be dialled. A holder that only dials out then leaves
// the lead to it, because other such members could not reach a leader that has no address.
func dialable(view *ledger.View) bool {
	return slices.ContainsFunc(view.Members, func(member ledger.Member) bool {
		return len(member.Addrs) > 0 && slices.Contains(view.Holders.Voters, member.Seat)
	})
}

// Receive passes a message to the replica, unless it is a pre-vote that must wait.
func (e *Election) Receive(p *peers.Peer, message []byte) {
	switch {
	case e.member.Replica == nil || p.Seat == 0:
	case replica.IsPreVote(message) && e.Led():
		// The candidate may only have noticed the leader's loss first. If so, it need not ask again.
		p.PreVote = message
	default:
		e.member.Replica.Receive(p.Seat, message)
	}
}

// Poll campaigns if that is due. It is for a started replica that is not Led.
func (e *Election) Poll() {
	r := e.member.Replica
	// An outgoing holder stands even if it has heard that it is out: its log may be the only one
	// that can win among those who have not.
	saved := e.member.Saved()
	if saved == nil || !saved.View.Holders.Votes(r.Seat()) || e.member.View().Retired(r.Seat()) && len(saved.View.Holders.Outgoing) == 0 ||
		e.member.Stalled() || !saved.View.Holders.Majority(e.peers.Ready) {
		e.Reset()
	} else if !e.running {
		e.campaign = campaign{running: true, due: e.member.Now + e.turn(saved.View.Holders), backoff: timing.FirstBackoff}
	}
	for _, p := range e.peers.All {
		if held := p.PreVote; held != nil {
			p.PreVote = nil
			r.Receive(p.Seat, held)
		}
	}
	if e.running && e.member.Due(e.due) {
		e.tried = true
		e.postpone()
		e.backoff = min(2*e.backoff, timing.MaxBackoff)
		r.Campaign()
	}
}

// Wake asks for a round when the next campaign is due.
func (e *Election) Wake() {
	if e.running {
		e.member.WakeAt(e.due)
	}
}

// turn is how long this member lets others campaign first.
func (e *Election) turn(holders ledger.Holders) (wait time.Duration) {
	priority, load := e.Priority(), e.Load(e.member.Key)
	for _, p := range e.peers.All {
		if p.Seat == 0 || !holders.Votes(p.Seat) || !p.Greeting.Ready {
			continue
		}
		if p.Greeting.Priority > priority {
			wait += timing.Reluctance
		} else if p.Greeting.Priority == priority && cmp.Or(load-e.Load(p.Key), cmp.Compare(p.Seat, e.member.Replica.Seat())) < 0 {
			wait += timing.Stagger
		}
	}
	return wait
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

func (e *Election) postpone() {
	wait := e.backoff + time.Duration(e.member.Env.Random()%uint64(e.backoff))
	e.due = max(e.due, e.member.Now+wait)
}

// Voted gives a candidate time to win. If it cannot, its log is behind this one, which should try.
func (e *Election) Voted(granted bool) {
	switch {
	case !e.running:
	case granted:
		e.postpone()
	case !e.tried && e.Priority() >= msg.Modest:
		e.due = min(e.due, e.member.Now)
	}
}
