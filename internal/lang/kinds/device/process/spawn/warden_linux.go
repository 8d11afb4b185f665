package spawn

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/warden"
)

// hasWarden reports whether starting this process's program again would run this package first. That is not so if the host
// is a library in a program of another language, or was started through a loader.
var hasWarden = sync.OnceValue(func() bool {
	if build, ok := debug.ReadBuildInfo(); ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-buildmode", Value: "c-archive"}) {
		return false
	}
	// The kernel gives the bounds of the program's code as fields 26 and 27, of which the name is the second.
	stat, _ := os.ReadFile("/proc/self/stat")
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	var from, to uintptr
	if len(fields) > 24 {
		_, _ = fmt.Sscan(fields[23]+" "+fields[24], &from, &to)
	}
	code := reflect.ValueOf(warden.Decode).Pointer()
	return from <= code && code < to && warden.Permitted()
})

// wardenTether is the host's end of warden.TetherFD.
type wardenTether struct {
	socket          *os.File
	warden, command int
	confined        bool
	leased          bool
	// overrun is set once the meter has stopped the command.
	overrun atomic.Pointer[string]
	// gone is closed once the warden has exited.
	gone chan struct{}
}

func startWithWarden(c Command, stdio []*os.File) (_ tether, err error) {
	t := &wardenTether{gone: make(chan struct{}), confined: c.Confinement != nil, leased: c.Lease != nil}
	var orders *os.File
	theirs := make([]*os.File, 2, 3)
	defer func() {
		if closeAll(append(theirs, orders)...); err != nil {
			_ = t.socket.Close()
		}
	}()
	if t.socket, theirs[0], err = socketPair(); err != nil {
		return nil, err
	}
	if orders, theirs[1], err = socketPair(); err != nil {
		return nil, err
	}
	order, role := warden.Order{Path: c.Path, Args: c.Args, Env: c.Env}, warden.Plain
	if c.Confinement != nil {
		rules, err := c.Confinement.ruleset()
		if err != nil {
			return nil, fmt.Errorf("cannot confine the command: %w", err)
		}
		order.Filter, role, theirs = string(c.Confinement.filter()), warden.Confined, append(theirs, rules)
		size := c.Confinement.scratchBytes()
		order.Writable, order.ScratchOptions = c.Confinement.stores(), fmt.Sprintf("mode=700,size=%d,nr_inodes=%d", size, size>>13)
	}
	answers := stdio[len(stdio)-1] // Without any, standard error holds the place.
	cmd := &exec.Cmd{
		Path: warden.Self, Args: []string{warden.Name},
		// The host's environment may be needed to load its program, but the runtime must print nothing on the command's outputs.
		Env:   append(os.Environ(), warden.Variable+"="+role, warden.Scratch+"="+c.scratch, fmt.Sprint(warden.Answers, "=", c.Answers != nil), "GOMAXPROCS=4", "GODEBUG="),
		Stdin: stdio[0], Stdout: stdio[1], Stderr: stdio[2], ExtraFiles: append([]*os.File{answers}, theirs...),
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if t.confined {
		for n, folder := range c.Confinement.neighbours() {
			cmd.Env = append(cmd.Env, warden.FolderVariable(n)+"="+folder)
		}
	}
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("cannot start the command's warden: %s", err.Error()) // Its error number says nothing of the command.
	}
	closeAll(theirs...)
	t.warden = cmd.Process.Pid
	go func() {
		_ = cmd.Wait()
		_ = os.Remove(c.scratch) // The warden has done so, unless it failed or was killed.
		close(t.gone)
	}()

	if t.leased {
		t.renew(c.Lease)
	}
	if _, err := orders.Write(order.Encode()); err != nil {
		return nil, fmt.Errorf("the command's warden has failed: %w", err)
	}
	closeWrite(orders)
	if errno, refused := readNumber(orders); refused {
		return nil, &fs.PathError{Op: "fork/exec", Path: c.Path, Err: syscall.Errno(errno)}
	}
	t.command, _ = readNumber(t.socket) // If the warden has been killed, the command may have run, and wait says so.
	if t.confined {
		meter(t, c)
	}
	return t, nil
}

func socketPair() (ours, theirs *os.File, err error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	err = unix.SetNonblock(ends[0], true)
	return os.NewFile(uintptr(ends[0]), warden.Name), os.NewFile(uintptr(ends[1]), warden.Name), err
}

func closeWrite(socket *os.File) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_WR) })
	}
}

func readNumber(socket *os.File) (n int, ok bool) {
	data := make([]byte, 4)
	_, err := io.ReadFull(socket, data)
	return warden.Number(data), err == nil
}

func (t *wardenTether) pid() int { return t.command }

func (t *wardenTether) wait() Status {
	status, ok := readNumber(t.socket)
	if !ok { // The warden has been killed, and the command's own process with it.
		killSession(t.command)
		return lost
	}
	ended := Status{WaitStatus: syscall.WaitStatus(status)}
	if reason := t.overrun.Load(); reason != nil && ended.Interrupted() {
		ended.overrun = *reason
	}
	return ended
}

// stop has the warden kill a command that has passed a bound.
func (t *wardenTether) stop(reason string) {
	t.overrun.CompareAndSwap(nil, &reason)
	closeWrite(t.socket)
}

func (t *wardenTether) hasGone() bool {
	select {
	case <-t.gone:
		return true
	default:
		return false
	}
}

func (t *wardenTether) kill() {
	closeWrite(t.socket)
	<-t.gone
}

// renew reads the clock first, so that a pause in between only shortens the lease.
func (t *wardenTether) renew(left Lease) {
	now := warden.Now()
	_, _ = t.socket.Write(warden.Deadline(max(now+int64(left()), 1))) // A warden that has gone needs none.
}

func (t *wardenTether) release() {
	if t.leased {
		_, _ = t.socket.Write(warden.Deadline(0))
	}
	if !t.confined {
		_, _ = t.socket.Write([]byte{warden.Release})
	}
}

func (t *wardenTether) close() {
	if t.confined {
		<-t.gone
	}
	_ = t.socket.Close()
}

func processes() []int { return warden.Processes() }

func parentOf(pid int) int { return warden.ParentOf(pid) }
