package body

import (
	"cmp"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/ledger"
)

const (
	// Anything over largePieces pieces is a parcel. A client's full batch of small values is not.
	largePieces = 5
	// A line has between fewestPieces and mostPieces unanswered. It takes more for as long as
	// answers come within twice the quickest and queueTime, which is then how long other items wait.
	fewestPieces = 2
	mostPieces   = 16
	queueTime    = 100 * time.Millisecond
)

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
	// sentAt has the time of each unanswered piece, of which there may be fewestPieces and extra.
	sentAt   []time.Duration
	extra    int
	quickest time.Duration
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
			if len(l.sentAt) >= fewestPieces+l.extra {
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
	l.sentAt = append(l.sentAt, l.member.env.Now())
}

// pieceTaken takes the answer to a piece, and reports whether one was due.
func (l *line) pieceTaken() bool {
	if len(l.sentAt) == 0 {
		return false
	}
	took, full := l.member.env.Now()-l.sentAt[0], 2*len(l.sentAt) >= fewestPieces+l.extra
	l.sentAt, l.quickest = l.sentAt[1:], min(cmp.Or(l.quickest, took), took)
	if took > 2*l.quickest+queueTime {
		l.extra = max(l.extra-1, 0)
	} else if full {
		l.extra = min(l.extra+1, mostPieces-fewestPieces)
	}
	return true
}
