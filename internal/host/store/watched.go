package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fuse holds the first error of a Store.
type fuse struct {
	cause  atomic.Pointer[error]
	notice chan error
}

func (f *fuse) blow(err error) {
	if f.cause.CompareAndSwap(nil, &err) {
		f.notice <- err
	}
}

func (f *fuse) err() error {
	if cause := f.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// watchedFS counts writes, injects Faults, and changes nothing more once one change has
// failed. What it leaves is therefore what a crash at that moment could have left.
type watchedFS struct {
	vfs.FS
	opts           Options
	fuse           *fuse
	impatient      chan struct{} // closed when the Store is closing
	syncs, written atomic.Uint64

	room

	// home is the store's current folder, from the moment that it is opened.
	home atomic.Pointer[folder]

	mu      sync.Mutex
	sparing bool
	spared  []string
}

func newWatchedFS(dir string, opts Options) *watchedFS {
	w := &watchedFS{FS: opts.FS, opts: opts, room: room{dir: dir}, fuse: &fuse{notice: make(chan error, 1)}, impatient: make(chan struct{})}
	w.measure()
	return w
}

func (w *watchedFS) change(verb, path string, work func() error) error {
	if err := w.fuse.err(); err != nil {
		return err
	}
	err := work()
	if err == nil || verb == "remove" && errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if pathError := new(fs.PathError); !errors.As(err, &pathError) {
		err = &fs.PathError{Op: verb, Path: path, Err: err}
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		err = fmt.Errorf("%w: %w", ErrNoRoom, err)
	}
	w.fuse.blow(err)
	return err
}

// changeName is change for what goes by a path. That may have come to lead into another store, as when
// a drive is mounted over this one.
func (w *watchedFS) changeName(verb, path string, work func() error) error {
	return w.change(verb, path, func() error {
		if err := w.home.Load().check(w.FS); err != nil {
			return err
		}
		return work()
	})
}

func (w *watchedFS) openToChange(path string, open func() (vfs.File, error)) (vfs.File, error) {
	file := &watchedFile{fs: w, path: path}
	if err := w.changeName("open", path, func() (err error) { file.File, err = open(); return err }); err != nil {
		return nil, err
	}
	return file, nil
}

func (w *watchedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return w.openToChange(path, func() (vfs.File, error) { return w.FS.Create(path, category) })
}

func (w *watchedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return w.openToChange(path, func() (vfs.File, error) { return w.FS.OpenReadWrite(path, category, options...) })
}

func (w *watchedFS) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return w.openToChange(path, func() (vfs.File, error) { return w.FS.ReuseForWrite(old, path, category) })
}

func (w *watchedFS) OpenDir(path string) (vfs.File, error) {
	return w.openToChange(path, func() (vfs.File, error) { return w.FS.OpenDir(path) })
}

func (w *watchedFS) Link(old, path string) error {
	return w.changeName("link", path, func() error { return w.FS.Link(old, path) })
}

func (w *watchedFS) Rename(old, path string) error {
	return w.changeName("rename", old, func() error { return w.FS.Rename(old, path) })
}

func (w *watchedFS) Remove(path string) error {
	w.mu.Lock()
	if w.sparing {
		defer w.mu.Unlock()
		w.spared = append(w.spared, path)
		return nil
	}
	w.mu.Unlock()
	return w.changeName("remove", path, func() error { return w.FS.Remove(path) })
}

// spare puts off all removals until the returned function is called. Misled by a damaged
// file, an engine takes good ones for leftovers, and they must be set aside with the rest.
func (w *watchedFS) spare() (remove func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sparing = true
	return func() {
		w.mu.Lock()
		paths := w.spared
		w.sparing, w.spared = false, nil
		w.mu.Unlock()
		for _, path := range paths {
			_ = w.Remove(path) // a failure blows the fuse
		}
	}
}

func (w *watchedFS) RemoveAll(path string) error {
	return w.changeName("remove", path, func() error { return w.FS.RemoveAll(path) })
}

func (w *watchedFS) MkdirAll(path string, mode os.FileMode) error {
	return w.changeName("mkdir", path, func() error { return w.FS.MkdirAll(path, mode) })
}

// watchedFile is written by one goroutine at a time, and read only where it is synced.
type watchedFile struct {
	vfs.File
	fs   *watchedFS
	path string

	mu   sync.Mutex
	held []func() error // writes kept back by Options.HoldUnsynced
}

func (f *watchedFile) Write(data []byte) (int, error) {
	return f.write(data, f.File.Write)
}

func (f *watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.write(data, func(data []byte) (int, error) { return f.File.WriteAt(data, offset) })
}

func (f *watchedFile) write(data []byte, write func([]byte) (int, error)) (int, error) {
	err := f.fs.change("write", f.path, func() (err error) {
		if err := f.fs.opts.Faults.space(); err != nil {
			return err
		}
		if !f.fs.opts.HoldUnsynced {
			_, err = write(data)
			return err
		}
		kept := bytes.Clone(data)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.held = append(f.held, func() error { _, err := write(kept); return err })
		return nil
	})
	if err != nil {
		return 0, err
	}
	f.fs.written.Add(uint64(len(data)))
	return len(data), nil
}

func (f *watchedFile) release() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	held := f.held
	f.held = nil
	return inOrder(held...)
}

func (f *watchedFile) Sync() error     { return f.sync(f.File.Sync) }
func (f *watchedFile) SyncData() error { return f.sync(f.File.SyncData) }

func (f *watchedFile) sync(sync func() error) error {
	return f.fs.change("sync", f.path, func() error {
		if err := f.fs.opts.Faults.awaitResume(f.fs.impatient); err != nil {
			return err
		}
		if err := f.fs.opts.Faults.writeBack(f.path); err != nil {
			return err
		}
		sleepThread(f.fs.opts.SyncDelay)
		f.fs.syncs.Add(1)
		return inOrder(f.release, sync)
	})
}

// SyncTo only starts write-back.
func (f *watchedFile) SyncTo(length int64) (fullSync bool, err error) {
	return false, f.fs.change("sync", f.path, func() error { _, err := f.File.SyncTo(length); return err })
}

func (f *watchedFile) Close() error {
	_ = f.fs.change("write", f.path, f.release) // a failure blows the fuse
	return f.File.Close()
}
