package store

import "golang.org/x/sys/unix"

// uncache drops the synced pages of an open file from the kernel's cache.
func uncache(fd int) { _ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) }
