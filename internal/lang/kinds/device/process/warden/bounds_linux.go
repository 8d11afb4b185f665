package warden

import (
	"errors"
	"math/bits"
	"syscall"
	"unsafe"
)

// Package syscall lacks these. The calls have the same numbers on every processor on which commands are confined.
const (
	sysOpenTree        = 428
	sysMoveMount       = 429
	sysMountSetattr    = 442
	sysLandlockAddRule = 445

	workingFolder  = ^uintptr(99) // AT_FDCWD
	atRecursive    = 0x8000
	openTreeClone  = 0x1
	moveFromFD     = 0x4
	moveAlongLinks = 0x10
	mountReadOnly  = 0x1
	pathBeneath    = 1
	allFileRights  = 1<<16 - 1
	capSysAdmin    = 21
	rlimitNproc    = 6
)

const (
	// MostTasks bounds the processes and threads of a confined command.
	MostTasks = 512
	// All confined commands share 1/coreShare of the host's processors, and at least one.
	coreShare = 4
	niceness  = 10
)

// inNamespaces has a child start as the same user, but with a table of mounts of its own, which it may change.
// It finds none of the queues or shared memory of the user's other programs.
func inNamespaces(how *syscall.SysProcAttr) {
	same := func(id int) []syscall.SysProcIDMap {
		return []syscall.SysProcIDMap{{ContainerID: id, HostID: id, Size: 1}}
	}
	how.Cloneflags, how.AmbientCaps = syscall.CLONE_NEWUSER|syscall.CLONE_NEWNS|syscall.CLONE_NEWIPC, []uintptr{capSysAdmin}
	how.UidMappings, how.GidMappings = same(syscall.Getuid()), same(syscall.Getgid())
}

// protectFiles makes all but some paths read-only for this process. Landlock does not cover a file's permissions, times or attributes.
func protectFiles(writable []string) error {
	// A mount that came from outside later would be writable, so none does.
	if err := syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""); err != nil {
		return err
	}
	copies := make([]uintptr, len(writable))
	for i, path := range writable {
		var errno syscall.Errno
		copies[i], _, errno = syscall.Syscall(sysOpenTree, workingFolder, uintptr(cText(path)), openTreeClone|atRecursive|syscall.O_CLOEXEC)
		if errno != 0 {
			return errno
		}
	}
	change := struct{ set, clear, propagation, users uint64 }{set: mountReadOnly}
	if _, _, errno := syscall.Syscall6(sysMountSetattr, workingFolder, uintptr(cText("/")), atRecursive, uintptr(unsafe.Pointer(&change)), unsafe.Sizeof(change), 0); errno != 0 {
		return errno
	}
	for i, path := range writable {
		if _, _, errno := syscall.Syscall6(sysMoveMount, copies[i], uintptr(cText("")), workingFolder, uintptr(cText(path)), moveFromFD|moveAlongLinks, 0); errno != 0 {
			return errno
		}
	}
	if here, err := syscall.Getwd(); err == nil {
		_ = syscall.Chdir(here) // It may lie beneath one of the copies.
	}
	return nil
}

func cText(text string) unsafe.Pointer { return unsafe.Pointer(unsafe.StringData(text + "\x00")) }

// mountScratch puts a file system of a fixed size on the temporary folder, and grants it in the ruleset.
func mountScratch(options string) error {
	scratch, _ := syscall.Getenv(Scratch)
	if err := syscall.Mount("tmpfs", scratch, "tmpfs", syscall.MS_NOSUID|syscall.MS_NODEV, options); err != nil {
		return err
	}
	folder, err := syscall.Open(scratch, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	rule := struct {
		rights uint64
		folder int32
	}{allFileRights, int32(folder)}
	if _, _, errno := syscall.Syscall6(sysLandlockAddRule, RulesFD, pathBeneath, uintptr(unsafe.Pointer(&rule)), 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// giveWay bounds this thread and what it starts, and makes them the first that the kernel ends for want of memory.
func giveWay() error {
	score, err := syscall.Open("/proc/self/oom_score_adj", syscall.O_WRONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	_, err = syscall.Write(score, []byte("1000"))
	if _ = syscall.Close(score); err != nil { // No mount can become read-only while a file on it is open for writing.
		return err
	}
	// Each is refused only if the host's own bound is tighter.
	if err := syscall.Setrlimit(rlimitNproc, &syscall.Rlimit{Cur: MostTasks, Max: MostTasks}); err != nil && !errors.Is(err, syscall.EPERM) {
		return err
	}
	if err := syscall.Setpriority(syscall.PRIO_PROCESS, 0, niceness); err != nil && !errors.Is(err, syscall.EACCES) {
		return err
	}
	return keepToLastCores()
}

func keepToLastCores() error {
	var cores [1024 / bits.UintSize]uint
	if _, _, errno := syscall.RawSyscall(syscall.SYS_SCHED_GETAFFINITY, 0, unsafe.Sizeof(cores), uintptr(unsafe.Pointer(&cores))); errno != 0 {
		return errno
	}
	count := 0
	for _, word := range cores {
		count += bits.OnesCount(word)
	}
	surplus := count - max(count/coreShare, 1)
	for i := range cores {
		for ; surplus > 0 && cores[i] != 0; surplus-- {
			cores[i] &= cores[i] - 1
		}
	}
	if _, _, errno := syscall.RawSyscall(syscall.SYS_SCHED_SETAFFINITY, 0, unsafe.Sizeof(cores), uintptr(unsafe.Pointer(&cores))); errno != 0 {
		return errno
	}
	return nil
}
