package body

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// hear takes a greeting. A contact begins only with one that answers this member's challenge, so
// nothing that was said before it, by this boot or a dead one, is evidence of anything.
func (m *Member) hear(p *peers.Peer, boot uint64, g msg.Greeting) {
	if m.peers.HearBlind(p, g.Blind); p.Blind {
		g = g.FromBlind(m.View())
	}
	if !g.Versions.Overlaps(m.local.Versions()) || g.Versions.Newest < m.View().Version {
		g.Presence = msg.Presence{Versions: g.Versions, Absent: true}
	}
	switch {
	case !p.Greeted:
	case boot == p.Boot && g.Number <= p.Greeting.Number:
		return
	case boot != p.Boot || g.Challenge != p.Greeting.Challenge:
		m.lose(p)
	}
	answer, first := g.Challenge != p.Heard, !p.Greeted
	if p.Heard = g.Challenge; first && !m.peers.Answers(p, &g) {
		m.greet(p, m.presence())
		return
	}
	if first {
		p.Begin(boot, m.local.Now)
	}
	m.heed(p, g, answer, first)
}

// reviewDispute hears a blind holder's greeting again once it no longer speaks against a member at work.
func (m *Member) reviewDispute() {
	for _, p := range m.peers.All {
		if p.Disputed != nil && m.check.Dispute(p, p.Disputed) == "" {
			m.heed(p, *p.Disputed, true, false)
		}
	}
}

// doubtBlind is the converse, for a member that may stand for election and would then believe the greeting.
func (m *Member) doubtBlind() {
	for _, p := range m.peers.All {
		if p.Blind && p.Present() && m.check.Dispute(p, &p.Greeting) != "" {
			m.heed(p, p.Greeting, true, false)
		}
	}
}

// heed acts on the latest greeting of a contact.
func (m *Member) heed(p *peers.Peer, g msg.Greeting, answer, first bool) {
	if p.Disputed, p.Dispute = nil, ""; p.Blind {
		if p.Dispute = m.check.Dispute(p, &g); p.Dispute != "" {
			p.Disputed, g = new(g), g.Unheeded()
		}
	}
	before, replicaID := p.Greeting, p.ReplicaID
	p.Greeting, p.WallOffset, p.TimeOffset = g, timing.Offset(g.Wall, m.local.Now), timing.Offset(g.Time, m.local.Now)
	if g.Leading != before.Leading {
		p.LedAt = m.local.Now
	}
	if g.Leading != 0 {
		m.peers.Unfit, m.peers.KnowsUnfit = g.Unfit, true
	}
	if !first && g.ReplicaID != before.ReplicaID {
		p.MustGreet = true
	}
	if g.Standing != before.Standing {
		p.StoodAt = m.local.Now
	}
	answer = m.check.Examine(p) || answer
	if !p.Diverges && m.meets(g.Version) {
		return
	}
	m.check.Recollect(p)
	if answer {
		m.greet(p, m.presence())
	}
	if g.View < m.View().Height && !p.Diverges {
		m.sendView(p)
	}
	// A replica can also lapse between greetings, once another member has seen its next boot.
	if p.ReplicaID != 0 && g.Started && m.local.Replica != nil && (!before.Started || replicaID != p.ReplicaID || g.Term > m.local.Replica.Term() || answer) {
		if m.leader != nil {
			m.leader.ReviewReturns()
		}
		m.local.Replica.Reconnected(p.ReplicaID)
		m.local.Replica.PresumeAwake(p.ReplicaID, g.Last)
	}
	if p.MissedPage && p.ReplicaID != 0 && m.local.Replica != nil {
		p.MissedPage = false
		m.local.Replica.MissedPage(p.ReplicaID)
	}
	if m.leader != nil {
		m.leader.Noticed(p)
	}
}

