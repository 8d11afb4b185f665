package local

import "cmp"

// Tuning holds sizes that only tests change, so that short runs reach the paths that large
// data does. A zero field means its default.
type Tuning struct {
	// CheckpointBytes of log, at least, are applied between checkpoints.
	CheckpointBytes int
	// KeptLogBytes is the least log that is kept for an absent holder.
	KeptLogBytes int
	// PageBytes is the size of one piece of a copy of the state.
	PageBytes int
	// CacheBytes bounds the component state that a runner holds in memory.
	CacheBytes int
	// WindowBytes bounds how far one stream is sent ahead of its reader.
	WindowBytes int
	// UnsavedBytes bounds what is proposed but not yet saved.
	UnsavedBytes int
	// PieceBytes is the size of one piece of a large value.
	PieceBytes int
	// FlightBytes bounds the pieces that are unanswered on a line, and those that wait for their turn there.
	FlightBytes int
}

// WithDefaults fills in the zero fields.
func (t Tuning) WithDefaults() Tuning {
	return Tuning{
		CheckpointBytes: cmp.Or(t.CheckpointBytes, 4<<20),
		KeptLogBytes:    cmp.Or(t.KeptLogBytes, 16<<20),
		PageBytes:       cmp.Or(t.PageBytes, 1<<20),
		CacheBytes:      cmp.Or(t.CacheBytes, 16<<20),
		WindowBytes:     cmp.Or(t.WindowBytes, 1<<20),
		UnsavedBytes:    cmp.Or(t.UnsavedBytes, 8<<20),
		PieceBytes:      cmp.Or(t.PieceBytes, 64<<10),
		FlightBytes:     cmp.Or(t.FlightBytes, 8<<20),
	}
}

// LargePieces is the most pieces that are not a parcel. A client's full batch of small values is not one.
const LargePieces = 5

// LargeBytes is the size past which something travels in pieces.
func (t Tuning) LargeBytes() int { return LargePieces * t.PieceBytes }

// StockBytes of one member's pieces are kept by a replica, which is more than a leader asks it for at once.
func (t Tuning) StockBytes() int { return 8 * t.FlightBytes }
