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
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, unix.TIOCGICOUNT, uintptr(unsafe.Pointer(&counters)))
	// A pause between the two readings can only make the sleep seem shorter.
	var always, awake unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &always)
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake)
	return lapses{overruns: counters.overrun + counters.bufferOverrun, uncounted: losesUncounted(int(fd), errno == 0), asleep: time.Duration(always.Nano() - awake.Nano())}
}

// These are major numbers of devices.
const firstPseudoTerminal, lastPseudoTerminal, usbModem, usbSerial = 136, 143, 166, 188

// losesUncounted is false for a port that makes its writer wait. A USB adapter's driver may have counters that its chip never feeds.
func losesUncounted(fd int, hasCounters bool) bool {
	var info unix.Stat_t
	_ = unix.Fstat(fd, &info)
	major := unix.Major(uint64(info.Rdev)) //nolint:unconvert // It has 32 bits on some processors.
	if major >= firstPseudoTerminal && major <= lastPseudoTerminal || hasCounters && major != usbModem && major != usbSerial {
		return false
	}
	settings, err := unix.IoctlGetTermios(fd, unix.TCGETS)
	return err != nil || settings.Cflag&unix.CRTSCTS == 0
}
