package body

import (
	"slices"
	"time"
)

const (
	// wedgeTime without a commit makes the leader resign, if links to holders have broken meanwhile.
	wedgeTime = time.Second
	// successorLag is how many entries behind a holder may be and still be handed the lead.
	successorLag = 64
)

// shouldResign reports whether the Body is better off with another leader, or with none.
func (l *leader) shouldResign() bool {
	m := l.member
	if l.wedged() {
		m.shakyUntil = m.now + unsteadyFor
		return true
	}
	if l.broken || m.stalled() || !l.saved.View.Holders.Majority(m.ready) {
		return true
	}
	if l.tip == nil {
		return false
	}
	if will := m.will(); will < willing {
		return l.hasSuccessor(will+1, 0)
	}
	// A deploy pauses the Body anyway, so that is when the lead moves to where the work is.
	deployed := l.deployed && l.running != 0
	l.deployed = l.deployed && !deployed
	return deployed && l.hasSuccessor(willing, 2*m.load(m.config.Key)+1)
}

// hasSuccessor reports whether another holder, with at least this will and this many components, could lead now.
func (l *leader) hasSuccessor(will will, load int) (found bool) {
	m := l.member
	m.replica.Progress(func(seat, match uint64, flowing bool) {
		p := m.inSeat(seat)
		found = found || p != nil && p.greeting.Will >= will && p.greeting.Ready && flowing && m.load(p.key) >= load &&
			match+successorLag >= l.saved.Index && slices.Contains(l.saved.View.Holders.Voters, seat)
	})
	return found
}

// wedged reports whether this leader's links keep coming back but carry nothing, as when they
// pass only small packets. A link that is merely slow stays up, and is waited for. So is a copy
// that a loss has made necessary, since the next leader could only carry it on.
func (l *leader) wedged() bool {
	m := l.member
	if l.tip != nil && len(l.waiters) == 0 || !m.due(l.progressAt+wedgeTime) {
		return false
	}
	return slices.ContainsFunc(m.peers, func(p *peer) bool {
		member := l.saved.View.MemberByKey(p.key)
		broke := p.lostAt > l.progressAt && p.losses > 0 && (p.up || !m.replica.SendingCopy())
		return broke && member != nil && l.saved.View.Holders.Votes(member.Seat)
	})
}

func (m *Member) resign() {
	m.leader.propose()
	m.leader.flush()
	m.replica.Advance()
	m.replica.Resign()
	m.advance()
	m.wakeAt(m.now)
}
