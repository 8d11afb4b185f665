package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// Open opens the store in dir, or creates one. If its files are damaged, Open sets them
// aside and starts empty. See Notice.
func Open(dir string, opts Options) (*Store, error) {
	s, err := open(dir, opts.withDefaults())
	if err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", dir, err)
	}
	for _, notice := range s.notices {
		s.opts.Logger.Warn(notice, "folder", s.dir)
	}
	return s, nil
}

func open(dir string, opts Options) (*Store, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if opts.MustExist {
		err = requireStore(opts.FS, dir)
	} else {
		err = makeDir(opts.FS, dir)
	}
	if err != nil {
		return nil, err
	}
	lock, err := opts.FS.Lock(opts.FS.PathJoin(dir, lockName))
	if pathError := new(fs.PathError); errors.As(err, &pathError) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w (%w)", ErrLocked, err)
	}
	s, err := load(dir, opts)
	if damage := err; errors.Is(damage, disk.ErrDamaged) {
		var where string
		if where, err = setAside(opts.FS, dir); err == nil {
			s, err = load(dir, opts, fmt.Sprintf("Started empty, and kept the old files in %s, because %v", where, damage))
		}
	}
	if err != nil {
		_ = lock.Close()
		return nil, err
	}
	s.lock = lock
	return s, nil
}

// load opens the current files of a locked folder, creating them if there are none.
func load(dir string, opts Options, notices ...string) (*Store, error) {
	MakeRoom(dir, opts)
	s := &Store{dir: dir, opts: opts, fs: newWatchedFS(dir, opts), notices: notices, snapshots: map[*snapshot]struct{}{}}
	s.appends.commit, s.writes.commit = s.commitLog, s.commitWrites
	s.appends.shareOf = func(op logOp) uint64 { return op.id }
	s.claimReserve()
	err := s.attempt(s.createIfAbsent)
	if err == nil {
		err = s.inspect()
	}
	if err != nil {
		_ = s.closeEngines()
		s.marker.close()
		return nil, err
	}
	return s, nil
}

// attempt runs steps until one fails, or the Store does.
func (s *Store) attempt(steps ...func() error) error {
	for _, step := range steps {
		failed := step()
		if err := cmp.Or(s.Err(), failed); err != nil { // whatever else went wrong followed from the Store's failure
			return err
		}
	}
	return nil
}

// createIfAbsent builds a new store under another name and then renames it,
// so that a file missing from the current one is always damage.
func (s *Store) createIfAbsent() error {
	if _, err := s.fs.Stat(s.path(currentName)); !errors.Is(err, fs.ErrNotExist) {
		// The rename may be that of a process that died before syncing it.
		return errors.Join(err, syncDir(s.fs, s.dir))
	}
	staging := s.path(stagingName)
	first := manifest{
		Format: format, Floor: stamp{Store: rand.Uint64()},
		Lineage: disk.Lineage{Copied: rand.Uint64(), Behind: rand.Uint64()},
	}
	return inOrder(
		func() error { return s.fs.RemoveAll(staging) },
		func() error { return makeDir(s.fs, s.path(stagingName, logName)) },
		func() error { return makeDir(s.fs, s.path(stagingName, stateName)) },
		func() error { return createSegmentLog(s.fs, s.path(stagingName, logName), s.opts, first.Floor) },
		func() error { return createDatabase(s.fs, s.path(stagingName, stateName), s.opts, first.Floor) },
		func() error { return writeFile(s.fs, s.path(stagingName, anchorName), []byte(anchorText)) },
		func() (err error) { first.Anchor, err = identify(s.fs, s.path(stagingName, anchorName)); return err },
		func() error { return first.write(s.fs, staging) },
		func() error { return s.fs.Rename(staging, s.path(currentName)) },
		func() error { return syncDir(s.fs, s.dir) },
	)
}

// inspect opens and checks the current files, and removes none of them until they have passed.
// Pebble reads tables in the background too. Damage that it meets after that is left to Failed.
func (s *Store) inspect() error {
	removeLeftovers := s.fs.spare()
	if err := s.attempt(s.openEngines, s.settleLineage, s.deleteScraps, s.finishDrops); err != nil {
		return err
	}
	removeLeftovers()
	if err := s.Err(); !errors.Is(err, disk.ErrDamaged) {
		return err
	}
	return nil
}

func (s *Store) openEngines() error {
	if err := s.openFiles(func(*pebble.Options) {}); err != nil {
		return err
	}
	if s.log.goDirect(s.opts) {
		s.log.direct.task, s.leaveAppends = s.appends.moveTo(s.opts.Loop)
	} else {
		s.leaveAppends = s.appends.keepGoroutine()
	}
	return nil
}

// openFiles opens the log and the state, and checks that they belong together.
func (s *Store) openFiles(adjust func(*pebble.Options)) (err error) {
	home, err := findFolder(s.fs, s.path(currentName))
	if err != nil {
		return err
	}
	s.fs.home.Store(home)
	if s.manifest, err = readManifest(s.fs.openJudged, s.path(currentName)); err != nil {
		return err
	}
	var log, state stamp
	if s.log, log, err = openSegmentLog(s.fs, s.path(currentName, logName), s.opts); err != nil {
		return fmt.Errorf("log: %w", err)
	}
	if err := s.finishHollowing(); err != nil {
		return fmt.Errorf("state: %w", err)
	}
	if s.state, state, err = openDatabase(s.fs, s.path(currentName, stateName), s.opts, ingesting(adjust)); err != nil {
		return fmt.Errorf("state: %w", err)
	}
	s.logSyncs.Store(log.Log)
	s.stateSyncs.Store(state.State)
	return checkStamps(s.manifest.Floor, log, state)
}

// readFailure sorts an error from reading: the system's own complaints may pass, so they
// must not get healthy files set aside. Anything else means that the files are wrong.
func readFailure(err error) error {
	var errno syscall.Errno
	switch {
	case err == nil, errors.Is(err, disk.ErrDamaged):
		return err
	case errors.As(err, &errno) && errno != syscall.ENOENT && errno != syscall.ENOTDIR && errno != syscall.EISDIR:
		return err
	}
	return damaged("%w", err)
}

func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
