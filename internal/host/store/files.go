package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The entries of a store's folder.
const (
	lockName    = "lock"
	reserveName = "reserve"
	stagingName = "new"
	currentName = "current"
	asidePrefix = "damaged-"
)

// The entries of its current folder.
const (
	manifestName = "manifest"
	anchorName   = "anchor"
	logName      = "log"
	stateName    = "state"
	probeName    = "probe"
)

// setAside renames the current files, and returns their new path.
func setAside(files vfs.FS, dir string) (string, error) {
	base := files.PathJoin(dir, asidePrefix+time.Now().UTC().Format("20060102-150405"))
	where := base
	for attempt := 2; ; attempt++ {
		if _, err := files.Stat(where); err != nil {
			break
		}
		where = fmt.Sprintf("%s-%d", base, attempt)
	}
	if err := files.Rename(files.PathJoin(dir, currentName), where); err != nil {
		return "", fmt.Errorf("set damaged files aside: %w", err)
	}
	return where, syncDir(files, dir)
}

// makeDir creates a private folder and its parents, durably.
func makeDir(files vfs.FS, dir string) error {
	if _, err := files.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := files.PathDir(dir)
	return inOrder(
		func() error { return makeDir(files, parent) },
		func() error { return files.MkdirAll(dir, 0o700) },
		func() error { return syncDir(files, parent) },
	)
}

func syncDir(files vfs.FS, dir string) error {
	handle, err := files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// writeFile syncs the contents of a new file, but not its name.
func writeFile(files vfs.FS, path string, contents []byte) error {
	return fillFile(files, path, func(vfs.File) []byte { return contents })
}

// fillFile is writeFile for contents that depend on the file itself.
func fillFile(files vfs.FS, path string, contents func(vfs.File) []byte) error {
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(contents(file)); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

type opener func(path string, options ...vfs.OpenOption) (vfs.File, error)

// readSmallFile reads at most 64 KiB.
func readSmallFile(open opener, path string) ([]byte, error) {
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, 64<<10))
}

// treeSize adds up the files under path, skipping any that vanish meanwhile.
func treeSize(files vfs.FS, path string) (size int64) {
	info, err := files.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := files.List(path)
	for _, name := range names {
		size += treeSize(files, files.PathJoin(path, name))
	}
	return size
}
