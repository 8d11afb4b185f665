package former

import (
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// MaxParcelBytes leaves room for the largest step.
const MaxParcelBytes = 4 * shape.MaxValueBytes

// Quote names a value that a step of this epoch is about to consume. seq is 0 if there is none.
type Quote struct {
	Epoch  uint64
	Stream int
	Seq    uint64
}

// Piece adds bytes, or a quoted value, to a member's parcel. One at offset 0 takes the place of
// any unfinished parcel, so one with no size just discards that.
type Piece struct {
	Member       view.MemberID
	Size, Offset int
	Quote        Quote
	Data         []byte
}

func ReadPiece(r *wire.Reader) (p Piece, ok bool) {
	p.Member, _, p.Size, p.Offset = view.MemberID(r.Uint()), r.Uint(), r.Small(), r.Small()
	p.Quote, p.Data = Quote{Epoch: r.Uint(), Stream: r.Small(), Seq: r.Uint()}, r.Rest()
	return p, r.Err() == nil && p.Size <= MaxParcelBytes
}
