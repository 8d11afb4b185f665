package file

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// lacking has, by path, the size of a line for which a disk had no room. It outlasts a loaded program, as a
// host's probes do. Free space alone would not tell: some file systems report none, and take writes.
var lacking sync.Map

type lack struct {
	bytes uint64
	at    time.Time
}

// lackLasts is how long a line is remembered. Its value may expire or be dropped, and only a component that runs finds out.
const lackLasts = 15 * time.Second

func noteIfFull(path string, size int, err error) {
	if errors.Is(err, syscall.ENOSPC) {
		lacking.Store(path, lack{uint64(size), time.Now()})
	}
}

// checkRoom fails for a while, as long as the line that found the disk full would do so again.
func checkRoom(path string) error {
	noted, _ := lacking.Load(path)
	line, _ := noted.(lack)
	if time.Since(line.at) > lackLasts {
		return nil
	}
	var disk unix.Statfs_t
	// The file may be mounted by itself, or not be there yet.
	if (unix.Statfs(path, &disk) == nil || unix.Statfs(filepath.Dir(path), &disk) == nil) && disk.Blocks > 0 {
		// What is free beyond Bavail may be reserved even from root.
		if disk.Bavail*uint64(disk.Bsize) < line.bytes {
			return fmt.Errorf("the disk of %s is full", path)
		}
	}
	lacking.Delete(path)
	return nil
}
