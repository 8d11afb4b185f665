package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reservingFS counts the room that the reserve is given, which a file's length does not show.
type reservingFS struct{ *smallFS }

func (r reservingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := r.smallFS.Create(path, category)
	if filepath.Base(path) == reserveName {
		file = reservingFile{file}
	}
	return file, err
}

type reservingFile struct{ vfs.File }

func (f reservingFile) Preallocate(offset, length int64) error {
	_, err := f.WriteAt([]byte{0}, offset+length-1)
	return err
}

// startOnAFullDisk fills a roomy disk so many times, and requires the store to open and take a record after each.
func startOnAFullDisk(t *testing.T, times uint64) {
	files, opts := smallDisk(t)
	opts.FS = reservingFS{files}
	s := mustOpen(t, files.dir, opts)
	fill(t, s, 1, 0, 20)
	check(t, s.state.Flush())
	fill(t, s, 2, 0, 6) // stays in the journal
	check(t, s.Close())
	for _, journal := range obsoleteJournals(t, files.dir) {
		check(t, os.Remove(journal))
	}
	for n := range times {
		files.leave(0)
		s = mustOpen(t, files.dir, opts)
		check(t, errors.Join(appendNow(s.Share(1).Log, batchOf(n+1, 1, 10)), s.Close()))
	}
}

// journal/bugs/full-store-never-opens.md
func TestAStoreOpensOnARoomyDiskThatWasFilledAtOnce(t *testing.T) { startOnAFullDisk(t, 1) }
