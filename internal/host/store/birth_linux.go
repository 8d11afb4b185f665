package store

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// birthTime returns when an open file was created, or 0 if its filesystem does not say.
func birthTime(fd int) int64 {
	var stat unix.Statx_t
	// Android before 11 kills a process that calls statx.
	if runtime.GOOS == "android" || unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
}
