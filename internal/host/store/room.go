package store

import (
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/credit"
)

const (
	headroom = credit.Headroom
	// reserveSize is what opening a store may need: it turns Pebble's journal into tables.
	reserveSize = 16 << 20
	// plenty is the free space above which no reserve is taken, so that it costs a roomy disk nothing.
	plenty = 1 << 30
	// roomTTL is how long one reading of the free space is believed.
	roomTTL = 20 * time.Millisecond
)

// room caches the disk's free space.
type room struct {
	mu     sync.Mutex
	free   uint64
	readAt time.Time
}

// Room returns an error that wraps ErrNoRoom if the disk is too full to take new work.
// Writes still succeed for as long as they fit. It is cheap enough to call for each request.
func (s *Store) Room() error {
	if free := s.freeSpace(); free < headroom {
		return fmt.Errorf("%w: %s has %d MiB free and needs %d", ErrNoRoom, s.dir, free>>20, headroom>>20)
	}
	return nil
}

// roomFor is Room for a write of some size that need not leave all the headroom.
func (s *Store) roomFor(bytes int) error {
	if free := s.Spare() + headroom; !credit.Fits(int64(bytes), max(free, 1)) {
		return fmt.Errorf("%w: %s has only %d MiB free", ErrNoRoom, s.dir, free>>20)
	}
	return nil
}

// Spare is the free space above what new work must leave.
func (s *Store) Spare() int64 { return int64(min(s.freeSpace(), math.MaxInt64)) - headroom }

func (s *Store) freeSpace() uint64 {
	if s.opts.Faults.full.Load() {
		return 0
	}
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	if s.room.readAt.IsZero() || time.Since(s.room.readAt) > roomTTL {
		s.room.free, s.room.readAt = math.MaxUint64, time.Now()
		// A filesystem that cannot tell is found full by a failed write.
		if usage, err := s.fs.GetDiskUsage(s.dir); err == nil && usage.TotalBytes > 0 {
			s.room.free = usage.AvailBytes
		}
	}
	return s.room.free
}

// tendReserve claims a little space as the disk fills, and gives it back only for opening on a full disk,
// so that the write which filled the disk cannot take it too. Its errors change nothing.
func (s *Store) tendReserve(opening bool) {
	files, path := s.opts.FS, s.path(reserveName)
	switch free := s.freeSpace(); {
	case opening && free < reserveSize:
		_ = files.Remove(path)
	case free > headroom+reserveSize && free < plenty:
		if _, err := files.Stat(path); err == nil {
			return
		}
		if file, err := files.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			_ = file.Preallocate(0, reserveSize)
			_ = file.Close()
		}
	}
}
