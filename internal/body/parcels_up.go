package body

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/ledger"
	"github.com/hearthnet/bodyline/internal/wire"
)

// Large sends and steps go up a line as parcels. The leader appends each piece to the log as it
// comes, and answers it once the replicas have it, so a parcel moves at their pace.

// lagTime is how long the answer to a saved piece waits for the slower replicas. At the pace of the
// majority they would fall ever further behind, and the next loss may make one of them needed.
// It waits as long for a busy state store, which would otherwise come to hold up every record.
const lagTime = time.Second

type savedPiece struct {
	index uint64
	at    time.Duration
}

// wantedSend is an offer whose values the leader has asked for.
type wantedSend struct {
	operation uint64
	header    ledger.Send
}

// offer asks whether the leader would take a large send, before any of it travels. The sender's
// later sends wait, because saving one of those first would lose this one.
func (g *gateway) offer(op *operation) {
	if g.behind == nil {
		g.behind = map[uint64][]*operation{}
	}
	op.offered, g.behind[op.sender] = true, nil
	g.member.uplink.line.put(upOffer, op.id, append(wire.AppendBool(nil, op.kind == upResend), op.payload...))
}

// takeUp ships a send that the leader has asked for, unless that answers it first.
func (g *gateway) takeUp(id uint64) bool {
	op, line := g.sent[id], g.member.uplink.line
	if op == nil || !op.offered {
		return false
	}
	line.ship([]ledger.Span{{Data: op.payload}, {Data: op.bulk}}, func() bool { return op.offered }, func(carried bool) {
		if carried {
			line.put(upSendParcel, id, nil)
		}
		g.release(op)
	})
	return true
}

// release lets go of the sends that waited behind a large one.
func (g *gateway) release(op *operation) {
	if op.offered {
		op.offered, g.queued = false, append(g.behind[op.sender], g.queued...)
		delete(g.behind, op.sender)
	}
}

func (l runnerLink) Ship(spans []ledger.Span) {
	m, w, line := l.Member, l.work, l.uplink.line
	line.ship(spans, func() bool { return m.work.runner == w.runner }, func(carried bool) {
		if carried {
			line.put(upStepParcel, w.plan.Epoch, nil)
		}
	})
}

func (link *downlink) takeOffer(operation uint64, in *wire.Reader) bool {
	l, again, header := link.leader, in.Bool(), in.Rest()
	send, ok := ledger.ReadSend(header)
	if !ok || l.addsNothing(send) {
		return link.takeSend(operation, header, again)
	}
	if link.admits(operation, send, again) {
		link.wanted = append(link.wanted, wantedSend{operation, send})
		link.put(downWanted, operation, nil)
	}
	return true
}

// addsNothing reports whether the answer to a send does not depend on its values.
func (l *leader) addsNothing(send ledger.Send) bool {
	sender := l.tip.Senders[send.Sender]
	return sender == nil || send.Last() <= sender.Cursor
}

// answerRepeats answers the wanted sends that have meanwhile come by another line, which stops
// their pieces. A client that tires of waiting tries another host, and so adds to the wait.
func (link *downlink) answerRepeats() {
	link.wanted = slices.DeleteFunc(link.wanted, func(w wantedSend) bool {
		repeat := link.leader.addsNothing(w.header)
		if repeat {
			link.appendSend(w.header, w.header.Append(nil), waiter{operation: w.operation})
		}
		return repeat
	})
}

func (link *downlink) takePiece(record []byte) bool {
	l := link.leader
	if piece, ok := ledger.ReadPiece(record); !ok || piece.Member != link.host.Member {
		return false
	}
	answer := func() {
		link.savedPieces = append(link.savedPieces, savedPiece{l.saved.Index, l.member.now})
		l.member.wakeAt(l.member.now)
	}
	// A rejected piece is routine: it is of a step whose epoch has ended.
	_, rejection := l.append(record, waiter{then: func(ledger.Result) { answer() }})
	if link.gathering = rejection == nil; link.gathering {
		l.awaited = true
	} else {
		l.confirm(answer)
	}
	return true
}

// gathered returns the record that the line's pieces add up to, or nil.
func (link *downlink) gathered() []byte {
	parcel := link.leader.tip.Parcel(link.host.Member)
	link.gathering = false
	return parcel.Whole()
}

func (link *downlink) takeSendParcel(operation uint64) bool {
	record := link.gathered()
	i := slices.IndexFunc(link.wanted, func(w wantedSend) bool { return w.operation == operation })
	if i < 0 {
		return true // it has been answered as a repeat
	}
	link.wanted = slices.Delete(link.wanted, i, i+1)
	send, ok := ledger.ReadSend(record)
	if ok {
		// It was admitted when it was offered. Its own pieces could pass for an overload by now.
		link.appendSend(send, ledger.Unwrap(link.host.Member), waiter{operation: operation, unwrapped: len(record)})
	}
	return ok
}

func (link *downlink) takeStepParcel(epoch uint64) bool {
	l, record := link.leader, link.gathered()
	if epoch != l.running {
		return true
	}
	l.awaited = true
	return link.appendStep(record, ledger.Unwrap(link.host.Member), waiter{unwrapped: len(record), then: func(ledger.Result) {
		if !link.closed {
			link.putUints(downParcelSaved, epoch, l.saved.Index)
		}
	}})
}

func (link *downlink) answerPieces() {
	m, shared := link.member, link.leader.saved.Index
	m.replica.Progress(func(seat, match uint64, flowing bool) {
		if flowing && m.ready(seat) {
			shared = min(shared, match)
		}
	})
	if m.replica.Busy() {
		shared = 0
	}
	for len(link.savedPieces) > 0 && (link.savedPieces[0].index <= shared || m.due(link.savedPieces[0].at+lagTime)) {
		link.savedPieces = link.savedPieces[1:]
		link.put(downPieceTaken, 0, nil)
	}
}

// pollParcels answers repeats and pieces, and discards the parcels that will never be unwrapped.
func (l *leader) pollParcels() {
	for _, link := range l.downlinks {
		if link.answerRepeats(); len(link.savedPieces) > 0 {
			link.answerPieces()
		}
	}
	for i := len(l.tip.Parcels) - 1; i >= 0; i-- {
		member := l.tip.Parcels[i].Member
		if !slices.ContainsFunc(l.downlinks, func(link *downlink) bool { return link.host.Member == member && link.gathering }) {
			_, _ = l.append(ledger.Piece{Member: member}.AppendHeader(nil), waiter{}) // never rejected
		}
	}
}
