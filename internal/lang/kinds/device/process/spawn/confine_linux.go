package spawn

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// scopingVersion is the first version of Landlock that can withhold signals.
const scopingVersion = 6

// Landlock's rights. Only fileRights can be granted on something that is no folder.
const (
	readRights = unix.LANDLOCK_ACCESS_FS_EXECUTE | unix.LANDLOCK_ACCESS_FS_READ_FILE | unix.LANDLOCK_ACCESS_FS_READ_DIR
	fileRights = unix.LANDLOCK_ACCESS_FS_EXECUTE | unix.LANDLOCK_ACCESS_FS_READ_FILE | unix.LANDLOCK_ACCESS_FS_WRITE_FILE |
		unix.LANDLOCK_ACCESS_FS_TRUNCATE | unix.LANDLOCK_ACCESS_FS_IOCTL_DEV
	allRights = unix.LANDLOCK_ACCESS_FS_IOCTL_DEV<<1 - 1
)

var harmlessDevices = []string{"/dev/null", "/dev/full", "/dev/random", "/dev/urandom"}

// zeros may only be read. To map it for writing would give memory that no process's size shows.
const zeros = "/dev/zero"

// machineGauges returns the folders in /sys that give the machine's temperatures, fans, batteries and network counters.
// The rest of /sys is withheld, since it has attached devices that may be offered to another Body.
func machineGauges() (folders []string) {
	for _, class := range []string{"/sys/class/thermal", "/sys/class/hwmon", "/sys/class/power_supply", "/sys/class/net"} {
		// Each entry is a link that leads out of its folder, and so needs a right of its own.
		entries, _ := filepath.Glob(class + "/*") // The pattern is well formed.
		folders = append(append(folders, class), entries...)
	}
	return folders
}

// architecture is how seccomp names this processor. It is 0 for others, some of which have a second way to make a socket.
var architecture = map[string]uint32{
	"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64, "arm": unix.AUDIT_ARCH_ARM, "riscv64": unix.AUDIT_ARCH_RISCV64,
}[runtime.GOARCH]

// mmapCall is the number of mmap, which on 32-bit ARM is called mmap2.
var mmapCall = map[string]uint32{"amd64": 9, "arm64": 222, "arm": 192, "riscv64": 222}[runtime.GOARCH]

var hasLandlock = sync.OnceValue(func() bool {
	if _, err := os.Stat(androidShell); err == nil { // Android kills a process that asks.
		return false
	}
	version, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION)
	return errno == 0 && version >= scopingVersion
})

// CanConfine reports whether this system can confine the commands of an ordinary user.
func CanConfine() bool { return architecture != 0 && hasWarden() && hasLandlock() }

// isolates is set once a trial has shown that this system lets a warden do all that it must.
var isolates atomic.Bool

// checkBounds says why the command could not be kept within its bounds now.
func (c *Confinement) checkBounds() error {
	if !isolates.Load() {
		if _, err := os.Stat("/proc/thread-self/children"); err != nil {
			return errors.New("the kernel lists no process's children (CONFIG_PROC_CHILDREN)")
		}
		trial, err := start(Command{Confinement: &Confinement{}, Stdout: io.Discard, Stderr: io.Discard}, startWithWarden)
		if err != nil {
			return fmt.Errorf("that takes a temporary folder, and a user namespace with mounts of its own (%s)", cmp.Or(errors.Unwrap(err), err).Error())
		}
		trial.Kill()
		trial.Stdout.Detach()
		trial.Stderr.Detach()
		isolates.Store(true)
	}
	return c.checkRoom()
}

// scratchBytes is the size of a command's temporary folder, which lies in memory.
func (c *Confinement) scratchBytes() int64 { return c.memory() / 2 }

// stores returns the files and folders that the command may change. A device can be written on a read-only mount too.
func (c *Confinement) stores() []string {
	return slices.DeleteFunc(slices.Clone(c.Write), func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || !info.IsDir() && !info.Mode().IsRegular()
	})
}

// neighbours returns the folders that the command may change, and that share a disk with another of them.
func (c *Confinement) neighbours() (folders []string) {
	byDisk := map[uint64][]string{}
	for _, path := range c.Write {
		if stat := new(unix.Stat_t); unix.Stat(path, stat) == nil && stat.Mode&unix.S_IFMT == unix.S_IFDIR {
			byDisk[stat.Dev] = append(byDisk[stat.Dev], path)
		}
	}
	for _, together := range byDisk {
		if len(together) > 1 {
			folders = append(folders, together...)
		}
	}
	return folders
}

// privileged reports whether a program gains rights as it starts, as sudo does.
func privileged(program string) bool {
	if info, err := os.Stat(program); err == nil && info.Mode()&(os.ModeSetuid|os.ModeSetgid) != 0 {
		return true
	}
	_, err := unix.Getxattr(program, "security.capability", nil)
	return err == nil
}

