package heir

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// spawn starts a process that shares this one's memory, and ends a while after a pipe does.
func spawn(pipe uintptr, linger *unix.Timespec)

var linger = unix.Timespec{Nsec: 100e6}

// Appoint starts the heir, if the kernel allows it.
func Appoint() {
	var pipe [2]int
	if unix.Pipe2(pipe[:], unix.O_CLOEXEC) != nil {
		return
	}
	defer unix.Close(pipe[0])
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	all, before := unix.Sigset_t{Val: [16]uint64{1<<64 - 1}}, unix.Sigset_t{}
	if unix.PthreadSigmask(unix.SIG_SETMASK, &all, &before) == nil { // no handler of Go's may run there
		spawn(uintptr(pipe[0]), &linger)
		_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil)
	}
}
