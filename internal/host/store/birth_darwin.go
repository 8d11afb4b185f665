package store

import "golang.org/x/sys/unix"

// birthTime returns when an open file was created, or 0 if its filesystem does not say.
func birthTime(fd int) int64 {
	var stat unix.Stat_t
	if unix.Fstat(fd, &stat) != nil {
		return 0
	}
	return max(0, stat.Btim.Nano())
}
