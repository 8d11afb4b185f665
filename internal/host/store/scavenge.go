package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// Pebble turns its journals into tables before it lets anything be deleted. On a full disk the room for that comes
// from the reserve, then from leftovers, and last from files that hold nothing which will be read again.

// Scraps says what a share can do without. Either function may be nil.
type Scraps struct {
	// Keys deletes a range of the state, given the metadata of the share's log.
	Keys func(meta []byte) (deletion disk.Change, ok bool)
	// Blob reports whether an unsealed file that takes so many bytes has never been whole.
	Blob func(name string, bytes int64, file io.ReaderAt) bool
}

// openingSlack is what opening needs beside room for the journals' contents.
const openingSlack = 2 << 20

// MakeRoom frees what a closed store can do without, if its disk is too full to open it. Open calls it too.
// It needs no room itself, and leaves a damaged store as it is.
func MakeRoom(dir string, opts Options) {
	opts = opts.withDefaults()
	s := &Store{dir: dir, opts: opts, fs: newWatchedFS(dir, opts)}
	if s.lacks(reserveSize) {
		_ = opts.FS.Remove(s.path(reserveName))
	}
	if s.lacks(reserveSize) {
		_ = s.scavenge() // Open meets the same error
		_ = s.closeEngines()
	}
}

func (s *Store) lacks(bytes int64) bool {
	s.fs.measure()
	return s.fs.lastFree.Load() < uint64(bytes)
}

func (s *Store) scavenge() error {
	reads, removeSpared := &notingFS{}, s.fs.spare()
	err := s.attempt(func() error {
		return s.openFiles(func(o *pebble.Options) { reads.FS, o.FS, o.ReadOnly = o.FS, reads, true })
	})
	if err != nil {
		return err
	}
	// Until now an error could have come from damage, which good files must not be deleted for.
	removeSpared()
	journals := s.removeLeftovers(reads)
	need := int64(openingSlack)
	for _, path := range journals {
		need += treeSize(s.fs, path)
	}
	err = inOrder(s.cutSegments, s.thinSegments)
	for _, step := range []func() error{s.removeUnfinished, func() error { return s.hollow(reads, journals) }} {
		if err == nil && s.lacks(need) {
			err = step()
		}
	}
	return err
}

// removeLeftovers deletes spare segments, flushed journals, and the tables of flushes and compactions that failed.
// It returns the journals that are left.
func (s *Store) removeLeftovers(reads *notingFS) (journals []string) {
	segments, _ := s.log.files.list()
	for _, segment := range segments {
		if segment < s.log.oldest {
			_ = s.opts.FS.Remove(s.log.files.path(segment))
		}
	}
	s.log.files.spares = nil
	needed := s.state.files()
	names, _ := s.fs.List(s.path(currentName, stateName))
	for _, name := range names {
		path, journal := s.path(currentName, stateName, name), strings.HasSuffix(name, ".log")
		switch {
		case journal && reads.has(path):
			journals = append(journals, path)
		case journal, !needed[name] && (strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")):
			_ = s.opts.FS.Remove(path)
		}
	}
	return journals
}

// cutSegments ends each at its last frame, but leaves the remains of a torn one for Open to find.
func (s *Store) cutSegments() error {
	segments, err := s.log.files.list()
	for _, segment := range segments {
		if s.log.torn && segment >= s.log.headNumber() {
			break
		}
		var used int64
		if at := int(segment) - int(s.log.oldest); at >= 0 && at < len(s.log.used) {
			used = s.log.used[at]
		}
		err = errors.Join(err, s.truncate(s.log.files.path(segment), used))
	}
	return err
}

// thinSegments writes each but the last anew, with empty entries in place of those that no log retains.
// The emptiest go first, and make room for the rest. Opening the log has synced the frame that let those entries go.
func (s *Store) thinSegments() error {
	l, retained := s.log, map[place]bool{}
	for _, log := range l.index.logs {
		for _, p := range log.places {
			retained[p] = true
		}
	}
	var segments []uint32
	for segment := l.oldest; segment < l.headNumber(); segment++ {
		if used := l.used[segment-l.oldest]; l.index.live[segment] < used-used/4 {
			segments = append(segments, segment)
		}
	}
	slices.SortFunc(segments, func(a, b uint32) int { return cmp.Compare(l.index.live[a], l.index.live[b]) })
	files, thinned := s.opts.FS, s.path(currentName, logName, "thinned")
	defer func() { _ = files.Remove(thinned) }()
	for _, segment := range segments {
		contents, err := l.thin(segment, retained)
		if err != nil {
			return err
		}
		if int64(len(contents)) >= l.used[segment-l.oldest] || writeFile(files, thinned, contents) != nil {
			continue
		}
		if err := errors.Join(files.Rename(thinned, l.files.path(segment)), syncDir(files, l.files.dir)); err != nil {
			return err
		}
	}
	return nil
}

func (l *segmentLog) thin(segment uint32, retained map[place]bool) (contents []byte, err error) {
	var read int64
	err = l.visitFrames(segment, func(f *frame) error {
		var table []byte
		var kept []place
		for _, r := range f.records {
			for i, p := range r.places {
				if retained[p] {
					kept = append(kept, p)
				} else {
					r.places[i].size, r.places[i].sum = 0, checksum(nil)
				}
			}
			table = r.append(table)
		}
		entries, err := l.read(kept)
		data := slices.Concat(entries...)
		header := f.frameHeader
		header.tableSum, header.dataSize = checksum(table), uint32(len(data))
		contents, read = append(append(header.append(contents), table...), data...), read+f.size()
		return err
	})
	if err == nil && read != l.used[segment-l.oldest] {
		err = damaged("%s has changed since it was opened", l.files.path(segment))
	}
	return contents, err
}

func (s *Store) truncate(path string, length int64) error {
	file, err := s.opts.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if file.Fd() != vfs.InvalidFd {
		err = unix.Ftruncate(int(file.Fd()), length)
	}
	return errors.Join(err, file.Close())
}

func (s *Store) removeUnfinished() error {
	shares, _ := s.fs.List(s.path(currentName, blobsName)) // there may be none
	for _, share := range shares {
		names, _ := s.fs.List(s.path(currentName, blobsName, share))
		for _, name := range names {
			path := s.path(currentName, blobsName, share, name)
			if name, partial := strings.CutSuffix(name, unsealed); partial && s.opts.Scraps.Blob != nil && s.unfinished(name, path) {
				_ = s.opts.FS.Remove(path)
			}
		}
	}
	return nil
}

func (s *Store) unfinished(name, path string) bool {
	info, err := s.fs.Stat(path)
	if err != nil {
		return false
	}
	file, err := s.fs.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return s.opts.Scraps.Blob(name, allocated(info), file)
}

func allocated(info fs.FileInfo) int64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Blocks * 512
	}
	return info.Size()
}

