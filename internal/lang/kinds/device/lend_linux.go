package device

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file opens files for a confined command. The kernel shows the host each file that the command is about to
// read. Landlock still judges every one that the host lets pass, so a command gains nothing by misleading it.

// notPlainReading has the flags of an openat that the host is not shown.
const notPlainReading = unix.O_ACCMODE | unix.O_CREAT | unix.O_TRUNC | unix.O_DIRECTORY | unix.O_PATH

// These are the kernel's seccomp_notif, seccomp_notif_resp and seccomp_notif_addfd.
type (
	opening struct {
		id      uint64
		pid, _  uint32
		_, _    uint32
		_       uint64
		folder  uint64
		name    uint64
		flags   uint64
		_, _, _ uint64
	}
	openingVerdict struct {
		id       uint64
		result   int64
		_, flags uint32
	}
	lentFile struct {
		id               uint64
		_, fd, _, fdFlag uint32
	}
)

// lend serves all that the calling thread starts, which must be confined. Where the system cannot, it does nothing.
func (c *confinement) lend() {
	const numberAt, flagsAt = 0, 32 // in seccomp_data
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: numberAt},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_OPENAT, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: flagsAt},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: notPlainReading, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno == 0 {
		go c.serve(os.NewFile(listener, "openings"))
	}
}

// serve returns once the thread, and all that it started, have ended.
func (c *confinement) serve(listener *os.File) {
	defer listener.Close()
	for watch := []unix.PollFd{{Fd: int32(listener.Fd()), Events: unix.POLLIN}}; ; {
		if _, err := unix.Poll(watch, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || watch[0].Revents&unix.POLLIN == 0 {
			return
		}
		var o opening
		if _, err := callKernel(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&o)); err == nil { // or it was interrupted
			go c.answer(listener, o) // a name may lead to a drive that hangs
		}
	}
}

func (c *confinement) answer(listener *os.File, o opening) {
	verdict := openingVerdict{id: o.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	if file := c.openNewcomer(o); file != nil {
		defer file.Close()
		lent := lentFile{id: o.id, fd: uint32(file.Fd()), fdFlag: uint32(o.flags & unix.O_CLOEXEC)}
		if fd, err := callKernel(listener, unix.SECCOMP_IOCTL_NOTIF_ADDFD, unsafe.Pointer(&lent)); err == nil {
			verdict.result, verdict.flags = int64(fd), 0
		}
	}
	_, _ = callKernel(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&verdict)) // it may have been killed
}

// callKernel repeats a request that a signal to the host has interrupted.
func callKernel(listener *os.File, request uintptr, argument unsafe.Pointer) (result uintptr, err error) {
	err = control(listener, func(fd int) error {
		errno := unix.EINTR
		for errno == unix.EINTR {
			result, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(argument))
		}
		if errno != 0 {
			return errno
		}
		return nil
	})
	return result, err
}

// openNewcomer returns nil unless o is of a plain file that only its age keeps from the command.
func (c *confinement) openNewcomer(o opening) *os.File {
	found, err := o.find()
	if err != nil {
		return nil
	}
	defer found.Close()
	link := fmt.Sprint("/proc/self/fd/", found.Fd())
	path, _ := os.Readlink(link)
	entry, info, lacks := c.newcomer(path)
	if !lacks {
		return nil
	}
	// It must still have the name by which it was judged. In a /proc, the host would open its own memory.
	var system unix.Statfs_t
	named, _ := os.Lstat(path)
	if opened, err := found.Stat(); err != nil || !opened.Mode().IsRegular() || !os.SameFile(opened, named) ||
		unix.Fstatfs(int(found.Fd()), &system) != nil || system.Type == unix.PROC_SUPER_MAGIC {
		return nil
	}
	file, err := os.Open(link)
	if err == nil {
		c.noteLent(entry, info)
	}
	return file
}

// find looks the name up as the command would, without opening its file.
func (o opening) find() (*os.File, error) {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", o.pid))
	if err != nil {
		return nil, err
	}
	defer memory.Close()
	name := make([]byte, unix.PathMax)
	_, _ = memory.ReadAt(name, int64(o.name)) // its memory may end before that
	name, _, _ = bytes.Cut(name, []byte{0})
	from := fmt.Sprintf("/proc/%d/cwd", o.pid)
	if fd := int32(o.folder); fd != unix.AT_FDCWD {
		from = fmt.Sprintf("/proc/%d/fd/%d", o.pid, fd)
	}
	folder, err := os.OpenFile(from, unix.O_PATH, 0)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC | o.flags&unix.O_NOFOLLOW, Resolve: unix.RESOLVE_NO_MAGICLINKS}
	fd, err := unix.Openat2(int(folder.Fd()), string(name), &how)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), string(name)), nil
}
