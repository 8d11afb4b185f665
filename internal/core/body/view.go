package body

import (
	"encoding/json"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blind"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Learn takes a saved view from a member that is not yet a peer, as it would from one that is.
// The caller has checked that its sender joined after the View that this member has.
func (m *Member) Learn(view *view.View) {
	if m.local.Active() {
		m.adopt(view)
	}
}

// After a loss, a new value follows what had queued up in the sender, the gate, the entrance, the paths and the log.
const mendingQueues = 5

// replacesLostView reports whether a lone holder has made v in place of the view that its host remembers,
// which was in a write that its log has lost.
func (m *Member) replacesLostView(v *view.View) bool {
	r, known := m.local.Replica, m.View()
	return m.leader != nil && m.local.Saved() != nil && v.Head != known.Head && v.Plan.Term == m.leader.Term() && r.Alone() &&
		v == r.Ledger().View && slices.Equal(known.Holders.Voters, []uint64{r.ReplicaID()})
}

// adopt takes a saved view if it is newer.
func (m *Member) adopt(v *view.View) {
	known := m.View()
	if v.Body != known.Body || v.Height <= known.Height && !m.replacesLostView(v) && !sealsOutline(v, known) || m.local.Forked {
		return
	}
	if v = m.legible(v); v == nil {
		return
	}
	if v.Version > m.local.Tuning.Newest {
		m.meets(v.Version) // the host must not save a view without the fields that it does not know
		return
	}
	// Nobody can have removed a lone holder without it, so this is an image, and what it has saved is nowhere else.
	if r := m.local.Replica; r != nil && v.MemberByKey(m.local.Key) == nil && r.Alone() {
		m.stray()
		return
	}
	if slices.ContainsFunc(known.Plan.Hosts, func(host view.Host) bool { return !slices.Contains(v.Plan.Hosts, host) }) {
		m.mendingUntil = m.local.Now + mendingQueues*timing.QueueTime
	}
	m.local.SetView(v)
	m.local.Informed, m.streamClient.stale = nil, m.streamClient.stale || v.Version != known.Version
	m.check.Witnesses.Prune(v)
	m.local.Removed = m.local.Removed || v.Member(m.local.Self.Member) == nil
	m.worker.FollowPlan(v)
	// A peer that has not heard of a newcomer shuts it out, and so may have no leader stream to hear by.
	joined := slices.ContainsFunc(v.Members, func(member view.Member) bool { return known.Member(member.ID) == nil })
	for _, p := range m.peers.All {
		m.peers.ReviewBlind(p)
		// One that is too old has been refused its stream since the rise was proposed.
		outgrown := v.Version > known.Version && p.Greeting.Versions.Newest < v.Version
		left := v.MemberByKey(p.Key) == nil
		// One that has rebooted may have none either, and the view says whom it waits for.
		if left && p.Greeted || !left && p.Up && (joined || outgrown || p.Greeting.Rebooted || m.missesView(p, v)) {
			p.ToldView = false
			m.sendView(p)
		}
		if p.Greeted && left {
			m.lose(p)
		}
	}
	m.local.Env.Changed()
}

// receiveView believes a blind holder only what the home has sealed.
func (m *Member) receiveView(from *peers.Peer, text []byte) {
	view := &view.View{}
	if json.Unmarshal(text, view) == nil && (!from.Blind || view.Outlined) {
		m.adopt(view)
	}
}

func (m *Member) sendView(p *peers.Peer) {
	if !p.ToldView && !m.local.Forked && !m.local.Removed {
		p.ToldView = true
		m.peers.SendJSON(p, msg.KindView, blind.ViewFor(m.View(), p.Key, m.local.Env.Random), wire.Ordinary)
	}
}

// tellFormer answers a removed member with the view that says so. Anyone else gets nothing.
func (m *Member) tellFormer(p *peers.Peer) {
	if slices.Contains(m.View().Former, p.Key) {
		m.sendView(p)
	}
}

// noteReturn takes a former member's message. One that knows of a later view needs no telling, and may have joined again.
// It proves that only to a host that shuts it out.
func (m *Member) noteReturn(key ident.Key, message []byte) {
	in := wire.NewReader(message)
	if kind, _, _ := in.Uint(), in.Uint(), in.Uint(); kind != msg.KindGreeting || slices.Contains(m.local.Informed, key) {
		return
	}
	if g, ok := msg.Decode[msg.Greeting](in.Rest()); ok && g.View > m.View().Height {
		m.local.Informed = append(m.local.Informed, key)
		m.local.Env.Changed()
	}
}

// Former lists the removed members that are let in, so that they can be told.
func (m *Member) Former() []ident.Key {
	return slices.DeleteFunc(slices.Clone(m.View().Former), func(key ident.Key) bool { return slices.Contains(m.local.Informed, key) })
}
