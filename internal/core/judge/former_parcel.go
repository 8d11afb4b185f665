package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/former"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Format 1 logged a large send or step as a parcel. Nothing makes one now, but its logs are still read.

// Parcel is a record that entered the log in pieces. It means nothing until a last, small record
// unwraps it, and is judged at that position. Each member has at most one under way.
type Parcel struct {
	Member view.MemberID `json:"member"`
	// ID prefixes the part of Data that a checkpoint has stored.
	ID   uint64 `json:"id"`
	Size int    `json:"size"`
	Data []byte `json:"-"`
}

// Discard makes the record that drops an unfinished parcel.
func (p Parcel) Discard() []byte {
	return wire.AppendUints(nil, former.KindPiece, uint64(p.Member), 0, 0, 0, 0, 0, 0)
}

// add takes the next piece, and reports whether it fits. If not, nothing changes.
func (p *Parcel) add(piece former.Piece) bool {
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

// parcel returns the one that a member has under way, which is empty if there is none.
func (b *Metadata) parcel(member view.MemberID) Parcel {
	for _, parcel := range b.Parcels {
		if parcel.Member == member {
			return parcel
		}
	}
	return Parcel{Member: member}
}

func (b *Metadata) discardParcel(member view.MemberID) {
	b.Parcels = slices.DeleteFunc(b.Parcels, func(p Parcel) bool { return p.Member == member })
}

func (b *Metadata) applyPiece(term uint64, r *wire.Reader) *record.Rejection {
	piece, ok := former.ReadPiece(r)
	if !ok {
		return record.ErrMalformed
	}
	quoted := 0
	if piece.Quote.Seq != 0 {
		if piece.Data = b.lookUp(term, piece.Quote); piece.Data == nil {
			return record.Reject(record.Superseded, "the quoted value is not waiting in epoch %d", piece.Quote.Epoch)
		}
		quoted = len(piece.Data)
	}
	parcel := b.parcel(piece.Member)
	if !parcel.add(piece) {
		return record.Reject(record.Superseded, "the piece does not continue a parcel")
	}
	if piece.Offset == 0 {
		parcel.ID = b.newID()
	}
	if b.discardParcel(piece.Member); parcel.Size > 0 {
		b.Parcels = append(b.Parcels, parcel)
	}
	b.Implied += quoted
	return nil
}

// lookUp returns a quoted value, or nil. Only one that a component has yet to consume is sure to
// be kept by every replica, and only within an epoch does its number mean what the runner saw.
func (b *Metadata) lookUp(term uint64, q former.Quote) []byte {
	if q.Epoch != b.View.Plan.Epoch || !b.Live(term) || q.Stream >= len(b.Flows) || b.Graph.IsOutbox(q.Stream) ||
		q.Seq <= b.Consumed(q.Stream) || q.Seq > b.Flows[q.Stream].Head {
		return nil
	}
	return b.shelf.Value(q.Stream, q.Seq)
}

func (b *Metadata) applyUnwrap(term uint64, member view.MemberID) *record.Rejection {
	parcel := b.parcel(member)
	rec := parcel.Data
	if len(rec) == 0 || len(rec) < parcel.Size || !record.IsSend(uint64(rec[0])) && rec[0] != former.KindLongStep {
		return record.ErrMalformed
	}
	_, rejection := b.Judge(term, rec)
	if rejection == nil {
		b.discardParcel(member)
	}
	return rejection
}
