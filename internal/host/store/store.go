package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

var (
	// ErrClosed is returned by every call on a closed Store or on its shares.
	ErrClosed = errors.New("the store is closed")
	// ErrLocked means that another host has the folder open.
	ErrLocked = errors.New("the folder is in use by another host")
	// ErrFormat means that the folder was written in a format that this version cannot read.
	ErrFormat = errors.New("unsupported storage format")
	// ErrNoRoom means that the disk is full or nearly so.
	ErrNoRoom = errors.New("the disk is nearly full")
)

// Store is a host's durable storage. It is safe for concurrent use.
type Store struct {
	dir  string
	opts Options
	fs   *watchedFS
	lock io.Closer

	manifest manifest
	notices  []string
	marker   *marker
	// noting guards run.
	noting   sync.Mutex
	run      runNote
	squeezer squeezer
	// admitted counts the bytes of the large state writes that are under way.
	admitted atomic.Int64

	log     *segmentLog
	appends committer[logOp]
	// leaveAppends ends the task or goroutine in which appends runs.
	leaveAppends func()
	state        *database
	writes       committer[*stateWrite]

	// Completed commits of the log and of the state, over the life of the folder.
	logSyncs, stateSyncs atomic.Uint64

	mu        sync.Mutex
	closed    bool
	users     sync.WaitGroup
	snapshots map[*snapshot]struct{}
	closing   sync.Once
}

// Stats describes a Store's use of its disk.
type Stats struct {
	// Syncs and BytesWritten count file operations since Open.
	Syncs, BytesWritten uint64
	// Size is the length of the files in use.
	Size int64
}

// Share returns one Body's log and state, which are empty if id is new.
func (s *Store) Share(id uint64) disk.Storage {
	return disk.Storage{
		Log:     &logShare{store: s, id: id},
		State:   &stateShare{reader{store: s, from: s.state.DB, id: id}},
		Blobs:   &blobShare{store: s, dir: s.blobDir(id)},
		Lineage: s.manifest.Lineage,
		Reboot:  s.manifest.Reboot,
	}
}

// Drop deletes a share, which must be out of use. After a crash, all of it is there or none.
func (s *Store) Drop(id uint64) error {
	err := s.writes.wait(&stateWrite{id: id, changes: []disk.Change{{End: []byte{}}}, dropping: true}, 0)
	if err != nil {
		return err
	}
	return s.finishDrop(id)
}

// Founded lists the shares that have a log.
func (s *Store) Founded() (ids []uint64) {
	_ = s.use(func() error { ids = s.log.ids(); return nil })
	return ids
}

// Unfounded lists the shares that have state or blobs but have never had a log.
func (s *Store) Unfounded() (ids []uint64, err error) {
	err = s.use(func() (err error) {
		if ids, err = s.state.shares(); err != nil {
			return err
		}
		names, _ := s.fs.List(s.path(currentName, blobsName)) // there may be none
		for _, name := range names {
			if id, err := strconv.ParseUint(name, 16, 64); err == nil && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
		ids = slices.DeleteFunc(ids, s.log.has)
		return nil
	})
	return ids, err
}

// finishDrop deletes the blobs and the log of a share whose state is gone, and then the reminder to do so.
func (s *Store) finishDrop(id uint64) error {
	if err := s.use(func() error { return s.fs.RemoveAll(s.blobDir(id)) }); err != nil {
		return err
	}
	if err := s.appends.wait(logOp{kind: opDrop, id: id}, 0); err != nil {
		return err
	}
	return s.writes.wait(&stateWrite{id: id, dropped: true}, 0)
}

// Failed delivers the error that ended the Store, once. The host should then call
// SetAside if it wraps disk.ErrDamaged and Close otherwise, and Open again.
func (s *Store) Failed() <-chan error { return s.fs.fuse.notice }

// Err returns the error that ended the Store, or nil.
func (s *Store) Err() error { return s.fs.fuse.err() }

// Notice says what Open found that the owner should know. It is empty after an ordinary start.
func (s *Store) Notice() string { return strings.Join(s.notices, ". ") }

// Stats lists the Store's files, so call it for a status page and not for each write.
func (s *Store) Stats() Stats {
	return Stats{
		Syncs:        s.fs.syncs.Load(),
		BytesWritten: s.fs.written.Load(),
		Size:         treeSize(s.opts.FS, s.path(currentName)),
	}
}

// Close finishes the queued writes and releases the folder. Later calls do nothing.
func (s *Store) Close() (err error) {
	s.closing.Do(func() { err = errors.Join(s.stop(), s.lock.Close()) })
	return err
}

// SetAside closes the Store and renames its files, so that the next Open starts empty.
// It returns where they now are.
func (s *Store) SetAside() (where string, err error) {
	err = ErrClosed
	s.closing.Do(func() {
		_ = s.stop() // damaged files may well not close cleanly
		// Files that have vanished look damaged, and those now in their place are not to blame.
		if err = s.fs.home.Load().check(s.opts.FS); err == nil {
			where, err = setAside(s.opts.FS, s.dir)
		}
		err = errors.Join(err, s.lock.Close())
	})
	return where, err
}

// stop drains and closes everything but the lock.
func (s *Store) stop() error {
	close(s.fs.impatient)
	s.appends.flush()
	s.writes.flush()

	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.users.Wait()
	for snapshot := range s.snapshots {
		_ = snapshot.fixed.Close()
	}
	err := s.closeEngines()
	if s.marker.renew(s.stamp()) {
		s.noteRun()
	}
	s.marker.close()
	if s.Err() != nil {
		return nil // already reported, and the reason why closing may fail
	}
	if err == nil {
		last := s.manifest
		last.Floor = s.stamp()
		err = last.replace(s.fs, s.path(currentName), true)
	}
	return err
}

func (s *Store) closeEngines() (err error) {
	if s.leaveAppends != nil {
		s.leaveAppends()
	}
	if s.log != nil {
		err = s.log.close()
	}
	if s.state != nil {
		err = errors.Join(err, s.state.Close())
	}
	s.log = nil
	return err
}

// use runs work unless the Store has ended, and keeps Close waiting meanwhile.
func (s *Store) use(work func() error) error {
	s.mu.Lock()
	if s.closed {
		s.mu.Unlock()
		return ErrClosed
	}
	s.users.Add(1)
	s.mu.Unlock()
	defer s.users.Done()

	if err := s.Err(); err != nil {
		return err
	}
	err := work()
	if errors.Is(err, disk.ErrDamaged) {
		s.fs.fuse.blow(err)
	}
	// Pebble is not told of failures, so what it did meanwhile proves nothing.
	if failure := s.Err(); failure != nil {
		return failure
	}
	return err
}

// commit runs one synced write and counts it. The count reaches the marker
// after the sync and before anyone is told of the write.
func (s *Store) commit(count *atomic.Uint64, write func() error) error {
	return s.use(func() error {
		if err := write(); err != nil {
			s.fs.fuse.blow(err)
		}
		if err := s.Err(); err != nil {
			return err
		}
		count.Add(1)
		s.marker.advance(s.stamp())
		return nil
	})
}

func (s *Store) stamp() stamp {
	return stamp{Store: s.manifest.Floor.Store, Log: s.logSyncs.Load(), State: s.stateSyncs.Load()}
}

func (s *Store) path(elements ...string) string {
	return s.fs.PathJoin(append([]string{s.dir}, elements...)...)
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", disk.ErrDamaged, fmt.Errorf(format, args...))
}
