package ledger

import (
	"fmt"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// maxParcelBytes leaves room for the largest step.
const maxParcelBytes = 4 * shape.MaxValueBytes

// Parcel is a large send or step that enters the log in pieces, so that other records can pass
// between them. It means nothing until a last, small record unwraps it: it is judged at that
// position, as if it stood there whole. Each member has at most one under way.
type Parcel struct {
	Member MemberID `json:"member"`
	// ID prefixes the part of Data that a checkpoint has stored.
	ID   uint64 `json:"id"`
	Size int    `json:"size"`
	Data []byte `json:"-"`
}

// Span is some of a parcel's bytes. If they are a value that the log already holds, Quote says which.
type Span struct {
	Data  []byte
	Quote Quote
}

// Quote names a value that a step of this epoch is about to consume. Seq is 0 if there is none.
type Quote struct {
	Epoch  uint64
	Stream int
	Seq    uint64
}

// Piece is the record that adds a span to a member's parcel of Size bytes. One at Offset 0 takes
// the place of any unfinished parcel, so one with no Size just discards that.
type Piece struct {
	Member MemberID
	// Parcel tells the piece from those of other parcels while it travels. The ledger ignores it.
	Parcel       uint64
	Size, Offset int
	Span
}

// AppendHeader encodes all of the record that comes before its Literal.
func (p Piece) AppendHeader(dst []byte) []byte {
	q := p.Quote
	return wire.AppendUints(dst, kindPiece, uint64(p.Member), p.Parcel, uint64(p.Size), uint64(p.Offset), q.Epoch, uint64(q.Stream), q.Seq)
}

// PieceOverhead is more than AppendField adds to a piece's Literal.
const PieceOverhead = 64

// AppendField appends the whole record as wire.AppendBytes would.
func (p Piece) AppendField(dst []byte) []byte {
	header := p.AppendHeader(make([]byte, 0, PieceOverhead))
	dst = wire.AppendUints(dst, uint64(len(header)+len(p.Literal())))
	return append(append(dst, header...), p.Literal()...)
}

// Length adds up spans.
func Length(spans []Span) (bytes int) {
	for _, span := range spans {
		bytes += len(span.Data)
	}
	return bytes
}

// Literal returns the bytes that have to travel.
func (s Span) Literal() []byte {
	if s.Quote.Seq != 0 {
		return nil
	}
	return s.Data
}

// ReadPiece decodes a piece record.
func ReadPiece(record []byte) (piece Piece, ok bool) {
	r := wire.NewReader(record)
	kind := r.Uint()
	piece = Piece{Member: MemberID(r.Uint()), Parcel: r.Uint(), Size: r.Small(), Offset: r.Small()}
	piece.Quote, piece.Data = Quote{Epoch: r.Uint(), Stream: r.Small(), Seq: r.Uint()}, r.Rest()
	return piece, kind == kindPiece && r.Err() == nil && piece.Size <= maxParcelBytes
}

// Unwrap makes the record that applies a member's parcel.
func Unwrap(member MemberID) []byte { return wire.AppendUints(nil, kindUnwrap, uint64(member)) }

// Add takes the next piece, and reports whether it fits. If not, nothing changes.
func (p *Parcel) Add(piece Piece) bool {
	switch {
	case piece.Offset+len(piece.Data) > piece.Size:
		return false
	case piece.Offset == 0:
		p.Size, p.Data = piece.Size, make([]byte, 0, piece.Size)
	case piece.Offset != len(p.Data) || piece.Size != p.Size:
		return false
	}
	p.Data = append(p.Data, piece.Data...)
	return true
}

// Whole returns the parcel's bytes, or nil while some are missing.
func (p *Parcel) Whole() []byte {
	if len(p.Data) < p.Size {
		return nil
	}
	return p.Data
}

// Parcel returns the one that a member has under way, which is empty if there is none.
func (b *Books) Parcel(member MemberID) Parcel {
	for _, parcel := range b.Parcels {
		if parcel.Member == member {
			return parcel
		}
	}
	return Parcel{Member: member}
}

func (b *Books) discardParcel(member MemberID) {
	b.Parcels = slices.DeleteFunc(b.Parcels, func(p Parcel) bool { return p.Member == member })
}

func (b *Books) applyPiece(term uint64, record []byte) *Rejection {
	piece, ok := ReadPiece(record)
	if !ok {
		return errMalformed
	}
	quoted := 0
	if piece.Quote.Seq != 0 {
		if piece.Data = b.lookUp(term, piece.Quote); piece.Data == nil {
			return reject(Superseded, "the quoted value is not waiting in epoch %d", piece.Quote.Epoch)
		}
		quoted = len(piece.Data)
	}
	parcel := b.Parcel(piece.Member)
	if !parcel.Add(piece) {
		return reject(Superseded, "the piece does not continue a parcel")
	}
	if piece.Offset == 0 {
		parcel.ID = b.newID()
	}
	if b.discardParcel(piece.Member); parcel.Size > 0 {
		b.Parcels = append(b.Parcels, parcel)
	}
	b.implied += quoted
	return nil
}

// lookUp returns a quoted value, or nil. Only one that a component has yet to consume is sure to
// be kept by every replica, and only within an epoch does its number mean what the runner saw.
func (b *Books) lookUp(term uint64, q Quote) []byte {
	if q.Epoch != b.View.Plan.Epoch || !b.Live(term) || q.Stream >= len(b.Flows) || b.Graph.IsOutbox(q.Stream) ||
		q.Seq <= b.consumed(q.Stream) || q.Seq > b.Flows[q.Stream].Head {
		return nil
	}
	return b.shelf.value(q.Stream, q.Seq)
}

func (b *Books) applyUnwrap(term uint64, member MemberID) *Rejection {
	parcel := b.Parcel(member)
	record := parcel.Whole()
	if len(record) == 0 || !isSend(uint64(record[0])) && record[0] != kindStep {
		return errMalformed
	}
	_, rejection := b.apply(term, record)
	if rejection == nil {
		b.discardParcel(member)
	}
	return rejection
}

func (l *Ledger) value(stream int, seq uint64) []byte {
	value := firstValue(l.Read(stream, seq, 1, nil), seq)
	if value == nil {
		l.fail(fmt.Errorf("%w: value %d of a stream is missing", disk.ErrDamaged, seq))
	}
	return value
}

func (t *Tip) value(stream int, seq uint64) []byte {
	if t.Graph.Hash != t.saved.Graph.Hash {
		return nil
	}
	return firstValue(t.Read(stream, seq, 1, nil), seq)
}

func firstValue(found []Chunk, seq uint64) []byte {
	if len(found) == 0 || found[0].First != seq {
		return nil
	}
	r := wire.NewReader(found[0].Values)
	return r.Bytes()
}

// Unlogged corrects the size of the log since the last checkpoint, as a measure of how much
// another is needed. Quoted and packed values count in full. Unfinished parcels do not count yet, so that
// checkpoints tend to fall between parcels and need not store them.
func (l *Ledger) Unlogged() int {
	bytes := l.implied
	for _, parcel := range l.Parcels {
		bytes -= len(parcel.Data) - l.stowed[parcel.ID]
	}
	return bytes
}

// stowParcels returns the writes for what unfinished parcels have gained since the last checkpoint,
// and drops the finished ones. A parcel's bytes never change, so the writes need no copy of them.
func (l *Ledger) stowParcels() (parts []disk.Change) {
	stowed := map[uint64]int{}
	for _, parcel := range l.Parcels {
		for from := l.stowed[parcel.ID]; from < len(parcel.Data); from += storedPartBytes {
			key := l.path(folder{parcelKeys, parcel.ID}, numberKey(uint64(from)))
			parts = append(parts, disk.Change{Key: key, Value: parcel.Data[from:min(from+storedPartBytes, len(parcel.Data))]})
		}
		stowed[parcel.ID] = len(parcel.Data)
	}
	for _, id := range slices.Sorted(maps.Keys(l.stowed)) {
		if _, unfinished := stowed[id]; !unfinished {
			l.dropped = append(l.dropped, folder{parcelKeys, id})
		}
	}
	l.stowed = stowed
	return parts
}

// loadParcels reads what stowParcels stored.
func (l *Ledger) loadParcels() {
	l.stowed = map[uint64]int{}
	for i := range l.Parcels {
		parcel := &l.Parcels[i]
		for _, pair := range l.all(folder{parcelKeys, parcel.ID}) {
			parcel.Data = append(parcel.Data, pair.Value...)
		}
		l.stowed[parcel.ID] = len(parcel.Data)
	}
}
