package body

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/ident"
	"github.com/hearthnet/bodyline/internal/ledger"
	"github.com/hearthnet/bodyline/internal/replica"
	"github.com/hearthnet/bodyline/internal/wire"
)

// The kinds of message between members. Each starts with its kind, its sender's boot, and the
// count of syncs that the sender has completed.
const (
	kindGreeting = iota + 1
	kindView
	kindReplica
	kindToLeader
	kindFromLeader
	kindDoubt
)

// unsteadyFor is how long a loss counts against a member.
const unsteadyFor = 30 * time.Second

// peer is another member, as this one sees it.
type peer struct {
	key ident.Key
	up  bool
	// boot is the one heard in this session. greeted is set once that boot has heard this one.
	boot      uint64
	greeted   bool
	greetedAt time.Duration
	greeting  greeting
	// seat is the one whose Raft messages are accepted from this peer, or 0.
	seat       uint64
	wallOffset time.Duration
	diverges   bool
	// mustGreet and toldView are per session.
	mustGreet, toldView bool

	// Within one boot, greetings and lines only count up, so replays are recognised.
	lastBoot, lastGreeting, lastLine uint64

	// keptAt is the count of syncs at which this member has the peer's boot on disk, and toldKept
	// is set once the peer has heard so.
	keptAt   uint64
	toldKept bool
	// timeOffset follows the Body's steady time as the peer keeps it, if it does.
	timeOffset time.Duration

	preVote []byte
	losses  int
	lostAt  time.Duration
}

// presence is what a member announces whenever it changes.
type presence struct {
	// Seat is set if the member's replica is sound. It takes Raft messages once Started, and
	// counts toward a majority while Ready.
	Seat    uint64 `json:"seat,omitempty"`
	Started bool   `json:"started,omitempty"`
	Ready   bool   `json:"ready,omitempty"`
	Willing bool   `json:"willing,omitempty"`
	Term    uint64 `json:"term,omitempty"`
	// Leading is the term that the member leads, and Open says that it takes lines.
	Leading uint64 `json:"leading,omitempty"`
	Open    bool   `json:"open,omitempty"`
	// Absent marks a member that takes no part in the Body.
	Absent bool `json:"absent,omitempty"`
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
	// Kept says that the sender has saved the receiver's mark.
	Kept bool `json:"kept,omitempty"`
	// Wall is the sender's calendar clock, and Time the Body's steady time if the sender keeps it.
	Wall int64 `json:"wall"`
	Time int64 `json:"time,omitempty"`

	Chain     replica.Chain     `json:"chain,omitzero"`
	Last      replica.Position  `json:"last,omitzero"`
	Witnesses []replica.Witness `json:"witnesses,omitempty"`

	// Height and Head are those of the sender's own data, and View the height that it knows of.
	Height uint64     `json:"height"`
	Head   ident.Hash `json:"head"`
	View   uint64     `json:"view"`
	// Diverges says that the receiver's history is not the sender's.
	Diverges bool `json:"diverges,omitempty"`
}

func (m *Member) peer(key ident.Key) *peer {
	for _, p := range m.peers {
		if p.key == key {
			return p
		}
	}
	return nil
}

// PeerUp says that a session with another host is open.
func (m *Member) PeerUp(key ident.Key) {
	p := m.peer(key)
	if p == nil && key != m.config.Key {
		p = &peer{key: key}
		m.peers = append(m.peers, p)
	}
	if p != nil && !p.up {
		p.up, p.mustGreet, p.toldView = true, true, false
	}
	if p != nil && p.boot == 0 {
		p.mustGreet = true // it may have become a member only just now
	}
}

// PeerDown says that the session with another host is over.
func (m *Member) PeerDown(key ident.Key) {
	if p := m.peer(key); p != nil && p.up && !m.stopped {
		m.now, p.up = m.env.Now(), false
		m.shareDoubt(p)
		m.lose(p)
		if view := m.View(); view.MemberByKey(key) == nil {
			m.peers = slices.DeleteFunc(m.peers, func(other *peer) bool { return other == p })
		}
	}
}

