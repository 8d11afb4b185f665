package body

import (
	"errors"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

const (
	// rollCallWait is how long a majority waits for the remaining members' evidence.
	rollCallWait = time.Second
	// floorFor bounds how long a longer log elsewhere can keep this replica out of elections.
	floorFor = 3 * time.Second
)

// rollCall keeps a starting replica out of Raft until its peers could have shown it to be behind.
type rollCall struct {
	majoritySince time.Duration
	majority      bool
	floorUntil    time.Duration
	// guarded is set from the roll call until the replica has caught up with a leader.
	guarded bool
	// lapsed is set from when the guard ran out of time instead, until there is a leader. The holders
	// have been backing off from campaigns that the floor stopped, and must now start afresh.
	lapsed bool
}

// examine checks a peer's greeting against this member's history and disk, and the other way
// round. It reports whether the peer must be told what was found.
func (m *Member) examine(p *peer) (tell bool) {
	g := &p.greeting
	if !g.Absent && !m.forked && m.contradicts(g) || (g.Diverges || g.Forked) && p.greeted {
		tell, p.diverges = !p.diverges, true
		m.fork()
		return tell
	}
	if r := m.replica; r != nil && r.Seat() != 0 && r.Standing() <= replica.Copied && !r.Covers(g.Witnesses) {
		m.retireSeat("another member has seen this disk further on, or under another boot")
	}
	p.seat = 0
	if !p.greeted || g.Seat == 0 || !m.maySit(p, g.Seat) {
		return false
	}
	if _, refuted := m.witnesses.Against(g.Seat, g.Chain); refuted {
		return true // our witness will show it that it is behind
	}
	p.seat = g.Seat
	m.witnesses.Accept(p.seat, g.Chain.Last())
	if m.replica != nil && !g.Started && p.keptAt == 0 {
		p.keptAt = m.saveBoots()
	}
	return false
}

// recollect has a starting member take a peer's word on the boots of the others. It may have been
// away for a clone's roll call, or cleared the clone from memory while its disk took no writes.
func (m *Member) recollect(from *peer) {
	if m.replica == nil || m.replica.Started() || !from.greeted || from.diverges {
		return
	}
	view := m.View()
	for _, witness := range from.greeting.Witnesses {
		if witness.Seat == m.replica.Seat() || view.Retired(witness.Seat) || !m.witnesses.Learn(witness) {
			continue
		}
		m.saveBoots()
		if p := m.inSeat(witness.Seat); p != nil && m.examine(p) {
			p.mustGreet = true
		}
	}
}

// saveBoots has the marks of new boots written, and returns the count of syncs at which they are.
func (m *Member) saveBoots() uint64 {
	m.bootsKeptAt = m.replica.SaveWitnesses()
	return m.bootsKeptAt
}

// keeps reports whether this member has a starting peer's mark as safe as it can have it. Until
// then it could restart, forget a clone, and accept the original again.
func (m *Member) keeps(p *peer) bool {
	return p.seat != 0 && (m.replica == nil || m.replica.Synced() >= p.keptAt) && len(m.unasked(p)) == 0
}

// contradicts reports whether a greeting's chain and this member's differ at the same height.
func (m *Member) contradicts(g *greeting) bool {
	if view := m.View(); view.Height == g.Height {
		return view.Head != g.Head
	}
	if saved := m.saved(); saved != nil {
		hash, kept := saved.HashAt(g.Height)
		return kept && hash != g.Head
	}
	return false
}

// maySit reports whether a peer can be in a seat, allowing for this member's view being old.
func (m *Member) maySit(p *peer, seat uint64) bool {
	view := m.View()
	member, holder := view.MemberByKey(p.key), view.MemberBySeat(seat)
	return member != nil && member.Seat <= seat && (holder == nil || holder == member)
}

// retireSeat gives up a replica that has gone back in time. The next boot asks for a new seat.
func (m *Member) retireSeat(reason string) {
	if !m.halting && !m.forked {
		m.env.Log("retiring this disk's seat", "seat", m.replica.Seat(), "reason", reason)
		m.halting = true
		m.replica.Condemn(replica.Behind, func() { m.restart(nil) })
		m.followRole()
	}
}

// fork stops a member that has met another history of its Body. Both are left as they are.
func (m *Member) fork() {
	if m.forked {
		return
	}
	m.env.Log("stopping: this Body has two histories")
	m.forked = true
	if m.replica != nil && m.replica.Seat() != 0 {
		m.replica.Condemn(replica.Forked, nil)
		m.followRole()
	}
}

// Vouch tells the member that its folder was only moved, so that its replica counts again.
func (m *Member) Vouch() error {
	if m.replica == nil || m.replica.Standing() != replica.Copied || !m.active() {
		return errors.New("this host's data does not look moved or copied, so there is nothing to vouch for")
	}
	m.halting = true
	m.replica.Vouch(func() { m.restart(nil) })
	return nil
}

func (m *Member) pollRollCall() {
	r, view := m.replica, m.View()
	if r == nil || !m.active() {
		return
	}
	// Only the boot that the log names may start a seat from nothing, and only once.
	if member := view.Member(m.self.Member); member.SeatBoot == m.self.Boot && member.Seat > r.Seat() {
		r.Take(member.Seat)
		m.rollCall, m.uplink.stale = rollCall{}, true
		m.followRole()
	}
	if r.Started() {
		m.guardElections(view)
		return
	}
	if r.Standing() != replica.Sound || r.Synced() == 0 || r.Seat() == 0 {
		return
	}
	if taken := view.Member(m.self.Member).SeatBoot == m.self.Boot; taken || m.rollCallDone(view) {
		m.rollCall.floorUntil, m.rollCall.guarded = m.now+floorFor, !taken
		if call := &m.rollCall; call.majority {
			// Time spent waiting for inquiries comes out of the floor's, to keep within five seconds.
			call.floorUntil = min(call.floorUntil, max(call.majoritySince+rollCallWait+floorFor, m.now+rollCallWait))
		}
		r.Start()
		m.guardElections(view)
	}
}

func (m *Member) rollCallDone(view *ledger.View) bool {
	everyone, everyHolder := true, true
	for i := range view.Members {
		if member := &view.Members[i]; member.ID != m.self.Member {
			p := m.peer(member.Key)
			answered := p != nil && p.greeted && p.greeting.Kept
			everyone, everyHolder = everyone && answered, everyHolder && (answered || !view.Holders.Votes(member.Seat))
		}
	}
	if everyone {
		return true
	}
	enough := m.seated(view.Holders) && (everyHolder || !view.Settings.StrictRollCall)
	if enough && !m.rollCall.majority {
		m.rollCall.majoritySince = m.now
	}
	m.rollCall.majority = enough
	return enough && m.due(m.rollCall.majoritySince+rollCallWait) && view.Holders.Majority(func(seat uint64) bool {
		p := m.inSeat(seat)
		return seat == m.replica.Seat() || p != nil && p.greeting.Kept
	})
}

// seated reports whether a majority of holders are in touch, with disks that nothing has ruled out.
func (m *Member) seated(holders ledger.Holders) bool {
	return holders.Majority(func(seat uint64) bool {
		return m.inSeat(seat) != nil || m.replica != nil && m.replica.Seat() == seat && m.replica.Standing() == replica.Sound
	})
}

func (m *Member) inSeat(seat uint64) *peer {
	for _, p := range m.peers {
		if p.seat == seat && seat != 0 {
			return p
		}
	}
	return nil
}

// guardElections closes the gap that marks leave. A disk can lose its last write without any
// peer having saved the count that went with it, but a peer that holds that write has a longer
// log. So a replica that has just started supports no candidate behind any holder it knows of.
func (m *Member) guardElections(view *ledger.View) {
	if !m.rollCall.guarded {
		return
	}
	floor, leader := m.longestLog(view.Holders), m.leadingPeer()
	caughtUp := m.leader != nil || leader != nil && m.saved() != nil && m.saved().Term == leader.greeting.Leading
	if caughtUp || !view.Settings.StrictRollCall && m.due(m.rollCall.floorUntil) {
		m.election, m.rollCall.lapsed = election{}, !caughtUp
		m.rollCall.guarded, floor = false, replica.Position{}
	}
	m.replica.SetFloor(floor)
}

// longestLog returns the furthest end of a log among the holders that this member hears, or hears of.
func (m *Member) longestLog(holders ledger.Holders) (last replica.Position) {
	consider := func(log logEnd) {
		if log.Seat != 0 && holders.Votes(log.Seat) && last.Before(log.Last) {
			last = log.Last
		}
	}
	for _, p := range m.peers {
		consider(logEnd{p.seat, p.greeting.Last})
		for _, log := range p.greeting.Logs {
			if m.inSeat(log.Seat) == nil {
				consider(log)
			}
		}
	}
	return last
}
