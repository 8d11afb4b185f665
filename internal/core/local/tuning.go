package local

import (
	"cmp"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// Tuning holds sizes that only tests change, so that short runs reach the paths that large
// data does. A zero field means its default.
type Tuning struct {
	// CheckpointBytes of log, at least, are applied between checkpoints.
	CheckpointBytes int
	// KeptLogBytes is how much log is kept for a holder in touch, if the state is smaller.
	KeptLogBytes int
	// ChunkBytes is the size of one piece of a copy of the state.
	ChunkBytes int
	// CacheBytes bounds the component state that a runner holds in memory.
	CacheBytes int
	// WindowBytes bounds how far one stream is sent ahead of its reader.
	WindowBytes int
	// UnsavedBytes bounds what is proposed but not yet saved.
	UnsavedBytes int
	// PieceBytes is the size of one piece of a blob.
	PieceBytes int
	// FlightBytes bounds the pieces that are on their way, and with that the memory for blobs.
	FlightBytes int
	// DiskScale is how many bytes of a disk's free room each stored byte counts for.
	DiskScale int
	// Senders is how many of those that were used last stay in memory.
	Senders int
	// Newest is the highest version that the member says it can work at, so that a simulation can mix releases.
	Newest version.Number
	// ReadableRemote has a leader leave a remote holder readable, so that a simulation can have one that joined before version 6.
	ReadableRemote bool
}

// WithDefaults fills in the zero fields.
func (t Tuning) WithDefaults() Tuning {
	return Tuning{
		CheckpointBytes: cmp.Or(t.CheckpointBytes, 4<<20),
		KeptLogBytes:    cmp.Or(t.KeptLogBytes, 3*replica.LagBytes),
		ChunkBytes:      cmp.Or(t.ChunkBytes, 1<<20),
		CacheBytes:      cmp.Or(t.CacheBytes, 16<<20),
		WindowBytes:     cmp.Or(t.WindowBytes, 1<<20),
		UnsavedBytes:    cmp.Or(t.UnsavedBytes, 8<<20),
		PieceBytes:      cmp.Or(t.PieceBytes, blob.PieceBytes),
		FlightBytes:     cmp.Or(t.FlightBytes, 8<<20),
		Senders:         cmp.Or(t.Senders, 256),
		Newest:          cmp.Or(t.Newest, version.Newest),
		DiskScale:       cmp.Or(t.DiskScale, 1),
		ReadableRemote:  t.ReadableRemote,
	}
}

// LargeBytes is the size past which a value, or what one call of a component makes, goes in blobs.
func (t Tuning) LargeBytes() int { return blob.LargePieces * t.PieceBytes }
