package sensor

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readWatch hears from the kernel of each read of a file, by any process. Unlike a lock, that news outlasts the reader.
type readWatch struct{ fd int }

var inotifyInit = unix.InotifyInit1

func newReadWatch() (readWatch, error) {
	fd, err := inotifyInit(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		err = fmt.Errorf("cannot watch for other readers, which would tear its lines; raise the sysctl fs.inotify.max_user_instances: %w", err)
	}
	return readWatch{fd}, err
}

func (w readWatch) add(file uintptr) {
	_, _ = unix.InotifyAddWatch(w.fd, fmt.Sprint("/proc/self/fd/", file), unix.IN_ACCESS) // If that fails, it hears nothing.
}

// heard reports whether the file has been read since the last call. The kernel joins all those reads into one event.
func (w readWatch) heard() bool {
	var events [16 * unix.SizeofInotifyEvent]byte
	n, _ := unix.Read(w.fd, events[:])
	return n > 0
}

func (w readWatch) close() { _ = unix.Close(w.fd) }
