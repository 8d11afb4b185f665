package sensor

import "golang.org/x/sys/unix"

// UseUpWatches lasts until the function that it returns is called. It is not for parallel tests.
func UseUpWatches() (undo func()) {
	inotifyInit = func(int) (int, error) { return -1, unix.EMFILE }
	return func() { inotifyInit = unix.InotifyInit1 }
}
