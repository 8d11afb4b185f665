package gateway

import (
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/invariant"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A wave is one operation for as long as its batches fare alike. Once one of them would wait or be
// answered apart from the others, it is cut into waves of one batch, which keep their ids and so their order.

// connectionBit sets a connection's ticket apart from any sender's.
const connectionBit = 1 << 63

// Send saves the batches of a wave, which nobody modifies afterwards. Each gets one receipt.
func (g *Gateway) Send(wave service.Wave, answered service.Answered) {
	op := &operation{kind: msg.UpSend, payload: wave.Sends, by: wave.By, answered: answered}
	if wave.Retry {
		op.kind = msg.UpResend
	}
	op.ticket.Item, op.ticket.Sender = op, connectionBit|uint64(wave.From)
	bulky := false
	for record := range wire.Each(wave.Sends) {
		send := readSend(record)
		op.ids, op.ticket.Weight = op.ids+1, op.ticket.Weight+credit.Weight(send.Count, len(send.Values))
		bulky = bulky || blob.Needed(send.Values, g.member.Tuning.LargeBytes())
	}
	if op.light = credit.Light(op.ticket.Weight); !bulky && g.turnAway(op) { // large values go at their receivers' pace
		return
	}
	if op.ids > 1 && !bulky && g.canHold(op) {
		g.enqueue(op, op.receive)
		return
	}
	for _, batch := range op.cut() {
		if bulky {
			g.packIfLarge(batch)
		}
		g.enqueue(batch, batch.done)
	}
}

func readSend(rec []byte) record.Send {
	send, ok := record.ReadSend(rec)
	invariant.Check(ok, "a wave holds only sends")
	return send
}

// cut returns an operation for each batch.
func (op *operation) cut() []*operation {
	batches := make([]*operation, 0, op.ids)
	for r := wire.NewReader(op.payload); r.More(); {
		from := r.Rest()
		send := readSend(r.Bytes())
		batch := &operation{
			id: op.id + uint64(len(batches)), ids: 1, kind: op.kind, payload: from[:len(from)-len(r.Rest())], order: send.Sender,
			by: op.by, unsure: op.unsure, answered: op.answered, at: len(batches), light: op.light, launchedAt: op.launchedAt,
		}
		batch.ticket = credit.Ticket[*operation]{Item: batch, Sender: send.Sender, Weight: credit.Weight(send.Count, len(send.Values))}
		batch.done, batches = batch.receive, append(batches, batch)
	}
	return batches
}

// cutSent is cut for a wave that has its credit.
func (g *Gateway) cutSent(op *operation) []*operation {
	batches := op.cut()
	for _, batch := range batches {
		g.gate.Divide(&op.ticket, &batch.ticket)
	}
	return batches
}

func (g *Gateway) packIfLarge(batch *operation) {
	r := wire.NewReader(batch.payload)
	if send := readSend(r.Bytes()); blob.Needed(send.Values, g.member.Tuning.LargeBytes()) {
		batch.payload, batch.bulk, batch.ticket.Weight = nil, len(send.Values), credit.Weight(send.Count, 0)
		batch.pack = func(p *blob.Packer) []byte {
			send.Pack(p)
			return service.Wave{}.Add(send).Sends
		}
	}
}

func (op *operation) receive(r msg.Reply) {
	var receipt service.Receipt
	if r.Receipt != nil {
		receipt = *r.Receipt
	}
	receipt.Err, receipt.Credit, receipt.Rest = r.Err, op.credit, op.rest
	if r.Err != nil && r.Err.Code == service.Overloaded {
		receipt.Credit = credit.Exactly(credit.LeastGrant) // whatever follows a refused batch travels for nothing
	}
	op.answered(op.at, int(op.ids), receipt)
}
