package store

import "github.com/hearthnet/bodyline/internal/core/disk"

// BulkShare is Share for restoring or copying a whole Body. It refuses a write that would leave the
// disk spent, with ErrNoRoom, and the Store goes on.
func (s *Store) BulkShare(id uint64) disk.Storage {
	share := s.Share(id)
	share.State, share.Blobs = bulkState{share.State, s}, bulkBlobs{share.Blobs, s}
	return share
}

type bulkState struct {
	disk.State
	store *Store
}

func (b bulkState) Write(changes []disk.Change) error {
	var size int
	for _, change := range changes {
		size += len(change.Value)
	}
	// Pebble writes it to its journal, and then to a table.
	if err := b.store.roomFor(2 * size); size > 0 && err != nil {
		return err
	}
	return b.State.Write(changes)
}

type bulkBlobs struct {
	disk.Blobs
	store *Store
}

func (b bulkBlobs) Write(name string, parts []disk.Part) error {
	if err := b.store.roomForParts(parts); err != nil {
		return err
	}
	return b.Blobs.Write(name, parts)
}

func (b bulkBlobs) Replace(name string, parts []disk.Part) error {
	if err := b.store.roomForParts(parts); err != nil {
		return err
	}
	return b.Blobs.Replace(name, parts)
}

func (s *Store) roomForParts(parts []disk.Part) error {
	var size int
	for _, part := range parts {
		size += len(part.Data)
	}
	return s.roomFor(size)
}
