package line

import (
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/flight"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The pieces of large things travel beside a line, in a lane of their own. However many are on
// their way, the line's items and Raft's messages overtake them, so they may go as fast as the link does.

// MessagePieces at most share a message, and its answer.
const MessagePieces = 16

func pieceLimits(t local.Tuning) flight.Limits {
	return flight.Limits{Widest: t.FlightBytes / t.PieceBytes, Queue: timing.PieceQueue}
}

// Parcel is something large, as the pieces that its owner has yet to finish with.
type Parcel struct {
	ID     uint64
	Crates []*Crate
	// Wanted is asked before each piece is sent.
	Wanted func() bool
}

// Crate is a piece, and the number of lines that are still carrying it.
type Crate struct {
	ledger.Piece
	parcel   *Parcel
	carriers int
}

// Cut makes a parcel of spans. A quoted value is one piece, however large.
func (l *Line) Cut(from ledger.MemberID, id uint64, spans []ledger.Span, wanted func() bool) *Parcel {
	p, piece := &Parcel{ID: id, Wanted: wanted}, ledger.Piece{Member: from, Parcel: id, Size: ledger.Length(spans)}
	for _, span := range spans {
		for rest := span.Data; len(rest) > 0; rest = rest[len(piece.Data):] {
			if piece.Data, piece.Quote = rest, span.Quote; span.Literal() != nil {
				piece.Data = rest[:min(len(rest), l.member.Tuning.PieceBytes)]
			}
			p.Add(piece)
			piece.Offset += len(piece.Data)
		}
	}
	return p
}

// Add appends a piece.
func (p *Parcel) Add(piece ledger.Piece) *Crate {
	p.Crates = append(p.Crates, &Crate{Piece: piece, parcel: p})
	return p.Crates[len(p.Crates)-1]
}

// TakeCarried removes and returns the first pieces that no line is carrying any more, up to a count and about a size.
func (p *Parcel) TakeCarried(count, bytes int) (pieces []ledger.Piece) {
	for len(p.Crates) > 0 && p.Crates[0].carriers == 0 && len(pieces) < count && bytes > 0 {
		pieces, bytes = append(pieces, p.Crates[0].Piece), bytes-ledger.PieceOverhead-len(p.Crates[0].Literal())
		p.Crates[0], p.Crates = nil, p.Crates[1:]
	}
	return pieces
}

// Carried reports whether the lines have finished with every piece, and forgets those that they have.
func (p *Parcel) Carried() bool {
	p.TakeCarried(len(p.Crates), math.MaxInt)
	return len(p.Crates) == 0
}

// carrier sends a line's pieces. Those of one member keep their order, and members take turns.
type carrier struct {
	turns []*convoy
	// unanswered holds the pieces of each message that is on its way.
	unanswered [][]*Crate
	window     flight.Window
	// The lane numbers its messages apart from the line's.
	lane numbering
	// lastParcel is the id of the last that began at this end.
	lastParcel uint64
}

// NewParcel returns an id that is higher than the line's earlier ones, and unlike those of other lines.
func (l *Line) NewParcel() uint64 {
	if l.lastParcel == 0 {
		l.lastParcel = l.member.Draw()
	}
	l.lastParcel++
	return l.lastParcel
}

type convoy struct {
	from   ledger.MemberID
	crates []*Crate
}

// Load queues pieces for the other end.
func (c *carrier) Load(crates ...*Crate) {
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
func (c *carrier) next() *Crate {
	v := c.turns[0]
	crate := v.crates[0]
	v.crates[0], v.crates = nil, v.crates[1:]
	if c.turns = slices.Delete(c.turns, 0, 1); len(v.crates) > 0 {
		c.turns = append(c.turns, v)
	}
	return crate
}

// Carry sends as many pieces as the window has room for, in messages of this kind.
func (l *Line) Carry(kind uint64) {
	m := l.member
	for len(l.turns) > 0 && l.hasRoom() {
		crates, size := l.nextMessage()
		if len(crates) == 0 {
			return
		}
		l.lane.sent++
		message := wire.AppendUints(l.peers.Message(kind, 32+size), l.Term, l.ID, l.lane.sent)
		for _, crate := range crates {
			message = crate.AppendField(message)
		}
		l.peers.Send(l.Peer, message, wire.Pieces)
		l.unanswered = append(l.unanswered, crates)
		l.window.Sent(m.Env.Now(), len(crates))
	}
}

// hasRoom keeps pieces here while the link is not taking them. If it has slowed suddenly, the window
// is far too wide until the next answer, and what has been handed over cannot be held back.
func (l *Line) hasRoom() bool {
	m := l.member
	return len(l.unanswered) == 0 || !l.window.Full() && m.Env.Unsent(l.Peer.Key, wire.Pieces) <= m.Tuning.LargeBytes()
}

// nextMessage picks the pieces of a message, and drops those that are no longer wanted.
func (l *Line) nextMessage() (crates []*Crate, size int) {
	for len(l.turns) > 0 && len(crates) < min(l.window.Share(), MessagePieces) && size < MessageBytes {
		if crate := l.next(); crate.parcel.Wanted() {
			crates, size = append(crates, crate), size+ledger.PieceOverhead+len(crate.Literal())
		} else {
			crate.carriers--
			l.member.WakeAt(l.member.Now)
		}
	}
	return crates, size
}

// PiecesTaken takes the answer to a message of pieces, and reports whether one was due.
func (l *Line) PiecesTaken() bool {
	if len(l.unanswered) == 0 {
		return false
	}
	l.window.Answered(l.member.Env.Now(), pieceLimits(l.member.Tuning))
	for _, crate := range l.unanswered[0] {
		crate.carriers--
	}
	l.unanswered[0], l.unanswered = nil, l.unanswered[1:]
	return true
}

// Abandon lets go of every piece, because the line has ended.
func (l *Line) Abandon() {
	for l.PiecesTaken() {
	}
	for len(l.turns) > 0 {
		l.next().carriers--
	}
}

// Unload passes on the pieces of a message and answers it, unless it is a repeat. It reports whether
// the line can go on.
func (l *Line) Unload(number uint64, in *wire.Reader, answer uint64, take func(ledger.Piece) bool) bool {
	next, intact := l.lane.Accept(number)
	for next && intact && in.More() {
		piece, ok := ledger.ReadPiece(in.Bytes())
		intact = ok && take(piece)
	}
	if next && intact {
		l.Put(answer, 0, nil)
	}
	return intact
}

// Ship sends a parcel to the leader. A follower keeps the pieces, so that they need not come back.
func (l *Line) Ship(id uint64, spans []ledger.Span, wanted func() bool) {
	p := l.Cut(l.member.Self.Member, id, spans, wanted)
	for _, crate := range p.Crates {
		l.Keep(crate.Piece)
	}
	l.Load(p.Crates...)
}

// Keep gives a follower's replica a piece ahead of its entry.
func (l *Line) Keep(piece ledger.Piece) {
	if r := l.member.Replica; r != nil && !l.member.Leads {
		r.Stock(piece)
	}
}

// Waiting counts the members whose pieces wait for their turn.
func (c *carrier) Waiting() int { return len(c.turns) }
