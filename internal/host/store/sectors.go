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
	// sectorPatience is how long a file's reads must have failed before it counts as bad, and sectorMemory how long a failure is remembered.
	sectorPatience = 10 * time.Second
	sectorMemory   = time.Minute
	// sectorTrials is how often the place is then read again.
	sectorTrials = 3
)

// Sectors remembers failed reads from one opening of a store to the next.
type Sectors struct {
	// Refillable reports whether others could make good all that the store holds. If not, it is never given up for a read error.
	Refillable func() bool

	mu      sync.Mutex
	failing map[string]spell
}

type spell struct{ first, last time.Time }

// lasts notes a failure, and reports whether the file has had them for long.
func (s *Sectors) lasts(path string) bool {
	now, failing := time.Now(), s.failing[path]
	if now.Sub(failing.last) > sectorMemory {
		failing.first = now
	}
	if s.failing == nil {
		s.failing = map[string]spell{}
	}
	s.failing[path] = spell{failing.first, now}
	return now.Sub(failing.first) >= sectorPatience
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
// It opens the file anew, since a handle that outlived its drive fails for ever.
func (w *watchedFS) hasBadSector(path string, offset int64, size int) bool {
	sectors := w.opts.Sectors
	if sectors == nil {
		return false
	}
	sectors.mu.Lock()
	defer sectors.mu.Unlock()
	if !sectors.lasts(path) || !sectors.Refillable() {
		return false
	}
	for range sectorTrials {
		if !w.takesWrites() {
			return false
		}
		file, err := w.Open(path)
		if err != nil {
			return false
		}
		_, err = file.ReadAt(make([]byte, size), offset)
		if _ = file.Close(); !errors.Is(err, syscall.EIO) {
			return false
		}
	}
	return w.takesWrites()
}

// takesWrites goes round the fuse, since a disk that is only full must not end the Store.
func (w *watchedFS) takesWrites() bool {
	path := w.PathJoin(w.dir, currentName, probeName)
	return w.fuse.err() == nil && w.home.Load().check(w.FS) == nil && writeFile(w.FS, path, []byte{0}) == nil && w.FS.Remove(path) == nil
}