// scraps returns the deletion of what each share can do without: all of it, if it has never had a log.
func (s *Store) scraps() (deletions []*stateWrite, err error) {
	ids, err := s.state.shares()
	for _, id := range ids {
		deletion, ok := disk.Change{End: []byte{}}, true
		if meta, _, _ := s.log.load(id); meta != nil {
			if ok = s.opts.Scraps.Keys != nil; ok {
				deletion, ok = s.opts.Scraps.Keys(meta)
			}
		}
		if ok {
			deletions = append(deletions, &stateWrite{id: id, changes: []disk.Change{deletion}})
		}
	}
	return deletions, err
}

// hollow empties each of Pebble's files of large values that a reading of everything but the scraps does not open, and the tables of scraps.
// They stay, since Pebble lists them, and deleteScraps sees to it that they are never read.
func (s *Store) hollow(reads *notingFS, journals []string) error {
	// What hides an older value must not be lost in a power cut.
	for _, path := range journals {
		file, err := s.opts.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	deletions, err := s.scraps()
	if err = errors.Join(err, s.readAllBut(deletions)); err != nil {
		return err
	}
	for name := range s.state.files() {
		if path := s.path(currentName, stateName, name); strings.HasSuffix(name, ".blob") && !reads.has(path) {
			err = errors.Join(err, s.truncate(path, 0))
		}
	}
	if s.hollowsTables() {
		err = errors.Join(err, s.hollowTables(deletions))
	}
	return err
}

func (s *Store) readAllBut(deletions []*stateWrite) (err error) {
	from := []byte{0}
	read := func(to []byte) {
		err = errors.Join(err, scan(s.state, from, to, func(_, _ []byte) bool { return true }))
	}
	for _, d := range deletions {
		read(stateKey(d.id, d.changes[0].Key))
		from = stateLimit(d.id, d.changes[0].End)
	}
	read([]byte{0xff})
	return errors.Join(err, s.Err())
}

// deleteScraps follows hollow, at every opening until its files have gone. Nothing has read or compacted the state yet.
// A disk that is spent cannot afford scraps either.
func (s *Store) deleteScraps() error {
	if !s.state.hollowed.Load() && !s.fs.spent() {
		return nil
	}
	deletions, err := s.scraps()
	if err == nil && s.state.hollowed.Load() {
		err = s.readAllBut(deletions) // an empty file that is needed was cut by something else
	}
	if err != nil || len(deletions) == 0 {
		return err
	}
	return s.commitState(deletions)
}

// files names the tables and the files of large values that are in use.
func (db *database) files() map[string]bool {
	names, version := map[string]bool{}, db.DebugCurrentVersion()
	for level := range version.Levels {
		for table := range version.Levels[level].All() {
			names[fmt.Sprintf("%s.sst", table.TableBacking.DiskFileNum)] = true
		}
	}
	for blob := range version.BlobFiles.All() {
		names[fmt.Sprintf("%s.blob", blob.Physical.FileNum)] = true
	}
	return names
}

// notingFS shows which journals Pebble replays.
type notingFS struct {
	vfs.FS
	mu     sync.Mutex
	opened []string
}

func (n *notingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	n.mu.Lock()
	n.opened = append(n.opened, path)
	n.mu.Unlock()
	return n.FS.Open(path, options...)
}

func (n *notingFS) has(path string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Contains(n.opened, path)
}