// ruleset returns the Landlock rules for files and signals.
func (c *Confinement) ruleset() (*os.File, error) {
	handled := unix.LandlockRulesetAttr{Handled_access_fs: allRights, Scoped: unix.LANDLOCK_SCOPE_SIGNAL | unix.LANDLOCK_SCOPE_ABSTRACT_UNIX_SOCKET}
	fd, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&handled)), unsafe.Sizeof(handled), 0)
	if errno != 0 {
		return nil, errno
	}
	rules := os.NewFile(fd, "landlock")
	for rights, paths := range map[uint64][]string{readRights: slices.Concat(c.Read, machineGauges(), []string{zeros}), allRights: slices.Concat(c.Write, harmlessDevices)} {
		for _, path := range paths {
			if err := grant(fd, path, rights); err != nil {
				return nil, errors.Join(fmt.Errorf("%s: %w", path, err), rules.Close())
			}
		}
	}
	return rules, nil
}

func grant(rules uintptr, path string, rights uint64) error {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil //nolint:nilerr // It is missing, or out of reach anyway.
	}
	defer unix.Close(fd)
	if stat := new(unix.Stat_t); unix.Fstat(fd, stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFDIR {
		rights &= fileRights
	}
	rule := unix.LandlockPathBeneathAttr{Allowed_access: rights, Parent_fd: int32(fd)}
	_, _, errno := unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, rules, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0)
	if errno != 0 && errno != unix.EBADFD { // That is for a file that no rule covers, such as a namespace.
		return errno
	}
	return nil
}

// filter returns the seccomp program that withholds sockets. Landlock would let datagrams through, and the user's
// session bus, which runs anything that it is asked to. It also withholds the ways around the command's bounds.
func (c *Confinement) filter() []byte {
	// These are offsets in struct seccomp_data, of the low halves of the arguments.
	load := func(offset uint32) bpf.Instruction { return bpf.LoadAbsolute{Off: offset, Size: 4} }
	call, arch, first, second, fourth := load(0), load(4), load(16), load(24), load(40)
	allow, deny := bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW}, bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(unix.EACCES)}
	unknown := bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)}
	type code = []bpf.Instruction
	when := func(test bpf.JumpTest, value uint32, then ...bpf.Instruction) code {
		return append(code{bpf.JumpIf{Cond: test, Val: value, SkipFalse: uint8(len(then))}}, then...)
	}
	each := func(verdict bpf.Instruction, calls ...uint32) (tests code) {
		for _, number := range calls {
			tests = append(tests, when(bpf.JumpEqual, number, verdict)...)
		}
		return tests
	}
	noNewUsers := slices.Concat(code{first}, when(bpf.JumpBitsSet, unix.CLONE_NEWUSER, deny), code{allow})
	internet := deny
	if c.Network {
		internet = allow
	}
	const x32Calls, typeMask = 0x40000000, 0xf
	const sysMemfdSecret, sharedMemory = 447, unix.MAP_SHARED | unix.MAP_ANONYMOUS
	program, err := bpf.Assemble(slices.Concat(
		code{arch}, when(bpf.JumpNotEqual, architecture, bpf.RetConstant{Val: unix.SECCOMP_RET_KILL_PROCESS}),
		code{call}, when(bpf.JumpGreaterOrEqual, x32Calls, unknown),
		when(bpf.JumpEqual, unix.SYS_IO_URING_SETUP, unknown), // It can make sockets too.
		when(bpf.JumpEqual, unix.SYS_KEYCTL, unknown),         // The user's keyring may hold passwords.
		when(bpf.JumpEqual, unix.SYS_SOCKET, slices.Concat(
			code{first}, when(bpf.JumpEqual, unix.AF_INET, internet), when(bpf.JumpEqual, unix.AF_INET6, internet), code{deny})...),
		// One of a pair for datagrams could send to any other socket.
		when(bpf.JumpEqual, unix.SYS_SOCKETPAIR, slices.Concat(
			code{second, bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: typeMask}},
			when(bpf.JumpEqual, unix.SOCK_STREAM, allow), when(bpf.JumpEqual, unix.SOCK_SEQPACKET, allow), code{deny})...),
		// These give memory that the meter would not see. Programs take them for missing, and use files or clone.
		each(unknown, unix.SYS_MEMFD_CREATE, sysMemfdSecret, unix.SYS_CLONE3, unix.SYS_ADD_KEY, unix.SYS_REQUEST_KEY),
		when(bpf.JumpEqual, mmapCall, slices.Concat(
			code{fourth, bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: sharedMemory}}, when(bpf.JumpEqual, sharedMemory, deny), code{allow})...),
		when(bpf.JumpEqual, unix.SYS_CLONE, noNewUsers...), when(bpf.JumpEqual, unix.SYS_UNSHARE, noNewUsers...),
		each(deny, unix.SYS_SHMGET, unix.SYS_MSGGET, unix.SYS_SEMGET, unix.SYS_MQ_OPEN),
		// These would take the command off its processors, or slow the host down.
		each(deny, unix.SYS_SCHED_SETAFFINITY, unix.SYS_SCHED_SETSCHEDULER, unix.SYS_SCHED_SETPARAM, unix.SYS_SCHED_SETATTR, unix.SYS_SETPRIORITY, unix.SYS_IOPRIO_SET),
		// To lower the host's limits would end it as surely as a signal. The first argument is 0 for the caller itself.
		when(bpf.JumpEqual, unix.SYS_PRLIMIT64, slices.Concat(code{first}, when(bpf.JumpNotEqual, 0, deny))...),
		code{allow},
	))
	if err != nil {
		panic(err)
	}
	data, _ := binary.Append(nil, binary.NativeEndian, program) // It has a fixed size.
	return data
}