// shareDoubt tells the others of a loss, so that the Body notices a silent member as soon as its
// steadiest link does.
func (m *Member) shareDoubt(lost *peer) {
	for _, p := range m.peers {
		if lost.greeted && p.greeted && p != lost {
			m.send(p, append(m.message(kindDoubt, len(lost.key)), lost.key[:]...), false)
		}
	}
}

// lose forgets everything that depended on messages to and from a peer arriving.
func (m *Member) lose(p *peer) {
	if p.greeted {
		if m.now-p.lostAt > unsteadyFor {
			p.losses = 0
		}
		p.losses, p.lostAt = p.losses+1, m.now
	}
	seat := p.seat
	p.boot, p.greeted, p.greeting, p.seat, p.preVote, p.diverges = 0, false, greeting{}, 0, nil, false
	p.keptAt, p.toldKept = 0, false
	if seat != 0 && m.replica != nil {
		m.replica.Reconnected(seat)
	}
	if line := m.uplink.line; line != nil && line.peer == p {
		m.hangUp()
	}
	if m.leader != nil {
		m.leader.drop(p, "was lost")
	}
}

// present reports whether a peer is in touch and taking part.
func (p *peer) present() bool { return p.greeted && !p.greeting.Absent }

// message starts a message of one kind, with room for size more bytes.
func (m *Member) message(kind uint64, size int) []byte {
	var count uint64
	if m.replica != nil {
		count = m.replica.Synced()
	}
	return wire.AppendUints(make([]byte, 0, 20+size), kind, m.self.Boot, count)
}

func (m *Member) send(p *peer, message []byte, bulk bool) {
	switch {
	case m.stopped || m.replica != nil && m.replica.Err() != nil:
	case p == m.me:
		m.loopback = append(m.loopback, message)
	case p.up:
		m.env.Send(p.key, message, bulk)
	}
}

func (m *Member) sendJSON(p *peer, kind uint64, v any) {
	text := mustJSON(v)
	m.send(p, append(m.message(kind, len(text)), text...), false)
}

// Receive takes a message from another host, and keeps the slice.
func (m *Member) Receive(from ident.Key, message []byte) {
	p := m.peer(from)
	switch {
	case p == nil || !p.up || m.stopped:
	case m.View().MemberByKey(from) == nil:
		m.tellFormer(p)
	default:
		m.receive(p, message)
	}
}

func (m *Member) receive(p *peer, message []byte) {
	in := wire.NewReader(message)
	kind, boot, count := in.Uint(), in.Uint(), in.Uint()
	switch {
	case kind == kindGreeting:
		var g greeting
		if json.Unmarshal(in.Rest(), &g) == nil && boot != 0 {
			m.now = m.env.Now()
			m.hear(p, boot, g)
		}
		return
	case kind == kindView && !p.diverges:
		m.receiveView(in.Rest())
		return
	case !p.greeted || boot != p.boot || p.diverges || !m.active():
		return
	}
	if p.seat != 0 {
		m.witnesses.Note(p.seat, replica.Mark{Boot: boot, Count: count})
	}
	switch kind {
	case kindReplica:
		m.receiveReplica(p, in.Rest())
	case kindToLeader:
		m.receiveAsLeader(p, &in)
	case kindFromLeader:
		m.receiveFromLeader(p, &in)
	case kindDoubt:
		if key := in.Rest(); len(key) == len(ident.Key{}) {
			m.env.Doubt(ident.Key(key))
		}
	}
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
	answer = m.examine(p) || answer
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
	now := presence{Absent: !m.active(), WallJumps: m.clock.jumps, TimeTerm: m.clock.term}
	if r := m.replica; m.active() && r != nil && r.Standing() == replica.Sound && r.Synced() != 0 {
		now.Seat, now.Started, now.Term = r.Seat(), r.Started(), r.Term()
		now.Ready, now.Willing = now.Started && !m.stalled(), m.willing()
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
		presence: now, Number: m.greetings, Heard: p.boot, Wall: m.env.Wall().UnixNano(), Witnesses: m.witnesses.Seen,
		Height: view.Height, Head: view.Head, View: view.Height, Diverges: p.diverges,
	}
	p.toldKept = m.keeps(p)
	if g.Kept = p.toldKept; now.TimeTerm != 0 {
		g.Time = m.clock.steady(m.env.Now())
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

// mustJSON encodes our own plain structs, which cannot fail.
func mustJSON(v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return text
}
