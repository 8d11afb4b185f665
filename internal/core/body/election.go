package body

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

const (
	// Holders campaign stagger apart, so that votes rarely split. The busiest goes first, because
	// values cross to and from a leader's own components for free.
	stagger = 30 * time.Millisecond
	// A holder that would rather not lead gives the others this long first.
	reluctance = 300 * time.Millisecond
	// freshDoubt is how long a leader that was wedged would rather that any other holder led.
	freshDoubt = 5 * time.Second
	// Each failed campaign doubles the wait, from firstBackoff, to suit slow links and disks.
	firstBackoff = 60 * time.Millisecond
	maxBackoff   = time.Second
	// A replica whose oldest write is older than stallTime counts as absent.
	stallTime = 2 * time.Second
)

// election is the state of a holder that has no leader.
type election struct {
	running bool
	due     time.Duration
	backoff time.Duration
	// tried is set once this member has campaigned.
	tried bool
}

// leadingPeer returns the peer that claims to lead the highest term, if any.
func (m *Member) leadingPeer() (best *peer) {
	for _, p := range m.peers {
		if p.present() && p.greeting.Leading != 0 && (best == nil || p.greeting.Leading > best.greeting.Leading) {
			best = p
		}
	}
	return best
}

// led reports whether this replica has a leader that it could follow, or is one.
func (m *Member) led() bool {
	p := m.leadingPeer()
	return m.replica.Leading() != 0 || p != nil && p.seat != 0 && p.greeting.Leading >= m.replica.Term()
}

func (m *Member) stalled() bool { return m.replica.Stalled(m.now) >= stallTime }

// will is how much a holder would like to lead.
type will int

const (
	unwilling will = iota
	// A wary holder doubts its own links, but not afresh. After a bad spell every holder may, and
	// the one whose links are failing now must still have someone to hand over to.
	wary
	willing
)

func (m *Member) will() will {
	saved, member := m.saved(), m.View().Member(m.self.Member)
	fit := saved != nil && member != nil && member.Stores() && !m.condition.Leaving &&
		slices.Contains(saved.View.Holders.Voters, m.replica.Seat()) && (len(member.Addrs) > 0 || !dialable(saved.View))
	switch doubt := m.shakyUntil - m.now; {
	case !fit || doubt > unsteadyFor-freshDoubt:
		return unwilling
	case doubt > 0:
		return wary
	}
	return willing
}

// dialable reports whether some holder can be dialled. A holder that only dials out then leaves
// the lead to it, because other such members could not reach a leader that has no address.
func dialable(view *ledger.View) bool {
	return slices.ContainsFunc(view.Members, func(member ledger.Member) bool {
		return len(member.Addrs) > 0 && slices.Contains(view.Holders.Voters, member.Seat)
	})
}

// ready reports whether the replica in a seat can vote and write at present.
func (m *Member) ready(seat uint64) bool {
	if seat == m.replica.Seat() {
		return !m.stalled()
	}
	p := m.inSeat(seat)
	return p != nil && p.greeting.Ready
}

func (m *Member) receiveReplica(p *peer, message []byte) {
	switch {
	case m.replica == nil || p.seat == 0:
	case replica.IsPreVote(message) && m.led():
		// The candidate may only have noticed the leader's loss first. If so, it need not ask again.
		p.preVote = message
	default:
		m.replica.Receive(p.seat, message)
	}
}

func (m *Member) pollElection() {
	r := m.replica
	if r == nil || !r.Started() || !m.active() {
		return
	}
	if waited := r.Stalled(m.now); waited > 0 && waited < stallTime {
		m.wakeAt(m.now + stallTime - waited)
	}
	if m.leader != nil && m.leader.shouldResign() {
		m.resign()
	}
	if m.led() {
		m.election, m.rollCall.lapsed = election{}, false
		return
	}
	// An outgoing holder stands even if it has heard that it is out: its log may be the only one
	// that can win among those who have not.
	saved := m.saved()
	if saved == nil || !saved.View.Holders.Votes(r.Seat()) || m.View().Retired(r.Seat()) && len(saved.View.Holders.Outgoing) == 0 ||
		m.stalled() || !saved.View.Holders.Majority(m.ready) {
		m.election = election{}
	} else if !m.election.running {
		m.election = election{running: true, due: m.now + m.turn(saved.View.Holders), backoff: firstBackoff}
	}
	for _, p := range m.peers {
		if held := p.preVote; held != nil {
			p.preVote = nil
			r.Receive(p.seat, held)
		}
	}
	if m.election.running && m.due(m.election.due) {
		m.election.tried = true
		m.postpone()
		m.election.backoff = min(2*m.election.backoff, maxBackoff)
		r.Campaign()
	}
	m.advance()
	if m.election.running {
		m.wakeAt(m.election.due)
	}
}

// turn is how long this member lets others campaign first.
func (m *Member) turn(holders ledger.Holders) (wait time.Duration) {
	will, load := m.will(), m.load(m.config.Key)
	for _, p := range m.peers {
		if p.seat == 0 || !holders.Votes(p.seat) || !p.greeting.Ready {
			continue
		}
		if p.greeting.Will > will {
			wait += reluctance
		} else if p.greeting.Will == will && cmp.Or(load-m.load(p.key), cmp.Compare(p.seat, m.replica.Seat())) < 0 {
			wait += stagger
		}
	}
	return wait
}

// load counts the components that the plan places on a member.
func (m *Member) load(key ident.Key) int {
	view := m.View()
	member := view.MemberByKey(key)
	on := slices.IndexFunc(view.Plan.Hosts, func(host ledger.Host) bool { return member != nil && host.Member == member.ID })
	if on < 0 {
		return 0
	}
	return bytes.Count(view.Plan.Placement, []byte{byte(on + 1)})
}

func (m *Member) postpone() {
	wait := m.election.backoff + time.Duration(m.env.Random()%uint64(m.election.backoff))
	m.election.due = max(m.election.due, m.now+wait)
}

// voted gives a candidate time to win. If it cannot, its log is behind this one, which should try.
func (m *Member) voted(granted bool) {
	switch {
	case !m.election.running:
	case granted:
		m.postpone()
	case !m.election.tried && m.will() == willing:
		m.election.due = min(m.election.due, m.now)
	}
}

// followRole makes the leader part exist exactly while Raft leads.
func (m *Member) followRole() {
	term := m.replica.Leading()
	if m.leader != nil && m.leader.term != term {
		m.env.Log("no longer leading", "term", m.leader.term)
		m.leader = nil
		m.wakeAt(m.now)
	}
	if m.leader == nil && term != 0 {
		m.env.Log("leading", "term", term)
		m.leader = newLeader(m, term)
	}
	// Once an entry of its own term is applied, so is everything before, and the log is known.
	if l := m.leader; l != nil && l.tip == nil && m.saved().Term == term {
		l.open()
		m.wakeAt(m.now)
	}
}
