package file

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
)

var errUnplugged = errors.New("the device or pipe is gone")

// examine is os.Stat, but fails with errUnplugged where a missing file must not be created.
func (w *fileWriter) examine(path string) (fs.FileInfo, error) {
	info, err := os.Stat(path)
	switch {
	case err == nil:
		w.wasSpecial.Store(!info.Mode().IsRegular() && !info.IsDir())
	case errors.Is(err, fs.ErrNotExist) && w.namesDevice(path):
		return nil, fmt.Errorf("%s: %w", path, errUnplugged)
	}
	return info, err
}

// namesDevice reports whether a plain file under this name would swallow what is meant for a device, and keep that from its name.
func (w *fileWriter) namesDevice(path string) bool {
	return w.wasSpecial.Load() || strings.HasPrefix(path, "/dev/") && !strings.HasPrefix(path, "/dev/shm/")
}

// stumps has, by path, what a device has yet to take of a line. It outlasts a loaded program.
var stumps sync.Map

type stump struct {
	// of tells the device from one that has been plugged in since.
	of   fs.FileInfo
	rest string
}

func noteStump(file *os.File, rest string) {
	if info, err := file.Stat(); err == nil && info.Mode()&fs.ModeCharDevice != 0 {
		stumps.Store(file.Name(), stump{info, rest})
	}
}

// finishStump writes the rest of the last line, whose action is in doubt. Anything else that followed would make a command that nobody gave.
func finishStump(file *os.File) error {
	noted, found := stumps.LoadAndDelete(file.Name())
	if !found {
		return nil
	}
	last := noted.(stump)
	if info, err := file.Stat(); err != nil || !os.SameFile(info, last.of) {
		return err
	}
	n, err := file.WriteString(last.rest)
	if err != nil {
		noteStump(file, last.rest[n:])
	}
	return err
}
