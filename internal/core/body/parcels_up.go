package body

import (
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A member offers the leader its large sends and steps, and ships a send when it is asked for, and a step at once.

// largeSends counts a sender's large sends that are unanswered. Its next small one, and all after
// that, wait for them, because saving one of those first would lose them.
type largeSends struct {
	unanswered int
	behind     []*operation
}

// mustWait holds a send back if it would overtake a large one.
func (g *gateway) mustWait(op *operation) bool {
	large := g.large[op.sender]
	if large == nil || !op.isSend() || op.bulk != nil && len(large.behind) == 0 {
		return false
	}
	large.behind = append(large.behind, op)
	return true
}

// offer asks whether the leader would take a large send, before any of it travels.
func (g *gateway) offer(op *operation) {
	if g.large == nil {
		g.large = map[uint64]*largeSends{}
	}
	if g.large[op.sender] == nil {
		g.large[op.sender] = &largeSends{}
	}
	g.large[op.sender].unanswered++
	line := g.member.uplink.line
	op.parcel = line.newParcel()
	offer := wire.AppendBool(wire.AppendUints(nil, op.parcel, uint64(len(op.payload)+len(op.bulk))), op.kind == upResend)
	line.put(upOffer, op.id, append(offer, op.payload...))
}

// takeUp ships a send that the leader has asked for, unless that answers it first.
func (g *gateway) takeUp(id uint64) bool {
	op := g.sent[id]
	if op == nil || op.bulk == nil {
		return false
	}
	g.member.ship(op.parcel, []ledger.Span{{Data: op.payload}, {Data: op.bulk}}, func() bool { return g.sent[id] != nil })
	return true
}

// release follows the end of an attempt, and lets go of any sends that waited for it.
func (g *gateway) release(op *operation) {
	if op.bulk == nil {
		return
	}
	large := g.large[op.sender]
	if large.unanswered--; large.unanswered == 0 {
		g.queued = append(large.behind, g.queued...)
		delete(g.large, op.sender)
	}
}

func (l runnerLink) Ship(spans []ledger.Span) {
	m, runner, id := l.Member, l.work.runner, l.uplink.line.newParcel()
	m.uplink.line.putUints(upOfferStep, m.work.plan.Epoch, id, uint64(ledger.Length(spans)))
	m.ship(id, spans, func() bool { return m.work.runner == runner })
}

// ship sends a parcel to the leader. A follower keeps the pieces, so that they need not come back.
func (m *Member) ship(id uint64, spans []ledger.Span, wanted func() bool) {
	p := m.cut(m.self.Member, id, spans, wanted)
	for _, crate := range p.crates {
		m.stock(crate.Piece)
	}
	m.uplink.line.load(p.crates...)
}

func (m *Member) stock(piece ledger.Piece) {
	if m.replica != nil && m.leader == nil {
		m.replica.Stock(piece)
	}
}
