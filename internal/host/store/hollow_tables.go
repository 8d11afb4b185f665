package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble may read any table that it lists, so one that holds only scraps is replaced by a table without keys.
// It is first renamed, which takes no room. So a table that is cut short under its own name is always damage.

const hollowing = ".hollowing"

// hollowsTables reports whether that may be done. A release from before version 6 takes such a table for damage.
func (s *Store) hollowsTables() bool { return s.opts.Version() >= 6 }

var emptyTable = sync.OnceValue(func() []byte {
	var file objstorage.MemObj
	table := sstable.NewWriter(&file, sstable.WriterOptions{
		TableFormat: pebble.FormatValueSeparation.MaxTableFormat(), Compression: sstable.NoCompression, MergerName: tallyMerger.Name,
	})
	_ = table.Close() // It writes to memory.
	return file.Data()
})

// hollowTables replaces each table whose keys all lie within one of the deletions.
func (s *Store) hollowTables(deletions []*stateWrite) error {
	levels, err := s.state.SSTables()
	for _, table := range slices.Concat(levels...) {
		within := func(d *stateWrite) bool {
			return bytes.Compare(stateKey(d.id, d.changes[0].Key), table.Smallest.UserKey) <= 0 &&
				bytes.Compare(table.Largest.UserKey, stateLimit(d.id, d.changes[0].End)) < 0
		}
		path := s.path(currentName, stateName, fmt.Sprintf("%s.sst", table.BackingSSTNum))
		if err == nil && !slices.Contains(s.state.hollow, path) && slices.ContainsFunc(deletions, within) {
			err = s.opts.FS.Rename(path, path+hollowing)
		}
	}
	return errors.Join(err, s.finishHollowing())
}

// finishHollowing comes before each opening too, in case of a crash. It frees all the room before it takes any.
func (s *Store) finishHollowing() error {
	files, dir := s.opts.FS, s.path(currentName, stateName)
	names, err := files.List(dir)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, hollowing) })
	if len(names) == 0 {
		return readFailure(err)
	}
	each := func(step func(path string) error) func() error {
		return func() (err error) {
			for _, name := range names {
				err = errors.Join(err, step(files.PathJoin(dir, name)))
			}
			return err
		}
	}
	settle, staged := func() error { return syncDir(files, dir) }, files.PathJoin(dir, "emptied")
	return inOrder(settle, each(func(path string) error { return s.truncate(path, 0) }), each(func(path string) error {
		if err := writeFile(files, staged, bytes.Clone(emptyTable())); err != nil { // A write may change its bytes.
			return err
		}
		return inOrder(func() error { return files.Rename(staged, strings.TrimSuffix(path, hollowing)) }, settle)
	}), each(files.Remove))
}

// emptyTables lists the paths of those that were replaced.
func emptyTables(files *watchedFS, dir string) (paths []string, err error) {
	names, err := files.List(dir)
	for _, name := range names {
		if path := files.PathJoin(dir, name); err == nil && strings.HasSuffix(name, ".sst") {
			var info vfs.FileInfo
			var contents []byte
			if info, err = files.Stat(path); err == nil && info.Size() == int64(len(emptyTable())) {
				contents, err = readSmallFile(files.openJudged, path)
			}
			if bytes.Equal(contents, emptyTable()) {
				paths = append(paths, path)
			}
		}
	}
	return paths, err
}

// findTables checks the sizes of the others, which Pebble cannot do beside those.
func (db *database) findTables(files *watchedFS, dir string, empty []string) error {
	levels, err := db.SSTables() // It fails if one is missing.
	for _, table := range slices.Concat(levels...) {
		path := files.PathJoin(dir, fmt.Sprintf("%s.sst", table.BackingSSTNum))
		switch info, err := files.Stat(path); {
		case err != nil:
			return readFailure(err)
		case slices.Contains(empty, path):
			db.hollow, db.withheld = append(db.hollow, path), true
			db.hollowed.Store(true)
		case uint64(info.Size()) != table.Size:
			return damaged("%s has %d bytes, and had %d", path, info.Size(), table.Size)
		}
	}
	return readFailure(err)
}
