package body

import (
	"math"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/flight"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The pieces of large things travel beside a line, in a lane of their own. However many are on
// their way, the line's items and Raft's messages overtake them, so they may go as fast as the link does.

const (
	// Anything over largePieces pieces is a parcel. A client's full batch of small values is not.
	largePieces = 5
	// pieceQueue is about how long a queue pieces may build in the network.
	pieceQueue = 100 * time.Millisecond
	// messagePieces at most share a message, and its answer.
	messagePieces = 16
)

func (t Tuning) largeBytes() int { return largePieces * t.PieceBytes }

func (t Tuning) pieceLimits() flight.Limits {
	return flight.Limits{Widest: t.FlightBytes / t.PieceBytes, Queue: pieceQueue}
}

// parcel is something large, as the pieces that its owner has yet to finish with.
type parcel struct {
	id     uint64
	crates []*crate
	// wanted is asked before each piece is sent.
	wanted func() bool
}

// crate is a piece, and the number of lines that are still carrying it.
type crate struct {
	ledger.Piece
	parcel   *parcel
	carriers int
}

// cut makes a parcel of spans. A quoted value is one piece, however large.
func (m *Member) cut(from ledger.MemberID, id uint64, spans []ledger.Span, wanted func() bool) *parcel {
	p, piece := &parcel{id: id, wanted: wanted}, ledger.Piece{Member: from, Parcel: id, Size: ledger.Length(spans)}
	for _, span := range spans {
		for rest := span.Data; len(rest) > 0; rest = rest[len(piece.Data):] {
			if piece.Data, piece.Quote = rest, span.Quote; span.Literal() != nil {
				piece.Data = rest[:min(len(rest), m.config.Tuning.PieceBytes)]
			}
			p.add(piece)
			piece.Offset += len(piece.Data)
		}
	}
	return p
}

func (p *parcel) add(piece ledger.Piece) *crate {
	p.crates = append(p.crates, &crate{Piece: piece, parcel: p})
	return p.crates[len(p.crates)-1]
}

// takeCarried removes and returns the first pieces that no line is carrying any more, up to a count and about a size.
func (p *parcel) takeCarried(count, bytes int) (pieces []ledger.Piece) {
	for len(p.crates) > 0 && p.crates[0].carriers == 0 && len(pieces) < count && bytes > 0 {
		pieces, bytes = append(pieces, p.crates[0].Piece), bytes-ledger.PieceOverhead-len(p.crates[0].Literal())
		p.crates[0], p.crates = nil, p.crates[1:]
	}
	return pieces
}

// carried reports whether the lines have finished with every piece, and forgets those that they have.
func (p *parcel) carried() bool {
	p.takeCarried(len(p.crates), math.MaxInt)
	return len(p.crates) == 0
}

// carrier sends a line's pieces. Those of one member keep their order, and members take turns.
type carrier struct {
	turns []*convoy
	// unanswered holds the pieces of each message that is on its way.
	unanswered [][]*crate
	window     flight.Window
	// The lane numbers its messages apart from the line's.
	lane numbering
	// lastParcel is the id of the last that began at this end.
	lastParcel uint64
}

// newParcel returns an id that is higher than the line's earlier ones, and unlike those of other lines.
func (l *line) newParcel() uint64 {
	if l.lastParcel == 0 {
		l.lastParcel = l.member.draw()
	}
	l.lastParcel++
	return l.lastParcel
}

type convoy struct {
	from   ledger.MemberID
	crates []*crate
}

// load queues pieces for the other end.
func (c *carrier) load(crates ...*crate) {
	for _, crate := range crates {
		i := slices.IndexFunc(c.turns, func(v *convoy) bool { return v.from == crate.Member })
		if i < 0 {
			i, c.turns = len(c.turns), append(c.turns, &convoy{from: crate.Member})
		}
		crate.carriers++
		c.turns[i].crates = append(c.turns[i].crates, crate)
	}
}

// next returns the piece whose turn it is.
func (c *carrier) next() *crate {
	v := c.turns[0]
	crate := v.crates[0]
	v.crates[0], v.crates = nil, v.crates[1:]
	if c.turns = slices.Delete(c.turns, 0, 1); len(v.crates) > 0 {
		c.turns = append(c.turns, v)
	}
	return crate
}

// carry sends as many pieces as the window has room for, in messages of this kind.
func (l *line) carry(kind uint64) {
	m := l.member
	for len(l.turns) > 0 && l.hasRoom() {
		crates, size := l.nextMessage()
		if len(crates) == 0 {
			return
		}
		l.lane.sent++
		message := wire.AppendUints(m.message(kind, 32+size), l.term, l.id, l.lane.sent)
		for _, crate := range crates {
			message = crate.AppendField(message)
		}
		m.send(l.peer, message, wire.Pieces)
		l.unanswered = append(l.unanswered, crates)
		l.window.Sent(m.env.Now(), len(crates))
	}
}

// hasRoom keeps pieces here while the link is not taking them. If it has slowed suddenly, the window
// is far too wide until the next answer, and what has been handed over cannot be held back.
func (l *line) hasRoom() bool {
	m := l.member
	return len(l.unanswered) == 0 || !l.window.Full() && m.env.Unsent(l.peer.key, wire.Pieces) <= m.config.Tuning.largeBytes()
}

// nextMessage picks the pieces of a message, and drops those that are no longer wanted.
func (l *line) nextMessage() (crates []*crate, size int) {
	for len(l.turns) > 0 && len(crates) < min(l.window.Share(), messagePieces) && size < messageBytes {
		if crate := l.next(); crate.parcel.wanted() {
			crates, size = append(crates, crate), size+ledger.PieceOverhead+len(crate.Literal())
		} else {
			crate.carriers--
			l.member.wakeAt(l.member.now)
		}
	}
	return crates, size
}

// piecesTaken takes the answer to a message of pieces, and reports whether one was due.
func (l *line) piecesTaken() bool {
	if len(l.unanswered) == 0 {
		return false
	}
	l.window.Answered(l.member.env.Now(), l.member.config.Tuning.pieceLimits())
	for _, crate := range l.unanswered[0] {
		crate.carriers--
	}
	l.unanswered[0], l.unanswered = nil, l.unanswered[1:]
	return true
}

// abandon lets go of every piece, because the line has ended.
func (l *line) abandon() {
	for l.piecesTaken() {
	}
	for len(l.turns) > 0 {
		l.next().carriers--
	}
}

// unload passes on the pieces of a message and answers it, unless it is a repeat. It reports whether
// the line can go on.
func (l *line) unload(number uint64, in *wire.Reader, answer uint64, take func(ledger.Piece) bool) bool {
	next, intact := l.lane.accept(number)
	for next && intact && in.More() {
		piece, ok := ledger.ReadPiece(in.Bytes())
		intact = ok && take(piece)
	}
	if next && intact {
		l.put(answer, 0, nil)
	}
	return intact
}
