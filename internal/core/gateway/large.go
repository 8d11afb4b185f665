package gateway

import (
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A member offers the leader its large sends, and ships each when it is asked for.

// offer asks whether the leader would take a large send, before any of it travels.
func (g *Gateway) offer(op *operation) {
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
