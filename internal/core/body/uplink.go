package body

import (
	"bytes"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// uplink is a member's line to the leader.
type uplink struct {
	line  *line
	lines uint64
	// welcomed is set once the leader has answered, and health and paused are what it last said.
	welcomed bool
	health   string
	paused   map[string]string
	// stale is set when the hello may have changed since said was sent.
	stale   bool
	said    []byte
	stalled bool
	// strain is the level that the leader was last told.
	strain uint64
	// asked is the program that has been asked for on this line.
	asked ident.Hash
	// start gathers the pieces of a start.
	start []byte
	// arrived counts the bytes of values that the leader has not been told have come.
	arrived int
	// parcels gathers what is coming down in pieces.
	parcels []ledger.Parcel
	timing  timing
}

func (u *uplink) flush() {
	if u.line != nil {
		u.line.flush()
		u.line.carry(kindPiecesToLeader)
	}
}

func (u *uplink) flushIfLocal(me *peer) {
	if u.line != nil && u.line.peer == me {
		u.flush()
	}
}

// openLeader returns the leader of the highest term if it takes lines.
func (m *Member) openLeader() (p *peer, term uint64) {
	p = m.leadingPeer()
	switch l := m.leader; {
	case !m.active():
	case l != nil && (p == nil || p.greeting.Leading < l.term):
		if l.tip != nil {
			return m.me, l.term
		}
	case p != nil && p.greeting.Open:
		return p, p.greeting.Leading
	}
	return nil, 0
}

func (m *Member) pollUplink() {
	u := &m.uplink
	leader, term := m.openLeader()
	if u.line != nil && (u.line.peer != leader || u.line.term != term) {
		m.sendHangUp(u.line.peer, kindToLeader, u.line.term, u.line.id)
		m.hangUp()
	}
	if leader == nil {
		return
	}
	if u.line == nil {
		u.lines++
		u.line, u.stale = &line{member: m, peer: leader, kind: kindToLeader, term: term, id: u.lines}, true
		u.timing = timing{openedAt: m.now, askedAt: m.now}
	}
	if stalled := m.replica != nil && m.stalled(); u.stale || stalled != u.stalled {
		u.stale, u.stalled = false, stalled
		if text := wire.MustJSON(m.hello()); !bytes.Equal(text, u.said) {
			u.said = text
			u.line.put(upHello, 0, text)
		}
	}
	m.tellStrain()
	if hash := m.View().Program; u.welcomed && m.lacks(hash) && u.asked != hash {
		u.asked = hash
		u.line.put(upProgram, 0, nil)
	}
}

// hangUp ends the line, and with it this member's part in the epoch.
func (m *Member) hangUp() {
	if m.uplink.line != nil {
		m.gateway.lineLost(m.uplink.welcomed)
		m.uplink, m.work = uplink{lines: m.uplink.lines}, work{}
	}
}

func (m *Member) hello() hello {
	h := hello{Condition: m.condition, Stores: m.replica != nil, Shaky: m.now < m.shakyUntil}
	if m.conditionSet {
		addrs := append([]string{}, m.condition.Addrs...)
		h.Addrs = &addrs
	}
	add := func(reasons *map[string]string, name, reason string) {
		if *reasons == nil {
			*reasons = map[string]string{}
		}
		(*reasons)[name] = reason
	}
	c := &h.Condition
	c.Withdrawn, c.Unable = maps.Clone(c.Withdrawn), maps.Clone(c.Unable)
	switch {
	case m.replica == nil && m.config.NoStorage != "":
		add(&c.Withdrawn, ledger.Storage, m.config.NoStorage)
	case m.replica == nil && slices.Contains(m.View().Member(m.self.Member).Offers, ledger.Storage):
		add(&c.Withdrawn, ledger.Storage, "its disk is not open")
	case m.uplink.stalled:
		add(&c.Withdrawn, ledger.Storage, "its disk has stalled")
	}
	if m.replica != nil && m.replica.Standing() == replica.Sound {
		h.Seat = m.replica.Seat()
	}
	if program := m.Program(); program != nil {
		for i, instance := range program.Instances {
			if instance.Err != nil {
				add(&c.Unable, program.Components[i].Name, instance.Err.Error())
			}
		}
	}
	return h
}

// receiveFromLeader takes one message of this member's own line.
func (m *Member) receiveFromLeader(p *peer, in *wire.Reader) {
	term, id, number := in.Uint(), in.Uint(), in.Uint()
	line := m.uplink.line
	if line == nil || line.peer != p || line.term != term || line.id != id {
		return
	}
	next, intact := line.accept(number)
	for next && intact && in.More() && m.uplink.line == line {
		m.uplink.welcomed = true
		kind, number, payload := in.Uint(), in.Uint(), in.Bytes()
		if kind == downChunk || kind == downFeed {
			m.countArrived(len(payload))
		}
		intact = m.takeItem(kind, number, payload) && in.Err() == nil
	}
	if !intact && m.uplink.line == line {
		m.hangUp()
		m.wakeAt(m.now)
	}
}

func (m *Member) countArrived(bytes int) {
	u := &m.uplink
	if u.arrived += bytes; u.arrived >= m.config.Tuning.WindowBytes {
		u.line.put(upArrived, uint64(u.arrived), nil)
		u.arrived = 0
	}
}

// takeItem handles one item from the leader, and reports whether it made sense.
func (m *Member) takeItem(kind, number uint64, payload []byte) bool {
	in := wire.NewReader(payload)
	switch kind {
	case downView:
		m.receiveView(payload)
		m.wakeAt(m.now)
	case downProgram:
		if hash := ident.Sum(payload); hash == m.View().Program && m.lacks(hash) {
			m.build(hash, payload)
		}
		m.uplink.asked = ident.Hash{}
	case downTime:
		m.askTime()
	case downTimeAnswer:
		// A deposed leader may not know it yet. It takes its successor's time, and nobody takes its own.
		if line := m.uplink.line; line.peer != m.me && line.term >= m.clock.teller {
			m.takeTime(in.Int(), in.Uint(), number)
		}
	case downStartPiece:
		m.uplink.start = append(m.uplink.start, payload...)
	case downStart:
		m.takeStart(number, append(m.uplink.start, payload...))
		m.uplink.start = nil
	case downPaused:
		paused, ok := decode[map[string]string](payload)
		m.uplink.paused = paused
		return ok
	case downHealth:
		m.uplink.health = string(payload)
	case downReply:
		answer, ok := decode[reply](payload)
		return ok && m.gateway.answer(number, answer)
	case downSaved:
		return m.gateway.answer(number, reply{Receipt: &Receipt{Epoch: in.Uint()}})
	case downChunk:
		if chunk := ledger.ReadChunk(&in); in.Err() == nil {
			m.gateway.deliver(number, chunk)
		}
	case downWanted:
		return m.gateway.takeUp(number)
	case downPiecesTaken:
		return m.uplink.line.piecesTaken()
	case downParcel:
		return m.takeParcel(number, in.Uint(), in.Uint())
	case downEnded:
		reason, ok := decode[Error](payload)
		m.gateway.end(number, &reason)
		return ok
	default:
		return m.takeWork(kind, number, &in) && in.Err() == nil
	}
	return in.Err() == nil
}
