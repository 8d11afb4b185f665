package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Reservation is one reserved blob. A holder answers for it by Number, which is never used again.
type Reservation struct {
	blob.ID
	Number uint64        `json:"number"`
	Maker  view.MemberID `json:"maker"`
}

// Reservation returns the Number of a blob's, or 0.
func (b *Metadata) Reservation(id blob.ID) uint64 {
	if b.reserved == nil && len(b.Reserved) > 0 {
		b.reserved = map[blob.ID]uint64{}
		for _, r := range b.Reserved {
			b.reserved[r.ID] = r.Number
		}
	}
	return b.reserved[id]
}

func (b *Metadata) reserve(reserve *record.Reserve) *record.Rejection {
	if slices.ContainsFunc(reserve.Blobs, func(id blob.ID) bool { return id.Size <= 0 || id.Size > blob.MaxBytes }) {
		return record.ErrMalformed
	}
	for _, id := range reserve.Blobs {
		if b.Reservation(id) != 0 {
			continue
		}
		if b.Reserved = append(b.Reserved, Reservation{id, b.newID(), reserve.Maker}); b.reserved != nil {
			b.reserved[id] = b.LastID
		}
	}
	return nil
}

func (b *Metadata) unreserve(numbers []uint64) {
	b.Reserved = slices.DeleteFunc(b.Reserved, func(r Reservation) bool {
		ends := slices.Contains(numbers, r.Number)
		if ends {
			delete(b.reserved, r.ID)
			b.shelf.LetGo(r.ID)
		}
		return ends
	})
}

// LastReserved is the Number of the newest reservation, or 0.
func (b *Metadata) LastReserved() uint64 {
	if len(b.Reserved) == 0 {
		return 0
	}
	return b.Reserved[len(b.Reserved)-1].Number
}
