package device

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// lacking has, by path, the size of a line for which a disk had no room. It outlasts a loaded program, as a
// host's probes do. Free space alone would not tell: some file systems report none, and take writes.
var lacking sync.Map

func noteIfFull(path string, size int, err error) {
	if errors.Is(err, syscall.ENOSPC) {
		lacking.Store(path, uint64(size))
	}
}

// checkRoom fails for as long as the line that found the disk full would do so again.
func checkRoom(path string) error {
	size, lacked := lacking.Load(path)
	if !lacked {
		return nil
	}
	var disk unix.Statfs_t
	// The file may be mounted by itself, or not be there yet.
	if (unix.Statfs(path, &disk) == nil || unix.Statfs(filepath.Dir(path), &disk) == nil) && disk.Blocks > 0 {
		free := disk.Bavail
		if os.Geteuid() == 0 {
			free = disk.Bfree
		}
		if free*uint64(disk.Bsize) < size.(uint64) {
			return fmt.Errorf("the disk of %s is full", path)
		}
	}
	lacking.Delete(path)
	return nil
}
