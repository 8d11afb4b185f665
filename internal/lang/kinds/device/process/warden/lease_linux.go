package warden

import (
	"errors"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// Package syscall lacks these.
const clockBoottime, timerAbstime = 7, 1

// Now reads the clock of deadlines, in nanoseconds. It counts suspend, and is the same in every process.
func Now() int64 {
	var now syscall.Timespec
	_, _, _ = syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, clockBoottime, uintptr(unsafe.Pointer(&now)), 0) // Linux always has it.
	return now.Nano()
}

// awaitRelease takes the host's deadlines for a command, and returns false if the tether ends without a release.
func awaitRelease() bool {
	var deadline atomic.Int64
	for message := make([]byte, len(Deadline(0))); readFull(TetherFD, message[:1]); {
		if message[0] == Release {
			return true
		}
		if !readFull(TetherFD, message[1:]) {
			break
		}
		if deadline.Swap(deadlineIn(message)) == 0 {
			go enforce(&deadline)
		}
	}
	return false
}

// enforce kills the command at a deadline that only grows, unless that is lifted. It sends no SIGTERM first,
// since a host that is paused could not tell the answer to that from what the command printed before.
func enforce(deadline *atomic.Int64) {
	for at := deadline.Load(); at != 0; at = deadline.Load() {
		if Now() >= at {
			killDescendants()
			return
		}
		until := syscall.NsecToTimespec(at)
		_, _, errno := syscall.Syscall6(syscall.SYS_CLOCK_NANOSLEEP, clockBoottime, timerAbstime, uintptr(unsafe.Pointer(&until)), 0, 0, 0)
		if errno != 0 && !errors.Is(errno, syscall.EINTR) {
			killDescendants()
			return
		}
	}
}

func readFull(fd int, into []byte) bool {
	for len(into) > 0 {
		n := read(fd, into)
		if n == 0 {
			return false
		}
		into = into[n:]
	}
	return true
}
