package store

import (
	"errors"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

const (
	// blobsName holds a folder for each share that has had a blob.
	blobsName = "blobs"
	// unsealed ends the name of a file that is not known to be whole and synced.
	unsealed = ".part"
)

// blobShare is one Body's disk.Blobs. They are plain files: each is written once, and frees its room when it goes.
type blobShare struct {
	store *Store
	dir   string
	// made is set once the folder is known to be durable.
	mu   sync.Mutex
	made bool
}

func (s *Store) blobDir(id uint64) string {
	return s.path(currentName, blobsName, strconv.FormatUint(id, 16))
}

func (b *blobShare) path(name string) string { return b.store.fs.PathJoin(b.dir, name) }

func (b *blobShare) List() (sealed map[string]bool, err error) {
	sealed = map[string]bool{}
	return sealed, b.store.use(func() error {
		names, err := b.store.fs.List(b.dir)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		for _, name := range names {
			name, partial := strings.CutSuffix(name, unsealed)
			sealed[name] = sealed[name] || !partial
		}
		// The renames may be those of a process that died before syncing them.
		return b.makeDir(b.dir)
	})
}

// makeDir creates the share's folder, and syncs those above it and any others.
func (b *blobShare) makeDir(others ...string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.made && len(others) == 0 {
		return nil
	}
	files := b.store.fs
	err := files.MkdirAll(b.dir, 0o700)
	for _, dir := range append(others, files.PathDir(b.dir), b.store.path(currentName)) {
		if err == nil {
			err = syncDir(files, dir)
		}
	}
	b.made = err == nil
	return err
}

// change opens a blob's file under the name that it has. A sealed one is changed only to mend it.
func (b *blobShare) change(name string, work func(file vfs.File, path string) error) error {
	return b.store.use(func() error {
		if err := b.makeDir(); err != nil {
			return err
		}
		path := b.path(name)
		if _, err := b.store.fs.Stat(path); err != nil {
			path += unsealed
		}
		file, err := b.store.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return errors.Join(work(file, path), file.Close())
	})
}

func (b *blobShare) Write(name string, parts []disk.Part) error {
	return b.change(name, func(file vfs.File, _ string) error {
		for _, part := range parts {
			if _, err := file.WriteAt(part.Data, int64(part.Offset)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (b *blobShare) Seal(name string) error {
	return b.change(name, func(file vfs.File, path string) error {
		if err := file.Sync(); err != nil || path == b.path(name) {
			return err
		}
		if err := b.store.fs.Rename(path, b.path(name)); err != nil {
			return err
		}
		return syncDir(b.store.fs, b.dir)
	})
}

func (b *blobShare) Read(name string, parts []disk.Part) error {
	return b.store.use(func() error {
		// In this order, a seal in between cannot hide the file.
		file, err := b.store.fs.Open(b.path(name) + unsealed)
		if errors.Is(err, fs.ErrNotExist) {
			file, err = b.store.fs.Open(b.path(name))
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		defer file.Close()
		for _, part := range parts {
			if _, err := file.ReadAt(part.Data, int64(part.Offset)); err != nil && !errors.Is(err, io.EOF) {
				return err
			}
		}
		return nil
	})
}

func (b *blobShare) Remove(name string) error {
	return b.store.use(func() error {
		for _, path := range [...]string{b.path(name), b.path(name) + unsealed} {
			if err := b.store.fs.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return nil
	})
}
