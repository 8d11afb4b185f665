package warden

import (
	"runtime"
	"syscall"
	"unsafe"
)

// Each folder of a confined command is a mount of its own, and Linux neither renames nor links across mounts. So the kernel
// passes those calls to the warden, for which the folders are on one mount. It carries out those that lead from one of the
// folders into another, and hands back the rest. See journal/bugs/confined-rename-fails.md.

// Package syscall lacks these.
const (
	seccompSetFilter = 1
	// withListener also has a call wait for its answer through all but fatal signals, so that none is carried out twice.
	withListener   = 1<<3 | 1<<5
	verdictAllow   = 0x7fff0000
	verdictNotify  = 0x7fc00000
	receiveRequest = 0xc0502100
	sendAnswer     = 0xc0182101
	stillWaits     = 0x40082102
	handBack       = 1
	atFollow       = 0x400
)

// callNumbers has a processor's numbers for these calls, or 0 for one that it lacks.
type callNumbers struct{ rename, link, renameAt, linkAt, renameAt2, seccomp uint32 }

var calls = map[string]callNumbers{
	"amd64": {82, 86, 264, 265, 316, 317}, "arm": {38, 9, 329, 330, 382, 383}, "arm64": {0, 0, 38, 37, 276, 277}, "riscv64": {0, 0, 0, 37, 276, 277},
}[runtime.GOARCH]

// request is struct seccomp_notif, and answer struct seccomp_notif_resp.
type (
	request struct {
		id        uint64
		thread, _ uint32
		call, _   uint32
		_         uint64
		args      [6]uint64
	}
	answer struct {
		id, _ uint64
		errno int32
		flags uint32
	}
)

// serveMoves has the renames and links of all that this thread starts passed to another. It does nothing if there is no need,
// or if a container's manager already has that role; they then fail as between two disks.
func serveMoves() {
	folders := openFolders()
	if len(folders) < 2 {
		return
	}
	scratch, _ := syscall.Getenv(Scratch)
	folders[truePath(scratch)+"/"] = -1 // The command sees another folder there than the warden does.
	program := []syscall.SockFilter{{Code: syscall.BPF_LD | syscall.BPF_W | syscall.BPF_ABS}}
	for _, call := range []uint32{calls.rename, calls.link, calls.renameAt, calls.linkAt, calls.renameAt2} {
		if call != 0 {
			program = append(program, syscall.SockFilter{Code: syscall.BPF_JMP | syscall.BPF_JEQ, K: call, Jf: 1}, syscall.SockFilter{Code: syscall.BPF_RET, K: verdictNotify})
		}
	}
	program = append(program, syscall.SockFilter{Code: syscall.BPF_RET, K: verdictAllow})
	filter := syscall.SockFprog{Len: uint16(len(program)), Filter: &program[0]}

	// The serving thread must be older than the filter, or it would inherit that and wait for itself.
	settled, listeners := make(chan struct{}), make(chan uintptr)
	go func() {
		runtime.LockOSThread()
		close(settled)
		folders.serve(<-listeners)
	}()
	<-settled
	_ = prctl(prSetNoNewPrivs, 1) // Without it, the next call fails.
	if listener, _, errno := syscall.RawSyscall(uintptr(calls.seccomp), seccompSetFilter, withListener, uintptr(unsafe.Pointer(&filter))); errno == 0 {
		listeners <- listener
	}
}

func (f folders) serve(listener uintptr) {
	for {
		var r request
		switch _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, listener, receiveRequest, uintptr(unsafe.Pointer(&r))); errno {
		case 0:
			a := f.move(listener, &r)
			_, _, _ = syscall.Syscall(syscall.SYS_IOCTL, listener, sendAnswer, uintptr(unsafe.Pointer(&a))) // The caller may have been killed.
		case syscall.EINTR, syscall.ENOENT:
		default:
			_ = syscall.Close(int(listener)) // so that the calls fail, and do not wait
			return
		}
	}
}

// move trusts nothing in a request. Whatever that says, both of its ends are found from the folders downwards.
func (f folders) move(listener uintptr, r *request) answer {
	call, args := calls.renameAt2, r.args
	switch r.call {
	case calls.rename, calls.link:
		args = [6]uint64{uint64(workingFolder), args[0], uint64(workingFolder), args[1]}
	case calls.renameAt:
		args[4] = 0
	}
	flags, follow := uintptr(uint32(args[4])), false
	if r.call == calls.link || r.call == calls.linkAt {
		call, flags, follow = calls.linkAt, flags&^atFollow, flags&atFollow != 0
	}
	from, to := f.find(callerOf(r).path(args[0], args[1], follow)), f.find(callerOf(r).path(args[2], args[3], false))
	defer from.close()
	defer to.close()
	_, _, gone := syscall.Syscall(syscall.SYS_IOCTL, listener, stillWaits, uintptr(unsafe.Pointer(&r.id)))
	if gone != 0 || from == nil || to == nil || from.within == to.within {
		return answer{id: r.id, flags: handBack}
	}
	_, _, errno := syscall.Syscall6(uintptr(call), from.parent, uintptr(cText(from.name)), to.parent, uintptr(cText(to.name)), flags, 0)
	return answer{id: r.id, errno: -int32(errno)}
}
