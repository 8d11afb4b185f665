package blob

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// These let package depot keep sealed blobs in a Store.

// maxStoredBytes bounds a blob that may have been sealed.
const maxStoredBytes = MaxBytes + 64

// ReadStoredID is ReadID for a blob that may have been sealed.
func ReadStoredID(r *wire.Reader) (id ID, ok bool) {
	n := copy(id.Hash[:], r.Bytes())
	id.Size = r.Small()
	return id, n == len(id.Hash) && id.Size <= maxStoredBytes && r.Err() == nil
}

// Compare orders IDs.
func Compare(a, b ID) int { return cmp.Or(bytes.Compare(a.Hash[:], b.Hash[:]), a.Size-b.Size) }

func (f Files) matches(id ID, data []byte) bool {
	if f.Matches != nil {
		return f.Matches(id, data)
	}
	return Identify(data) == id
}

// HasFile reports whether the disk has some of a blob, and is not about to remove that.
func (s *Store) HasFile(id ID) bool {
	e := s.entries[id]
	return e != nil && e.filed && !e.spoiled
}

// Filed lists those blobs, in order.
func (s *Store) Filed() (ids []ID) {
	for id := range s.entries {
		if s.HasFile(id) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, Compare)
	return ids
}

// Unserved lists the blobs that are wanted here, and of which every peer in touch has said that it has no more.
func (s *Store) Unserved() (ids []ID) {
	for _, e := range s.active {
		if s.unserved(e) {
			ids = append(ids, e.ID)
		}
	}
	return ids
}
