package store

import "golang.org/x/sys/unix"

// uncache drops the synced pages of an open file from the kernel's cache.
func uncache(fd int) {
	var stat unix.Stat_t
	if unix.Fstat(fd, &stat) != nil {
		return
	}
	if pages, err := unix.Mmap(fd, 0, int(stat.Size), unix.PROT_READ, unix.MAP_SHARED); err == nil {
		_ = unix.Msync(pages, unix.MS_INVALIDATE)
		_ = unix.Munmap(pages)
	}
}
