package cli

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// lookInto waits for a pause, or for a pipe's reader to close it, and counts the bytes in it.
func lookInto(pipe *os.File, pause time.Duration) (unread int64, closed bool, err error) {
	if pause == firstLook { // Linux would otherwise let the pause run 50 µs over. The setting is a thread's own.
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Microsecond), 0, 0, 0)
	}
	watch := []unix.PollFd{{Fd: int32(pipe.Fd())}}
	_, _ = unix.Ppoll(watch, new(unix.NsecToTimespec(int64(pause))), nil) // If it is interrupted, the next look will do.
	count, err := unix.IoctlGetUint32(int(pipe.Fd()), unix.TIOCINQ)
	return int64(count), watch[0].Revents&unix.POLLERR != 0, err
}
