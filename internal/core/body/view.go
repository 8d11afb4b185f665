package body

import (
	"encoding/json"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ledger"
)

// Learn takes a saved view from a member that is not yet a peer, as it would from one that is.
// The caller has checked that its sender joined after the View that this member has.
func (m *Member) Learn(view *ledger.View) {
	if m.active() {
		m.adopt(view)
	}
}

// adopt takes a saved view if it is newer.
func (m *Member) adopt(view *ledger.View) {
	known := m.View()
	if view.Body != known.Body || view.Height <= known.Height || m.forked {
		return
	}
	m.view.Store(view)
	m.witnesses.Prune(view)
	m.removed = m.removed || view.Member(m.self.Member) == nil
	m.followPlan(view)
	// A peer that has not heard of a newcomer shuts it out, and so may have no line to hear by.
	joined := slices.ContainsFunc(view.Members, func(member ledger.Member) bool { return known.Member(member.ID) == nil })
	// Nor has one in its roll call, which would go on waiting for holders that have left.
	reseated := !slices.Equal(view.Holders.Voters, known.Holders.Voters) || len(view.Needed().Outgoing) != len(known.Needed().Outgoing)
	for _, p := range m.peers {
		left := view.MemberByKey(p.key) == nil
		if left && p.greeted || !left && p.up && (joined || reseated && !p.greeting.Started) {
			p.toldView = false
			m.sendView(p)
		}
		if p.greeted && left {
			m.lose(p)
		}
	}
	m.env.Changed()
}

func (m *Member) receiveView(text []byte) {
	view := &ledger.View{}
	if json.Unmarshal(text, view) == nil {
		m.adopt(view)
	}
}

func (m *Member) sendView(p *peer) {
	if !p.toldView && !m.forked && !m.removed {
		p.toldView = true
		m.sendJSON(p, kindView, m.View().For(p.key))
	}
}

// tellFormer answers a removed member with the view that says so. Anyone else gets nothing.
func (m *Member) tellFormer(p *peer) {
	if slices.Contains(m.View().Former, p.key) {
		m.sendView(p)
	}
}
