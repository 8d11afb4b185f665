package store

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/core/credit"
)

const (
	headroom = credit.Headroom
	// Below spentRoom there is room only for reading and deleting.
	spentRoom = headroom / 2
	// reserveSize is what opening a store may need: it turns Pebble's journal into tables.
	reserveSize = 16 << 20
	// plenty is the free space of a roomy disk.
	plenty = 1 << 30
	// Below fewInodes free ones, each counts as room for one file of inodeBytes. So they run short as bytes do.
	fewInodes, inodeBytes = 4096, 256 << 10
	// roomTTL is how long one reading of the free space is believed.
	roomTTL = 20 * time.Millisecond
)

// room caches the disk's free space.
type room struct {
	dir      string
	lastFree atomic.Uint64
	// byInodes is set while it is the inodes that bound that.
	byInodes atomic.Bool
	reading  sync.Mutex
	readAt   time.Time
}

// Room returns an error that wraps ErrNoRoom if the disk is too full to take new work.
// Writes still succeed for as long as they fit. It is cheap enough to call for each request.
func (s *Store) Room() error {
	if free := s.fs.freeSpace(); free < headroom && s.fs.byInodes.Load() {
		return fmt.Errorf("%w: %s has %d inodes free and needs %d; delete some files, however small", ErrNoRoom, s.dir, free/inodeBytes, headroom/inodeBytes)
	} else if free < headroom {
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

// admit refuses a large write to the state that is sure to fill the disk, and the Store goes on.
func (s *Store) admit(bytes int) (release func(), err error) {
	if bytes <= credit.SmallWrite || s.opts.Faults.full.Load() {
		return func() {}, nil
	}
	release = func() { s.admitted.Add(-int64(bytes)) }
	if free := s.Spare() + headroom; !credit.StateFits(s.admitted.Add(int64(bytes)), max(free, 1)) {
		release()
		return nil, fmt.Errorf("%w: %s has only %d MiB free", ErrNoRoom, s.dir, free>>20)
	}
	return release, nil
}

// Spare is the free space above what new work must leave.
func (s *Store) Spare() int64 { return int64(min(s.fs.freeSpace(), math.MaxInt64)) - headroom }

func (w *watchedFS) freeSpace() uint64 {
	if w.opts.Faults.full.Load() {
		return 0
	}
	w.reading.Lock()
	defer w.reading.Unlock()
	if w.readAt.IsZero() || time.Since(w.readAt) > roomTTL {
		w.readAt = time.Now()
		w.measure()
	}
	return w.lastFree.Load()
}

func (w *watchedFS) measure() {
	// A filesystem that cannot tell is found full by a failed write.
	free := uint64(math.MaxUint64)
	if usage, err := w.GetDiskUsage(w.dir); err == nil && usage.TotalBytes > 0 {
		free = usage.AvailBytes
	}
	var system unix.Statfs_t // Those that make inodes as they go report none.
	scarce := unix.Statfs(w.dir, &system) == nil && system.Files > 0 && system.Ffree < fewInodes && system.Ffree*inodeBytes < free
	if w.byInodes.Store(scarce); scarce {
		free = system.Ffree * inodeBytes
	}
	w.lastFree.Store(free)
}

// spent goes by the last reading, and so does not block.
func (w *watchedFS) spent() bool { return w.lastFree.Load() < spentRoom }

// claimReserve takes a little space even on a roomy disk, which another program can fill between two writes.
// It is given back only for opening on a full disk,
// so that the write which filled the disk cannot take it too. Its errors change nothing.
func (s *Store) claimReserve() {
	files, path := s.opts.FS, s.path(reserveName)
	if free := s.fs.freeSpace(); free <= headroom+reserveSize || free == math.MaxUint64 { // The latter would never get it back.
		return
	}
	if _, err := files.Stat(path); err == nil {
		return
	}
	if file, err := files.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		_ = file.Preallocate(0, reserveSize)
		_ = file.Close()
	}
}
