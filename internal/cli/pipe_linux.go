package cli

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// lookInto waits for a pause, or for a pipe's reader to close it, and counts the bytes in it.
func lookInto(pipe *os.File, pause time.Duration) (unread int64, closed bool, err error) {
	watch := []unix.PollFd{{Fd: int32(pipe.Fd())}}
	_, _ = unix.Ppoll(watch, new(unix.NsecToTimespec(int64(pause))), nil) // If it is interrupted, the next look will do.
	count, err := unix.IoctlGetUint32(int(pipe.Fd()), unix.TIOCINQ)
	return int64(count), watch[0].Revents&unix.POLLERR != 0, err
}
