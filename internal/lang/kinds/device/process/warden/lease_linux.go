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
func awaitRelease(command int) bool {
	var deadline atomic.Int64
	for message := make([]byte, len(Deadline(0))); readFull(TetherFD, message[:1]); {
		if message[0] == Release {
			return true
		}
		if !readFull(TetherFD, message[1:]) {
			break
		}
		if deadline.Swap(deadlineIn(message)) == 0 {
			go enforce(command, &deadline)
		}
	}
	return false
}

// enforce ends the command by its deadline, even while the host is paused.
func enforce(command int, deadline *atomic.Int64) {
	if awaitDeadline(deadline, Notice) {
		_ = syscall.Kill(-command, syscall.SIGTERM) // It may have ended.
	}
	if awaitDeadline(deadline, 0) {
		killDescendants()
	}
}

// awaitDeadline returns so long before a deadline that only grows. It returns false if that has been lifted.
func awaitDeadline(deadline *atomic.Int64, before int64) bool {
	for {
		at := deadline.Load()
		if at == 0 || Now() >= at-before {
			return at != 0
		}
		until := syscall.NsecToTimespec(at - before)
		_, _, errno := syscall.Syscall6(syscall.SYS_CLOCK_NANOSLEEP, clockBoottime, timerAbstime, uintptr(unsafe.Pointer(&until)), 0, 0, 0)
		if errno != 0 && !errors.Is(errno, syscall.EINTR) {
			return true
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
