package store

import (
	"bufio"
	"context"
	"errors"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// muffledFS hides failed writes from Pebble, which answers them by exiting, by panicking with
// its locks held, or by retrying for ever. This is safe because the watchedFS beneath has by
// then blown the fuse: nothing more reaches the disk, and no result reaches a caller.
// Pebble carries on writing into the void, and so can be closed as usual.
type muffledFS struct {
	*watchedFS
	compactions *scheduler
	receipts    *receipts
}

func muffle(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return voidFile{vfs.NewMemFile(nil)}, nil
	}
	return muffledFile{file}, nil
}

func (m muffledFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	m.orderMarker(path)
	file, err := muffle(m.watchedFS.Create(path, category))
	if strings.HasSuffix(path, ".sst") || strings.HasSuffix(path, ".blob") {
		file = bufferedFile{file, bufio.NewWriterSize(file, tableBufferBytes)}
	} else {
		file = m.receipts.keep(path, file)
	}
	if category == "pebble-compaction" {
		file = rationedFile{file, m.compactions}
	}
	return file, err
}

// rationedFile is written by a compaction, which Pebble can abandon safely.
type rationedFile struct {
	vfs.File
	compactions *scheduler
}

func (f rationedFile) Write(data []byte) (int, error) {
	if err := f.compactions.spend(len(data)); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (m muffledFS) Remove(path string) error {
	m.orderMarker(path)
	m.receipts.forget(path)
	return ignore(m.watchedFS.Remove(path))
}

// orderMarker syncs the folder before one of Pebble's marker files comes or goes. Pebble creates
// a MANIFEST, creates the marker that names it and removes the old marker under one sync.
// On a filesystem that reorders them, a power cut would make a healthy store look damaged.
func (m muffledFS) orderMarker(path string) {
	if strings.HasPrefix(m.PathBase(path), "marker.") {
		_ = syncDir(m.watchedFS, m.PathDir(path))
	}
}

func (m muffledFS) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	m.receipts.forget(old)
	file, err := muffle(m.watchedFS.ReuseForWrite(old, path, category))
	return m.receipts.keep(path, file), err
}

func (m muffledFS) Rename(old, path string) error {
	m.receipts.rename(old, path)
	return ignore(m.watchedFS.Rename(old, path))
}

func (m muffledFS) OpenDir(path string) (vfs.File, error) {
	if _, err := m.Stat(path); err != nil && m.fuse.err() == nil {
		return nil, err // a missing folder is not a failed write
	}
	return muffle(m.watchedFS.OpenDir(path))
}

// Open vets a file of large values first, because Pebble panics if it is gone or has a damaged
// footer. The error that Pebble gets instead looks like neither.
func (m muffledFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(path, ".blob") {
		if err := m.vetBlob(path); err != nil {
			m.fuse.blow(readFailure(err))
			return nil, errUnreadableBlob
		}
	}
	return m.openJudged(path, options...)
}

// List hides its failure too. Pebble lists its folder last of all when it opens, and a failure
// then would free what its background work is already using.
func (m muffledFS) List(dir string) ([]string, error) {
	names, err := m.watchedFS.List(dir)
	if err != nil {
		m.fuse.blow(readFailure(err))
	}
	return names, nil
}

var errUnreadableBlob = errors.New("a file of large values is unreadable")

func (m muffledFS) vetBlob(path string) error {
	return m.readBlocks(path, func(file objstorage.Readable) error {
		_, err := blob.NewFileReader(context.Background(), file, blob.FileReaderOptions{})
		return err
	})
}

// Link renames, which every filesystem can. Pebble links only the tables that it ingests, and then removes their old names.
func (m muffledFS) Link(old, path string) error { return ignore(m.watchedFS.Rename(old, path)) }

func (m muffledFS) RemoveAll(path string) error { return ignore(m.watchedFS.RemoveAll(path)) }

// MkdirAll does nothing: the folder is made with the store, and is missing only if damaged.
func (muffledFS) MkdirAll(string, os.FileMode) error { return nil }

func ignore(error) error { return nil }

type muffledFile struct{ vfs.File }

func (f muffledFile) Write(data []byte) (int, error) {
	_, _ = f.File.Write(data)
	return len(data), nil
}

func (f muffledFile) Sync() error     { return ignore(f.File.Sync()) }
func (f muffledFile) SyncData() error { return ignore(f.File.SyncData()) }
func (f muffledFile) Close() error    { return ignore(f.File.Close()) }

func (f muffledFile) SyncTo(length int64) (bool, error) {
	_, _ = f.File.SyncTo(length)
	return false, nil
}

// Preallocate does nothing, to keep a quiet store small. Pebble recycles its journals anyway.
func (muffledFile) Preallocate(int64, int64) error { return nil }

const tableBufferBytes = 128 << 10

// bufferedFile gathers the writes to a table, which Pebble makes 4 KiB at a time. The file beneath is muffled.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f bufferedFile) Sync() error     { return inOrder(f.buffer.Flush, f.File.Sync) }
func (f bufferedFile) SyncData() error { return inOrder(f.buffer.Flush, f.File.SyncData) }
func (f bufferedFile) Close() error    { return inOrder(f.buffer.Flush, f.File.Close) }

// voidFile stands in for a file that could not be opened.
type voidFile struct{ vfs.File }

func (voidFile) Write(data []byte) (int, error) { return len(data), nil }
