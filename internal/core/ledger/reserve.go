package ledger

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
)

// Reserve has the holders fetch blobs that a record is about to name, and keep them until an Unreserve.
// They count toward the Body's limit meanwhile.
type Reserve struct {
	// Maker is the member that has them.
	Maker MemberID  `json:"maker"`
	Blobs []blob.ID `json:"blobs"`
}

// Reservation is one reserved blob. A holder answers for it by Number, which is never used again.
type Reservation struct {
	blob.ID
	Number uint64   `json:"number"`
	Maker  MemberID `json:"maker"`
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

func (b *Metadata) reserve(reserve *Reserve) *Rejection {
	if slices.ContainsFunc(reserve.Blobs, func(id blob.ID) bool { return id.Size <= 0 || id.Size > blob.MaxBytes }) {
		return errMalformed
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
			b.shelf.letGo(r.ID)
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

// Unsaved returns the blobs that a step names, apart from those of the values that it consumes. These
// were saved when they were first named, and every replica keeps them at least until this very step.
func (t *Speculative) Unsaved(record []byte) (ids []blob.ID) {
	var s Step
	if !s.Read(record) {
		return nil
	}
	if ids = s.blobs(); len(ids) == 0 || t.Graph.Hash != t.saved.Graph.Hash {
		return ids
	}
	for _, take := range s.Takes {
		if take.Edge >= len(t.Cursors) {
			continue
		}
		stream, next := t.Graph.Edges[take.Edge].Stream, t.Cursors[take.Edge]+1
		for last := min(next+uint64(take.Count)-1, t.Flows[stream].Head); next <= last && len(ids) > 0; {
			found := t.Read(stream, next, 1, nil)
			if len(found) == 0 {
				break
			}
			ref, _ := blob.First(found[0].Values)
			ids, next = slices.DeleteFunc(ids, func(id blob.ID) bool { return id == ref.ID }), found[0].Last()+1
		}
	}
	return ids
}
