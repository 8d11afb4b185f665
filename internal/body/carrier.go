package body

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/flight"
	"github.com/hearthnet/bodyline/internal/ledger"
)

const (
	// Anything over largePieces pieces is a parcel. A client's full batch of small values is not.
	largePieces = 5
	// A link on which a piece took crampedTime may soon be as slow again, so for waryTime none of
	// the member's lines goes wide.
	crampedTime = 250 * time.Millisecond
	waryTime    = 10 * time.Second
)

// pieceLimits bound a line's unanswered pieces. Other items wait for about their Queue.
var pieceLimits = flight.Limits{Brisk: 16, Widest: 256, Queue: 100 * time.Millisecond}

func (t Tuning) largeBytes() int { return largePieces * t.PieceBytes }

// parcel is something large on its way along a line.
type parcel struct {
	spans        []ledger.Span
	size, offset int
	// wanted is asked before each piece. Once all are on the line, done puts the item that uses them.
	wanted func() bool
	done   func(carried bool)
}

// carrier sends a line's parcels in pieces, one parcel after another. It keeps few pieces on their
// way, so that neither the line, the network nor the log has a queue for a plan to wait in.
type carrier struct {
	parcels []*parcel
	pieces  flight.Window
}

func (c *carrier) ship(spans []ledger.Span, wanted func() bool, done func(carried bool)) {
	p := &parcel{spans: spans, wanted: wanted, done: done}
	for _, span := range spans {
		p.size += len(span.Data)
	}
	c.parcels = append(c.parcels, p)
}

// carry puts as many pieces on the line as it has room for, as items of this kind.
func (l *line) carry(kind uint64) {
	for len(l.parcels) > 0 {
		p := l.parcels[0]
		wanted := p.wanted()
		if wanted && p.offset < p.size {
			if l.pieces.Full() {
				return
			}
			l.putPiece(kind, p.cut(l.member.config.Tuning.PieceBytes))
			continue
		}
		if !wanted && p.offset > 0 {
			l.putPiece(kind, ledger.Piece{})
		}
		l.parcels = slices.Delete(l.parcels, 0, 1)
		p.done(wanted)
		l.member.wakeAt(l.member.now)
	}
	l.pieces.Rest(pieceLimits)
}

// cut takes the next piece off a parcel. A quoted value is one piece, however large.
func (p *parcel) cut(most int) ledger.Piece {
	span := &p.spans[0]
	piece := ledger.Piece{Size: p.size, Offset: p.offset, Span: *span}
	if len(span.Literal()) > most {
		piece.Data, span.Data = span.Data[:most], span.Data[most:]
	} else {
		p.spans = p.spans[1:]
	}
	p.offset += len(piece.Data)
	return piece
}

func (l *line) putPiece(kind uint64, piece ledger.Piece) {
	piece.Member = l.member.self.Member
	l.scratch = piece.AppendHeader(l.scratch[:0])
	l.begin(kind, 0, len(l.scratch)+len(piece.Literal()))
	l.out = append(append(l.out, l.scratch...), piece.Literal()...)
	l.pieces.Sent(l.member.env.Now(), 1)
}

// pieceTaken takes the answer to a piece, and reports whether one was due.
func (l *line) pieceTaken() bool {
	m, now, limits := l.member, l.member.env.Now(), pieceLimits
	if now < m.crampedUntil {
		limits.Widest = limits.Brisk
	}
	took, due := l.pieces.Answered(now, limits)
	if took > crampedTime {
		m.crampedUntil = now + waryTime
	}
	return due
}
