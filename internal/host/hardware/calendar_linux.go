package hardware

import (
	"bytes"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/core/msg"
)

// unboundedError is the kernel's bound on the calendar's error, in microseconds, until a time service lowers it.
const unboundedError = 16_000_000

// unfiltered reports whether it is safe to ask. The filters of Android and of hardened units kill a process that calls adjtimex.
var unfiltered = sync.OnceValue(func() bool {
	status, err := os.ReadFile("/proc/self/status")
	return err == nil && (!bytes.Contains(status, []byte("\nSeccomp:")) || bytes.Contains(status, []byte("\nSeccomp:\t0\n")))
})

// adjtimex is replaced in tests.
var adjtimex = unix.Adjtimex

// kernelCalendar is empty if the kernel cannot be asked. Some time services clear its flag, and some only lower its bound.
func kernelCalendar() msg.Calendar {
	if !unfiltered() {
		return ""
	}
	var state unix.Timex
	if _, err := adjtimex(&state); err != nil {
		return ""
	}
	if state.Status&unix.STA_UNSYNC == 0 || state.Maxerror < unboundedError {
		return msg.CalendarSynced
	}
	return msg.CalendarUnsynced
}
