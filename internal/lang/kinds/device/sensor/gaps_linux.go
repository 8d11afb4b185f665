package sensor

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// serialCounters is the kernel's serial_icounter_struct.
type serialCounters struct {
	_             [7]uint32
	overrun       uint32
	_             [2]uint32
	bufferOverrun uint32
	_             [9]uint32
}

var lapsesOf = func(fd uintptr) lapses {
	var counters serialCounters // A driver that keeps none leaves them 0.
	_, _, _ = unix.Syscall(unix.SYS_IOCTL, fd, unix.TIOCGICOUNT, uintptr(unsafe.Pointer(&counters)))
	// A pause between the two readings can only make the sleep seem shorter.
	var always, awake unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &always)
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake)
	return lapses{overruns: counters.overrun + counters.bufferOverrun, asleep: time.Duration(always.Nano() - awake.Nano())}
}
