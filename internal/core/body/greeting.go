package body

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

// presence is what a member announces whenever it changes.
type presence struct {
	// Seat is set if the member's replica is sound. It takes Raft messages once Started, and
	// counts toward a majority while Ready.
	Seat    uint64 `json:"seat,omitempty"`
	Started bool   `json:"started,omitempty"`
	Ready   bool   `json:"ready,omitempty"`
	// Filling says that it has no state yet, or is getting a copy.
	Filling bool   `json:"filling,omitempty"`
	Will    will   `json:"will,omitempty"`
	Term    uint64 `json:"term,omitempty"`
	// Lapsed says that the member has stopped waiting for a longer log; see guardElections.
	Lapsed bool `json:"lapsed,omitempty"`
	// Leading is the term that the member leads, and Open says that it takes lines.
	Leading uint64 `json:"leading,omitempty"`
	Open    bool   `json:"open,omitempty"`
	// Absent marks a member that takes no part in the Body.
	Absent bool `json:"absent,omitempty"`
	// Forked says that the member has stopped because the Body has two histories.
	Forked bool `json:"forked,omitempty"`
	// WallJumps makes a jump of the calendar clock a change.
	WallJumps int `json:"wall_jumps,omitempty"`
	// TimeTerm names the steady time that the member keeps, if any.
	TimeTerm uint64 `json:"time_term,omitempty"`
}

// greeting opens every session and is the roll call.
type greeting struct {
	presence
	Number uint64 `json:"number"`
	// Heard is the receiver's boot, if the sender has heard from it in this session.
	Heard uint64 `json:"heard,omitempty"`
	// Kept says that the sender and the members that it hears have saved the receiver's mark.
	Kept bool `json:"kept,omitempty"`
	// Wall is the sender's calendar clock, and Time the earliest that the Body's steady time can
	// be, if the sender keeps it, as told by the leader of the term Teller after so many Setbacks.
	Wall     int64  `json:"wall"`
	Time     int64  `json:"time,omitempty"`
	Teller   uint64 `json:"teller,omitempty"`
	Setbacks uint64 `json:"setbacks,omitempty"`

	Chain     replica.Chain     `json:"chain,omitzero"`
	Last      replica.Position  `json:"last,omitzero"`
	Witnesses []replica.Witness `json:"witnesses,omitempty"`
	// Logs are those of the members that the sender has asked about the receiver.
	Logs []logEnd `json:"logs,omitempty"`

	// Height and Head are those of the sender's own data, and View the height that it knows of.
	Height uint64     `json:"height"`
	Head   ident.Hash `json:"head"`
	View   uint64     `json:"view"`
	// Diverges says that the receiver's history is not the sender's.
	Diverges bool `json:"diverges,omitempty"`
}

// hear takes a greeting.
func (m *Member) hear(p *peer, boot uint64, g greeting) {
	if boot != p.lastBoot {
		p.lastBoot, p.lastGreeting, p.lastLine = boot, 0, 0
	}
	if g.Number <= p.lastGreeting {
		return
	}
	p.lastGreeting = g.Number
	heard := g.Heard == m.self.Boot
	answer := boot != p.boot || !heard
	if answer {
		m.lose(p)
		p.toldView = false
	}
	before := p.greeting
	p.boot, p.greeting, p.wallOffset, p.timeOffset = boot, g, wallOffset(g.Wall, m.now), wallOffset(g.Time, m.now)
	if heard && !p.greeted {
		p.greeted, p.greetedAt = true, m.now
	}
	if g.Lapsed && !before.Lapsed {
		m.election = election{}
	}
	answer = m.examine(p) || answer
	m.recollect(p)
	if answer {
		m.greet(p, m.presence())
	}
	if g.View < m.View().Height && !p.diverges {
		m.sendView(p)
	}
	if p.seat != 0 && g.Started && m.replica != nil && (!before.Started || before.Seat != g.Seat || g.Term > m.replica.Term() || answer) {
		m.replica.Reconnected(p.seat)
	}
	if m.leader != nil {
		m.leader.noticed(p)
	}
}

func (m *Member) presence() presence {
	now := presence{Absent: !m.active(), Forked: m.forked, WallJumps: m.clock.jumps, TimeTerm: m.clock.term}
	if r := m.replica; m.active() && r != nil && r.Standing() == replica.Sound && r.Synced() != 0 {
		now.Seat, now.Started, now.Term = r.Seat(), r.Started(), r.Term()
		now.Ready, now.Filling, now.Will = now.Started && !m.stalled(), r.Filling(), m.will()
		now.Lapsed = m.rollCall.lapsed
	}
	if m.leader != nil {
		now.Leading, now.Open = m.leader.term, m.leader.tip != nil
	}
	return now
}

// announce greets the peers that have not heard the member's presence as it is now.
func (m *Member) announce() {
	now := m.presence()
	changed := now != m.announced
	m.announced = now
	for _, p := range m.peers {
		if p.up && (changed || p.mustGreet || !p.toldKept && !p.greeting.Started && m.keeps(p)) {
			m.greet(p, now)
		}
	}
}

func (m *Member) greet(p *peer, now presence) {
	view := m.View()
	p.mustGreet = false
	if view.MemberByKey(p.key) == nil {
		m.tellFormer(p)
		return
	}
	m.greetings++
	g := greeting{
		presence: now, Number: m.greetings, Heard: p.boot, Wall: m.env.Wall().UnixNano(), Witnesses: slices.Concat(p.inquest.against, m.witnesses.Seen),
		Height: view.Height, Head: view.Head, View: view.Height, Diverges: p.diverges, Logs: p.inquest.logs,
	}
	p.toldKept = m.keeps(p)
	if g.Kept = p.toldKept; now.TimeTerm != 0 {
		g.Time, g.Teller, g.Setbacks = m.clock.steady(m.env.Now()), m.clock.teller, m.clock.setbacks
	}
	if now.Seat != 0 {
		g.Chain, g.Last = m.replica.Chain(), m.replica.Last()
	}
	if saved := m.saved(); saved != nil {
		g.Height, g.Head = saved.View.Height, saved.View.Head
	}
	m.sendJSON(p, kindGreeting, g)
	// This peer is now ahead of the others, and must hear if things go back to how they were.
	p.mustGreet = now != m.announced
}
