package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// prove reads from the disk all that the next opening will need, for all shares, since damage to any ends the Store.
// Commits go on meanwhile. The Bodies check their blobs themselves, and their next reads of those go to the disk too.
func (s *Store) prove() error {
	s.fs.uncacheFolder(s.path(currentName))
	if _, err := readManifest(s.fs.openJudged, s.path(currentName)); err != nil {
		return s.fs.failedProof(err)
	}
	return inOrder(s.log.prove, func() error { return s.state.prove(s.fs, s.path(currentName, stateName)) })
}

// uncacheFolder has the kernel forget what it has cached of the files under dir. Files that go meanwhile do not matter,
// and those that cannot be opened fail the reading that follows.
func (w *watchedFS) uncacheFolder(dir string) {
	names, _ := w.List(dir)
	for _, name := range names {
		path := w.PathJoin(dir, name)
		if info, err := w.Stat(path); err == nil && info.IsDir() {
			w.uncacheFolder(path)
		} else if file, err := w.Open(path); err == nil {
			if fd := file.Fd(); fd != vfs.InvalidFd {
				uncache(int(fd))
			}
			_ = file.Close()
		}
	}
}

// failedProof says why a file did not pass. The files of a drive that is away are not damaged.
func (w *watchedFS) failedProof(err error) error {
	return cmp.Or(w.home.Load().check(w.FS), readFailure(err))
}

// prove checks each of Pebble's files. One that fails counts only if Pebble still needs it afterwards.
func (db *database) prove(files *watchedFS, dir string) error {
	needed := func() []receipt { return db.receipts.needed(db.Metrics().WAL.Files) }
	for _, file := range needed() {
		if err := file.check(files); err != nil && slices.ContainsFunc(needed(), func(still receipt) bool { return still.path == file.path }) {
			return files.failedProof(err)
		}
	}
	// Bodies that come together share one reading.
	_, err, _ := db.reading.Do("", func() (any, error) {
		for _, name := range db.dataFiles() {
			select {
			case <-files.impatient:
				return nil, ErrClosed
			default:
			}
			if err := db.checkDataFile(files, files.PathJoin(dir, name)); err != nil && slices.Contains(db.dataFiles(), name) {
				return nil, files.failedProof(fmt.Errorf("%s: %w", name, err))
			}
		}
		return nil, nil
	})
	return err
}

// dataFiles names the tables and the files of large values that are in use.
// Such a file keeps the number by which tables refer to it, since none is ever rewritten alone.
func (db *database) dataFiles() (names []string) {
	levels, _ := db.SSTables() // only its options can fail
	for _, table := range slices.Concat(levels...) {
		names = append(names, fmt.Sprintf("%s.sst", table.BackingSSTNum))
		for _, number := range table.GetBlobReferenceFiles() {
			names = append(names, fmt.Sprintf("%06d.blob", uint64(number)))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// checkDataFile verifies the checksum of every block. It has a reader of its own, because
// a scan is served from Pebble's cache, and never reads a table's filter.
func (db *database) checkDataFile(files *watchedFS, path string) error {
	if slices.Contains(db.hollow, path) {
		return nil
	}
	return files.readBlocks(path, func(file objstorage.Readable) error {
		if strings.HasSuffix(path, ".blob") {
			return checkValueBlocks(file)
		}
		table, err := sstable.NewReader(context.Background(), file, db.tableOptions)
		if err != nil {
			return err
		}
		return table.ValidateBlockChecksums()
	})
}

// readBlocks opens one of Pebble's tables or files of large values for the length of a call.
func (w *watchedFS) readBlocks(path string, read func(objstorage.Readable) error) error {
	file, err := w.openJudged(path)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	return read(readable)
}

// checkValueBlocks reads every block of a file of large values. Pebble does not export the decoder of its index,
// which is a columnar block whose second column has the offset of each block, and the end of the last.
func checkValueBlocks(file objstorage.Readable) error {
	const headerBytes, offsetsColumn = 4, 1
	ctx := context.Background()
	reader, err := blob.NewFileReader(ctx, file, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	encoded, err := reader.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer encoded.Release()
	index := colblk.DecodeBlock(encoded.BlockData(), headerBytes)
	offsets := colblk.DecodeColumn(&index, offsetsColumn, index.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range index.Rows() {
		at := block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
		values, err := reader.ReadValueBlock(ctx, block.NoReadEnv, nil, at)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}
