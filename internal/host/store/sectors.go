package store

import (
	"errors"
	"io"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A place that failed is read again every sectorPause, until that works or the store has not met it for sectorMemory.
	sectorPause  = time.Second
	sectorMemory = time.Minute
	// sectorTrials is how often it is read between writes before it is given up.
	sectorTrials = 3
)

// Sectors watches the places whose reads have failed, from one opening of a store to the next.
type Sectors struct {
	// GiveUp reports whether to give up the store for a place that has been unreadable for so long.
	GiveUp func(unreadable time.Duration) bool

	mu      sync.Mutex
	failing map[string]*spell
}

type spell struct{ first, last time.Time }

// note takes a failure in a file, and returns for how long a place in it has been unreadable at every try.
func (s *Sectors) note(path string, unreadable func() bool) time.Duration {
	if s.failing == nil {
		s.failing = map[string]*spell{}
	}
	if s.failing[path] == nil {
		s.failing[path] = &spell{first: time.Now()}
		go s.watch(path, unreadable)
	}
	s.failing[path].last = time.Now()
	return time.Since(s.failing[path].first)
}

// watch ends a spell. The store's own reads cannot, since its next of that place may meet another brief error.
func (s *Sectors) watch(path string, unreadable func() bool) {
	for lasts := true; lasts; {
		time.Sleep(sectorPause)
		lasts = unreadable()
		s.mu.Lock()
		if lasts = lasts && time.Since(s.failing[path].last) <= sectorMemory; !lasts {
			delete(s.failing, path)
		}
		s.mu.Unlock()
	}
}

// openJudged opens a file of the log or the state. A bad sector in it ends the Store as damage does,
// since a member that only started again would meet it again.
func (w *watchedFS) openJudged(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &judgedFile{File: file, fs: w, path: path}, nil
}

type judgedFile struct {
	vfs.File
	fs   *watchedFS
	path string
	next int64 // where Read goes on
}

func (f *judgedFile) Read(into []byte) (int, error) {
	n, err := f.ReadAt(into, f.next)
	if f.next += int64(n); n > 0 && errors.Is(err, io.EOF) {
		return n, nil
	}
	return n, err
}

func (f *judgedFile) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(into, offset)
	if errors.Is(err, syscall.EIO) && f.fs.hasBadSector(f.path, offset, len(into)) {
		err = damaged("%w", err)
		f.fs.fuse.blow(err)
	}
	return n, err
}

// hasBadSector tells a place that cannot be read from a drive that is away, or was for a moment.
func (w *watchedFS) hasBadSector(path string, offset int64, size int) bool {
	sectors := w.opts.Sectors
	if sectors == nil {
		return false
	}
	unreadable := func() bool { return w.unreadable(path, offset, size) }
	sectors.mu.Lock()
	defer sectors.mu.Unlock()
	if !sectors.GiveUp(sectors.note(path, unreadable)) {
		return false
	}
	for range sectorTrials {
		if !w.takesWrites() || !unreadable() {
			return false
		}
	}
	return w.takesWrites()
}

// unreadable opens the file anew, since a handle that outlived its drive fails for ever.
func (w *watchedFS) unreadable(path string, offset int64, size int) bool {
	file, err := w.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = file.ReadAt(make([]byte, size), offset)
	return errors.Is(err, syscall.EIO)
}

// takesWrites goes round the fuse, since a disk that is only full must not end the Store.
func (w *watchedFS) takesWrites() bool {
	path := w.PathJoin(w.dir, currentName, probeName)
	return w.fuse.err() == nil && w.home.Load().check(w.FS) == nil && writeFile(w.FS, path, []byte{0}) == nil && w.FS.Remove(path) == nil
}
