package leader

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/line"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The leader asks for the large sends that a member offers as it has room for them, and steps come unasked.
// It passes each piece on to the replicas as it comes.

// inbound is a large send or step, from its offer until it is in the log.
type inbound struct {
	// The parcel holds the pieces that are not in the log yet.
	line.Parcel
	size int
	// A send has an operation and a header, and a step has an epoch.
	operation uint64
	header    ledger.Send
	epoch     uint64
	stage     stage
}

type stage int

const (
	offered stage = iota
	asked
	arriving
	logging
	over
)

func (link *downlink) takeOffer(operation uint64, in *wire.Reader) bool {
	id, size, again, header := in.Uint(), in.Small(), in.Bool(), in.Rest()
	link.lastOffered = id
	send, ok := ledger.ReadSend(header)
	if !ok || link.leader.addsNothing(send) {
		return link.takeSend(operation, header, again)
	}
	// It is admitted now, so that a refusal costs no bulk.
	if link.admits(operation, send, again) {
		link.expect(&inbound{Parcel: line.Parcel{ID: id}, size: size, operation: operation, header: send})
	}
	return true
}

func (link *downlink) takeStepOffer(epoch uint64, in *wire.Reader) (ok bool) {
	id, size, early := in.Uint(), in.Small(), link.early
	link.lastOffered, link.early, link.fed = id, nil, false
	link.expect(&inbound{Parcel: line.Parcel{ID: id}, size: size, epoch: epoch, stage: asked})
	for _, piece := range early {
		if !link.takePiece(piece) {
			return false
		}
	}
	return epoch != 0 && in.Err() == nil
}

func (link *downlink) expect(p *inbound) {
	p.Wanted = func() bool { return p.stage != over && !link.closed }
	link.inbound = append(link.inbound, p)
}

// lastInbound is the last of a sender's values that are on their way as parcels, or 0.
func (link *downlink) lastInbound(sender uint64) (last uint64) {
	for _, p := range link.inbound {
		if p.operation != 0 && p.header.Sender == sender {
			last = max(last, p.header.Last())
		}
	}
	return last
}

// addsNothing reports whether the answer to a send does not depend on its values.
func (l *Leader) addsNothing(send ledger.Send) bool {
	sender := l.tip.Senders[send.Sender]
	return sender == nil || send.Last() <= sender.Cursor
}

// dropNeedless gives up the steps of past epochs, and answers the sends that have meanwhile come
// by another line. A client that tires of waiting tries another host, and so adds to the wait.
func (link *downlink) dropNeedless() {
	l := link.leader
	link.inbound = slices.DeleteFunc(link.inbound, func(p *inbound) bool {
		if p.operation == 0 && p.epoch != l.running {
			p.stage = over
		} else if p.operation != 0 && l.addsNothing(p.header) {
			p.stage = over
			link.appendSend(p.header, p.header.Append(nil), waiter{operation: p.operation})
		}
		return p.stage == over
	})
}

// askForParcels keeps the line busy, without filling the leader's memory or the replicas'.
func (link *downlink) askForParcels() {
	ahead := 0
	for _, p := range link.inbound {
		if p.stage == offered && ahead < link.member.Tuning.FlightBytes {
			p.stage = asked
			link.Put(msg.DownWanted, p.operation, nil)
		}
		ahead += p.size
	}
}

// ReceivePieces takes a message that has come beside a line which ends here.
func (l *Leader) ReceivePieces(p *peers.Peer, in *wire.Reader) {
	term, id, number := in.Uint(), in.Uint(), in.Uint()
	link := l.downlink(p)
	if link != nil && link.Term == term && link.ID == id && !link.Unload(number, in, msg.DownPiecesTaken, link.takePiece) {
		link.hangUp()
	}
}

func (link *downlink) takePiece(piece ledger.Piece) bool {
	if piece.Parcel > link.lastOffered || len(link.early) > 0 {
		link.early = append(link.early, piece)
		return true
	}
	i := slices.IndexFunc(link.inbound, func(p *inbound) bool { return p.ID == piece.Parcel })
	if i < 0 {
		return true // it has become needless
	}
	p := link.inbound[i]
	if piece.Member != link.host.Member || piece.Size != p.size {
		return false
	}
	// Parcels enter the log in the order in which they arrive, which is that of the replicas' stocks.
	if p.stage < arriving {
		first := slices.IndexFunc(link.inbound, func(p *inbound) bool { return p.stage < arriving })
		link.inbound, p.stage = slices.Insert(slices.Delete(link.inbound, i, i+1), first, p), arriving
	}
	crate := p.Add(piece)
	for _, other := range link.leader.downlinks {
		other.relay(link, crate)
	}
	return true
}
