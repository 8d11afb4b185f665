package host

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/host/store"
)

// storage keeps a store open from the first time that one is needed, and reopens it after failures.
type storage struct {
	dir     string
	options store.Options
	// tidy is given each store before the members are.
	tidy func(*store.Store)
	// asideOptions never change. They open files that were set aside, for whoever has put a token in readingAside.
	asideOptions store.Options
	readingAside chan struct{}

	start  sync.Once
	ctx    context.Context
	cancel context.CancelFunc
	// tried is closed when current is first set, and closed when the store is shut for good.
	tried, closed chan struct{}
	closeError    error
	current       atomic.Pointer[mount]
	// problem is the latest reason for having no store. A mount keeps its first.
	problem atomic.Pointer[error]
}

var scraps = store.Scraps{Keys: replica.SpareKeys, Blob: blob.Unfinished}

// mount is a period with one open store, or with none. Its members restart when it is gone.
type mount struct {
	store *store.Store
	// reason says why store is nil.
	reason string
	// first is the room on the disk as the mount began.
	first space
	gone  chan struct{}
}

func newStorage(dir string, options store.Options, tidy func(*store.Store)) *storage {
	s := &storage{dir: dir, options: options, tidy: tidy, tried: make(chan struct{}), closed: make(chan struct{})}
	s.asideOptions, s.readingAside = options, make(chan struct{}, 1)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// acquire returns the current mount, or nil if ctx ends first.
func (s *storage) acquire(ctx context.Context) *mount {
	s.start.Do(func() { go s.keep() })
	select {
	case <-s.tried:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return nil
	}
	return s.current.Load()
}

// peek returns the current mount, or nil if no store has been needed.
func (s *storage) peek() *mount { return s.current.Load() }

// working returns an open store, or why there is none.
func (s *storage) working(ctx context.Context) (*store.Store, error) {
	m := s.acquire(ctx)
	switch {
	case m == nil:
		return nil, ErrStopped
	case m.store == nil:
		return nil, *s.problem.Load()
	}
	return m.store, nil
}

func (s *storage) keep() {
	defer close(s.closed)
	for retry := new(backoff); s.ctx.Err() == nil; retry.wait(s.ctx) {
		if opened, err := store.Open(s.dir, s.options); err != nil {
			s.fail(err)
		} else {
			s.use(opened)
		}
	}
}

// use offers an open store until it fails or the host stops.
func (s *storage) use(opened *store.Store) {
	s.options.MustExist = true
	s.tidy(opened)
	m := &mount{store: opened}
	s.replace(m)
	var err error
	select {
	case <-s.ctx.Done():
		s.closeError = opened.Close()
		return
	case err = <-opened.Failed():
	}
	s.fail(err)
	if !errors.Is(err, disk.ErrDamaged) {
		_ = opened.Close() // it can only repeat the failure
	} else if where, err := opened.SetAside(); err != nil {
		s.fail(err)
	} else {
		s.options.MustExist = false
		s.options.Logger.Warn("damaged files were set aside", "where", where)
	}
}

// fail lets the members carry on without storage.
func (s *storage) fail(err error) {
	problem := fmt.Errorf("storage is not working: %w", err)
	reason := problem.Error()
	if last := s.problem.Swap(&problem); last == nil || (*last).Error() != reason {
		s.options.Logger.Error("storage is not working", "error", err)
	}
	if m := s.current.Load(); m == nil || m.store != nil {
		s.replace(&mount{reason: reason})
	}
}

func (s *storage) replace(m *mount) {
	m.first, m.gone = s.measure(m), make(chan struct{})
	if old := s.current.Swap(m); old != nil {
		close(old.gone)
	} else {
		close(s.tried)
	}
}

func (s *storage) close(limit time.Duration) error {
	s.cancel()
	s.start.Do(func() { close(s.closed) })
	if !within(s.closed, limit) {
		return errors.New("the disk does not answer, and the store was left open")
	}
	return s.closeError
}

func (s *storage) tend() {
	if m := s.peek(); m != nil && m.store != nil {
		m.store.Tend()
	}
}

// space is one reading of the room on the disk, taken during the mount of.
type space struct {
	of *mount
	// noRoom says why the disk is too full for new work, or for the store to open, or is empty.
	noRoom string
	// diskRoom is what each Body may store, and diskFree about how many bytes are free. Each is 0 if it is unknown.
	diskRoom, diskFree int64
}

// diskCushion is left above the store's reserve for what logs gather between checkpoints.
const diskCushion = 40 << 20

func (s *storage) space() space { return s.measure(s.peek()) }

func (s *storage) measure(m *mount) space {
	found := space{of: m}
	var err error
	switch {
	case m == nil:
	case m.store == nil:
		err = *s.problem.Load()
	default:
		err = m.store.Room()
		spare := m.store.Spare()
		found.diskRoom, found.diskFree = credit.DiskLimit(spare, diskCushion), credit.DiskFree(spare+credit.Headroom)
	}
	if errors.Is(err, store.ErrNoRoom) {
		found.noRoom = err.Error()
	}
	return found
}

func (s *storage) trouble() string {
	switch m := s.peek(); {
	case m == nil:
		return ""
	case m.store == nil:
		return (*s.problem.Load()).Error()
	default:
		return s.measure(m).noRoom
	}
}

// share returns one Body's storage, or why it has none. m may be nil.
func (m *mount) share(id uint64) (*disk.Storage, string) {
	switch {
	case m == nil:
		return nil, ""
	case m.store == nil:
		return nil, m.reason
	}
	share := m.store.Share(id)
	return &share, ""
}

// disown gives up one Body's replica if its member has ended for damage. Damage that the store itself
// has found ends the store instead. m may be nil.
func (m *mount) disown(id uint64, cause error) error {
	if m == nil || m.store == nil || m.store.Err() != nil || !errors.Is(cause, disk.ErrDamaged) {
		return nil
	}
	return replica.Disown(m.store.Share(id).Log)
}
