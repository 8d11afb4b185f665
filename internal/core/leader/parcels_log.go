package leader

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/line"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// A piece enters the log only once the replicas have its bytes, so its entry takes the links no
// time, and a plan waits for no more than the disks have in hand.

// unwrittenBytes of pieces are in the log ahead of the disks.
func (l *Leader) unwrittenBytes() int { return l.member.Tuning.FlightBytes / 4 }

// pieceLogger lets pieces into the log as fast as the disks take them.
type pieceLogger struct {
	// loggedBytes counts the pieces that some replica has yet to write, and savedPieces
	// holds those among them that are saved.
	loggedBytes int
	savedPieces []savedPiece
	// loggingTurn counts through the lines.
	loggingTurn int
}

type savedPiece struct {
	index uint64
	at    time.Duration
	bytes int
}

// pollParcels moves every parcel along.
func (l *Leader) pollParcels() {
	l.retirePieces()
	coming := false
	for _, link := range l.downlinks {
		link.enlist()
		link.pollOutbound()
		link.dropNeedless()
		link.askForParcels()
		coming = coming || len(link.inbound) > 0
	}
	if coming && !l.awaitsLines() {
		l.logInTurns()
	}
	l.discardUnfinished()
}

// logInTurns gives each line an entry in turn, until the disks have enough or none has a piece ready.
func (l *Leader) logInTurns() {
	for idle := 0; idle < len(l.downlinks) && l.loggedBytes < l.unwrittenBytes(); idle++ {
		l.loggingTurn = (l.loggingTurn + 1) % len(l.downlinks)
		if link := l.downlinks[l.loggingTurn]; len(link.inbound) > 0 && link.logPieces(link.inbound[0]) {
			idle = -1
		}
	}
}

// logPieces proposes an entry of the pieces that the replicas have, and reports whether there were any.
func (link *downlink) logPieces(p *inbound) bool {
	l := link.leader
	pieces := p.TakeCarried(line.MessagePieces, line.MessageBytes)
	if len(pieces) == 0 {
		return false
	}
	l.endLingering()
	l.propose() // only an entry that opens with a piece is abridged
	for _, piece := range pieces {
		if !l.logPiece(piece) {
			link.hangUp()
			return false
		}
	}
	p.stage = logging
	if parcel := l.tip.Parcel(link.host.Member); parcel.Whole() != nil {
		p.stage, link.inbound = over, slices.Delete(link.inbound, 0, 1)
		if l.member.WakeAt(l.member.Now); !link.unwrap(p, parcel.Whole()) {
			link.hangUp()
		}
	}
	l.propose()
	return true
}

// unwrap puts the record that a parcel adds up to in its place, and reports whether that made sense.
func (link *downlink) unwrap(p *inbound, record []byte) bool {
	l, unwrap := link.leader, ledger.Unwrap(link.host.Member)
	if p.operation != 0 {
		send, ok := ledger.ReadSend(record)
		if ok {
			link.appendSend(send, unwrap, waiter{operation: p.operation, unwrapped: len(record)})
		}
		return ok
	}
	link.Put(msg.DownParcelLanded, p.epoch, nil)
	return link.appendStep(record, unwrap, waiter{unwrapped: len(record), then: func(ledger.Result) {
		if !link.closed {
			link.PutUints(msg.DownParcelSaved, p.epoch, l.saved.Index)
		}
	}})
}

func (l *Leader) logPiece(piece ledger.Piece) (fits bool) {
	record := append(piece.AppendHeader(nil), piece.Literal()...)
	size := 0
	_, rejection := l.append(record, waiter{piece: true, then: func(ledger.Result) {
		l.savedPieces = append(l.savedPieces, savedPiece{l.saved.Index, l.member.Now, size})
		l.member.WakeAt(l.member.Now)
	}})
	if rejection == nil {
		size = len(l.tip.Parcel(piece.Member).Data) - piece.Offset // a quoted value takes as much memory as any
		l.loggedBytes += size
	}
	return rejection == nil
}

// retirePieces stops counting the pieces that every replica has written.
func (l *Leader) retirePieces() {
	if len(l.savedPieces) == 0 {
		return
	}
	m, shared := l.member, l.saved.Index
	m.Replica.Progress(func(seat, match uint64, flowing bool) {
		if flowing && l.peers.Ready(seat) {
			shared = min(shared, match)
		}
	})
	if m.Replica.Busy() {
		shared = 0
	}
	for len(l.savedPieces) > 0 && (l.savedPieces[0].index <= shared || m.Due(l.savedPieces[0].at+timing.LagTime)) {
		l.savedPieces, l.loggedBytes = l.savedPieces[1:], l.loggedBytes-l.savedPieces[0].bytes
	}
}

// discardUnfinished takes the parcels that will never be unwrapped out of the ledger.
func (l *Leader) discardUnfinished() {
	for i := len(l.tip.Parcels) - 1; i >= 0; i-- {
		member := l.tip.Parcels[i].Member
		underWay := func(link *downlink) bool {
			return link.host.Member == member && len(link.inbound) > 0 && link.inbound[0].stage == logging
		}
		if !slices.ContainsFunc(l.downlinks, underWay) {
			_, _ = l.append(ledger.Piece{Member: member}.AppendHeader(nil), waiter{}) // never rejected
		}
	}
}
