package gateway

import (
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A member offers the leader its large sends, and ships each when it is asked for.

// largeSends counts a sender's large sends that are unanswered. Its next small one, and all after
// that, wait for them, because saving one of those first would lose them.
type largeSends struct {
	unanswered int
	behind     []*operation
}

// mustWait holds a send back if it would overtake a large one.
func (g *Gateway) mustWait(op *operation) bool {
	large := g.large[op.sender]
	if large == nil || !op.isSend() || op.bulk != nil && len(large.behind) == 0 {
		return false
	}
	large.behind = append(large.behind, op)
	return true
}

// offer asks whether the leader would take a large send, before any of it travels.
func (g *Gateway) offer(op *operation) {
	if g.large == nil {
		g.large = map[uint64]*largeSends{}
	}
	if g.large[op.sender] == nil {
		g.large[op.sender] = &largeSends{}
	}
	g.large[op.sender].unanswered++
	op.parcel = g.line.NewParcel()
	offer := wire.AppendBool(wire.AppendUints(nil, op.parcel, uint64(len(op.payload)+len(op.bulk))), op.kind == msg.UpResend)
	g.line.Put(msg.UpOffer, op.id, append(offer, op.payload...))
}

// TakeUp ships a send that the leader has asked for, unless that answers it first.
func (g *Gateway) TakeUp(id uint64) bool {
	op := g.sent[id]
	if op == nil || op.bulk == nil {
		return false
	}
	g.line.Ship(op.parcel, []ledger.Span{{Data: op.payload}, {Data: op.bulk}}, func() bool { return g.sent[id] != nil })
	return true
}

// release follows the end of an attempt, and lets go of any sends that waited for it.
func (g *Gateway) release(op *operation) {
	if op.bulk == nil {
		return
	}
	large := g.large[op.sender]
	if large.unanswered--; large.unanswered == 0 {
		g.queued = append(large.behind, g.queued...)
		delete(g.large, op.sender)
	}
}