func (m *Member) presence() msg.Presence {
	now := msg.Presence{Versions: m.local.Versions(), Absent: !m.local.Active(), Forked: m.local.Forked, Stray: m.local.Stray, Disk: m.disk(), Lag: m.local.Lag.Announced(m.local.Now)}
	now.Reach, now.Address = m.router.Reach(), *m.address.keeper.Offer()
	now.Noticed, now.Blind = m.local.Condition.Noticed, m.blind()
	m.clock.Announce(&now)
	m.arbiter.Announce(&now)
	if r := m.local.Replica; m.local.Active() && r != nil && r.Standing() == replica.Sound && r.Synced() != 0 {
		now.ReplicaID, now.Started, now.Term = r.ReplicaID(), r.Started(), r.Term()
		now.Ready, now.Installing, now.Priority = now.Started && m.local.Ready(), r.Installing() || m.custody.Installing(), m.election.Priority()
		now.Awaits, now.NewTerm, now.Ballot = m.check.Awaits(), m.check.NewTerm(), m.election.Ballot()
	}
	now.Rebooted, now.SilentKeeper = m.local.Replica != nil && m.local.Replica.Rebooted(), m.check.SilentKeeper()
	if now.End.Index != 0 && slices.ContainsFunc(m.peers.All, func(p *peers.Peer) bool { return p.Greeting.Rebooted }) {
		m.local.Replica.ReadRevocations() // Somebody may vouch. Other elections do not pay for this.
	}
	unseen := m.unseenRevocations()
	if now.Revocation = unseen.Height; m.View().Version >= msg.RevokingSince {
		now.Revoking = unseen.Listed
	}
	if m.leader != nil {
		now.Leading, now.Open, now.Unfit, now.TooSmall = m.leader.Term(), m.leader.IsOpen(), m.leader.Unfit(), m.leader.TooSmall()
	}
	return now
}

// announce greets the peers that have not heard the member's presence as it is now.
func (m *Member) announce() {
	m.election.CompareReach()
	now := m.presence()
	// An election takes several greetings, which on a narrow link would hold up its votes. A peer without a replica has no use for them.
	apart := now
	apart.Lag = m.announced.Lag
	changed := apart != m.announced
	apart.Ballot, apart.Term = m.announced.Ballot, m.announced.Term
	concernsAll := apart != m.announced
	m.peers.Reach = now.Reach
	if m.announced = now; m.leader != nil {
		m.peers.Unfit, m.peers.KnowsUnfit = now.Unfit, true
	}
	for _, p := range m.peers.All {
		if p.Up && (concernsAll || changed && (!p.Greeted || p.Greeting.ReplicaID != 0) || p.MustGreet || p.NeedsLag(now.Lag) || m.check.OwesAnswer(p)) {
			m.greet(p, now)
		}
	}
}

func (m *Member) greet(p *peers.Peer, now msg.Presence) {
	view := m.View()
	p.MustGreet, p.ToldLag = false, now.Lag
	if view.MemberByKey(p.Key) == nil {
		m.tellFormer(p)
		return
	}
	m.greetings++
	g := msg.Greeting{
		Presence: now, Number: m.greetings, Challenge: m.peers.Challenge(p), Heard: p.Heard, Wall: m.local.Env.Wall().UnixNano(),
		Witnesses: m.check.Witnesses.Seen, Height: view.Height, Head: view.Head, View: view.Height, Version: view.Version, Lone: m.check.Lone(), Diverges: p.Diverges,
	}
	p.Answered = m.check.Answer(p)
	g.RollAnswer = p.Answered
	m.clock.Greet(&g)
	if now.ReplicaID != 0 {
		g.Chain, g.Last = m.local.Replica.Chain(), m.local.Replica.Last()
	} else if r := m.local.Replica; r != nil && r.ReplicaID() != 0 {
		g.Unused = r.Salvageable()
	}
	if saved := m.local.Saved(); saved != nil {
		g.Height, g.Head, g.Applied = saved.View.Height, saved.View.Head, saved.Place()
	}
	lane := wire.Control
	if p.ToldLeading && now.Leading == 0 {
		lane = wire.Ordinary // behind the term's last entries, without which its successor could not win
	}
	p.ToldLeading = now.Leading != 0 || p.ToldLeading && now.End.Index != 0
	if p.Blind {
		g = g.ForBlind()
	}
	m.peers.SendJSON(p, msg.KindGreeting, g, lane)
	m.peers.Probe(p)
	// This peer is now ahead of the others, and must hear if things go back to how they were.
	p.MustGreet = now != m.announced
}
