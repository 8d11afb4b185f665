package store

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrGone means that the folder no longer has the store that this process had open in it.
var ErrGone = errors.New("the stored files are no longer in the folder, as when a drive is unmounted or another is mounted over it")

// folder is one directory, whatever its path comes to name.
type folder struct {
	path          string
	device, inode uint64
}

func findFolder(files vfs.FS, path string) (*folder, error) {
	info, err := files.Stat(path)
	if err != nil {
		return nil, err
	}
	found := &folder{path: path}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		found.device, found.inode = uint64(stat.Dev), stat.Ino //nolint:unconvert // Dev has other types on other systems
	}
	return found, nil
}

// check fails unless the path still names the folder. The folder may be nil.
func (f *folder) check(files vfs.FS) error {
	if f == nil {
		return nil
	}
	now, err := findFolder(files, f.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && *now != *f {
		return ErrGone
	}
	return err
}

// requireStore fails unless a folder has a store. Founding one in a bare mount point would give up the
// Bodies on a drive that has only dropped out.
func requireStore(files vfs.FS, dir string) error {
	_, err := files.Stat(files.PathJoin(dir, currentName))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; bring them back, or restart the host to go on without them", ErrGone)
	}
	return err
}
