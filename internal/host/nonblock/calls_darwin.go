package nonblock

import (
	"time"

	"golang.org/x/sys/unix"
)

// macOS has no stable way around its C library, so these are the ordinary calls.
func read(fd uintptr, p []byte) (int, error)  { return unix.Read(int(fd), p) }
func write(fd uintptr, p []byte) (int, error) { return unix.Write(int(fd), p) }

// Uptime reads a steady clock that counts time spent suspended. Go reads another, which does not.
func Uptime() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &t); err != nil {
		panic("no clock that counts suspend: " + err.Error())
	}
	return time.Duration(t.Nano())
}

// Alarm sleeps precisely, as Go's own timers do on this system.
type Alarm struct{}

// Sleep returns after d.
func (*Alarm) Sleep(d time.Duration) { time.Sleep(d) }

// Close releases the Alarm.
func (*Alarm) Close() {}
