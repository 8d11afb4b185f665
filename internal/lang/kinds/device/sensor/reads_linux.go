package sensor

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readWatch hears from the kernel of each read of a file, by any process. Unlike a lock, that news outlasts the reader.
type readWatch struct {
	// fd is negative if the system has no watch to spare.
	fd int
}

func watchReads(file uintptr) readWatch {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return readWatch{-1}
	}
	_, _ = unix.InotifyAddWatch(fd, fmt.Sprint("/proc/self/fd/", file), unix.IN_ACCESS) // If that fails, it hears nothing.
	return readWatch{fd}
}

// heard reports whether the file has been read since the last call. The kernel joins all those reads into one event.
func (w readWatch) heard() bool {
	var events [16 * unix.SizeofInotifyEvent]byte
	n, _ := unix.Read(w.fd, events[:])
	return n > 0
}

func (w readWatch) close() { _ = unix.Close(w.fd) }
