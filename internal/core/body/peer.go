package body

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/wire"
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
	kindInquiry
	kindFinding
	kindPiecesToLeader
	kindPiecesFromLeader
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

	inquest inquest

	preVote []byte
	losses  int
	lostAt  time.Duration
	// relapsed says that lostBoot had been lost before, and was only just back.
	lostBoot uint64
	relapsed bool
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
			m.send(p, append(m.message(kindDoubt, len(lost.key)), lost.key[:]...), wire.Ordinary)
		}
	}
}

// lose forgets everything that depended on messages to and from a peer arriving.
func (m *Member) lose(p *peer) {
	if p.greeted {
		if m.now-p.lostAt > unsteadyFor {
			p.losses = 0
		}
		p.relapsed = p.losses > 0 && p.boot == p.lostBoot && m.now-p.greetedAt < steadyTime
		p.losses, p.lostAt, p.lostBoot = p.losses+1, m.now, p.boot
	}
	seat := p.seat
	p.boot, p.greeted, p.greeting, p.seat, p.preVote, p.diverges = 0, false, greeting{}, 0, nil, false
	p.keptAt, p.toldKept, p.inquest = 0, false, inquest{}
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
	return m.beginMessage(make([]byte, 0, 20+size), kind)
}

func (m *Member) beginMessage(dst []byte, kind uint64) []byte {
	var count uint64
	if m.replica != nil {
		count = m.replica.Synced()
	}
	return wire.AppendUints(dst, kind, m.self.Boot, count)
}

func (m *Member) send(p *peer, message []byte, lane wire.Lane) {
	switch {
	case m.stopped || m.replica != nil && m.replica.Err() != nil:
	case p == m.me:
		m.loopback = append(m.loopback, message)
	case p.up:
		m.env.Send(p.key, message, lane)
	}
}

func (m *Member) sendJSON(p *peer, kind uint64, v any) {
	text := wire.MustJSON(v)
	m.send(p, append(m.message(kind, len(text)), text...), wire.Ordinary)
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
		m.receiveFromMember(p, &in)
	case kindFromLeader:
		m.receiveFromLeader(p, &in)
	case kindPiecesToLeader:
		m.receivePiecesFromMember(p, &in)
	case kindPiecesFromLeader:
		m.receivePiecesFromLeader(p, &in)
	case kindInquiry:
		if q, ok := decode[inquiry](in.Rest()); ok {
			m.answerInquiry(p, q)
		}
	case kindFinding:
		if f, ok := decode[finding](in.Rest()); ok {
			m.takeFinding(p, f)
		}
	case kindDoubt:
		if key := in.Rest(); len(key) == len(ident.Key{}) {
			m.env.Doubt(ident.Key(key))
		}
	}
}
