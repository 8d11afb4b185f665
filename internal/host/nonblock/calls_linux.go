package nonblock

import (
	"cmp"
	"math"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func read(fd uintptr, p []byte) (int, error)  { return call(unix.SYS_READ, fd, p) }
func write(fd uintptr, p []byte) (int, error) { return call(unix.SYS_WRITE, fd, p) }

func call(number, fd uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall(number, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// reading relates the clock that counts suspend to Go's two, which are read without a system call.
type reading struct{ wallAhead, bootAhead time.Duration }

var (
	origin = time.Now()
	latest atomic.Pointer[reading]
)

// Uptime reads a steady clock that counts time spent suspended.
//
// A suspend moves the calendar against Go's steady clock, so the kernel is asked only when that has happened.
func Uptime() time.Duration {
	const slop = time.Millisecond
	for {
		at := time.Now()
		steady, last := at.Sub(origin), latest.Load()
		wallAhead := time.Duration(at.UnixNano()) - steady
		if last != nil && (wallAhead-last.wallAhead).Abs() < slop {
			return steady + last.bootAhead
		}
		next := &reading{wallAhead, bootTime() - steady}
		if time.Since(at) > slop/2 { // the thread was preempted between the clocks
			continue
		}
		if last != nil && (next.bootAhead-last.bootAhead).Abs() < slop { // only the calendar was set
			next.bootAhead = last.bootAhead
		}
		latest.CompareAndSwap(last, next)
	}
}

func bootTime() time.Duration {
	var t unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&t)), 0); errno != 0 {
		panic("no clock that counts suspend: " + errno.Error())
	}
	return time.Duration(t.Nano())
}

// Alarm sleeps precisely. An idle Go process rounds its timers up to whole milliseconds, but a
// timerfd wakes it on time. An Alarm is for one goroutine, and its zero value is ready for use.
type Alarm struct {
	fd   uintptr
	file *os.File
	raw  syscall.RawConn
}

// Sleep returns after d.
func (a *Alarm) Sleep(d time.Duration) {
	if d > 0 && a.wait(d) != nil { // out of descriptors, most likely
		time.Sleep(d)
	}
}

func (a *Alarm) wait(d time.Duration) error {
	if a.file == nil {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return err
		}
		a.fd, a.file = uintptr(fd), os.NewFile(uintptr(fd), "alarm")
		a.raw, _ = a.file.SyscallConn() // fails only for a nil file
	}
	// Setting the timer clears its last expiry, so it need never be read: the next edge is this one.
	var failure error
	set := false
	err := a.raw.Read(func(fd uintptr) (done bool) {
		if set {
			return true
		}
		set, failure = true, SetTimer(fd, d)
		return failure != nil
	})
	return cmp.Or(failure, err)
}

// SetTimer has a timerfd expire after d, or never for 0.
func SetTimer(fd uintptr, d time.Duration) error {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(min(d, math.MaxInt32*time.Second)))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// Close releases the Alarm.
func (a *Alarm) Close() {
	if a.file != nil {
		a.file.Close()
	}
}
