package file

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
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

// deadline is when to give up a write to a pipe or device, of a line that expires at a time or, if that is zero, never.
func deadline(expires time.Time) time.Time {
	if until := time.Now().Add(device.DefaultTimeout); expires.IsZero() || until.Before(expires) {
		return until
	}
	return expires
}

// unsent counts the bytes that a serial port has yet to send. It is 0 for any other file, even a pseudo-terminal.
var unsent = func(file *os.File) (bytes int) {
	_ = device.Control(file, func(fd int) (err error) { bytes, err = unix.IoctlGetInt(fd, unix.TIOCOUTQ); return err })
	return bytes
}

var (
	errStuck = errors.New("the port has yet to send an earlier line")
	errStump = errors.New("the device has taken part of a line that has since expired, and any further line would end that; " +
		"reset the device, and then plug it in anew or restart this host")
)

// awaitIdle keeps a line out of a port's buffer until that is empty, so that the buffer takes it whole.
func awaitIdle(file *os.File, until time.Time) error {
	for ; unsent(file) > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(until) {
			return errStuck
		}
	}
	return nil
}

// stumps has, by path, what a device has yet to take of a line. It outlasts a loaded program.
var stumps sync.Map

type stump struct {
	of      plugging
	rest    string
	expires time.Time
}

// plugging tells a device from one that has been plugged in since. It is zero for any other file.
type plugging struct {
	node uint64
	made unix.Timespec
}

func pluggingOf(file *os.File) plugging {
	var info unix.Stat_t
	if device.Control(file, func(fd int) error { return unix.Fstat(fd, &info) }) != nil || info.Mode&unix.S_IFMT != unix.S_IFCHR {
		return plugging{}
	}
	return plugging{info.Ino, info.Ctim}
}

func noteStump(file *os.File, rest string, expires time.Time) {
	if of := pluggingOf(file); of != (plugging{}) {
		stumps.Store(file.Name(), stump{of, rest, expires})
	}
}

// finishStump writes the rest of the last line, whose action is in doubt. Anything else that followed would make a command that nobody gave.
func finishStump(file *os.File) error {
	noted, found := stumps.LoadAndDelete(file.Name())
	if !found {
		return nil
	}
	last := noted.(stump)
	if pluggingOf(file) != last.of {
		return nil
	}
	// Only the calendar counts a sleep of the machine.
	if now := time.Now(); !last.expires.IsZero() && (!now.Before(last.expires) || now.Round(0).After(last.expires)) {
		stumps.Store(file.Name(), last)
		return errStump
	}
	_ = file.SetWriteDeadline(deadline(last.expires))
	n, err := file.WriteString(last.rest)
	if err != nil {
		noteStump(file, last.rest[n:], last.expires)
	}
	return err
}
