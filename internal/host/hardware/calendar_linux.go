package hardware

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/core/msg"
)

// unboundedError is the kernel's bound on the calendar's error, in microseconds, until a time service lowers it.
const unboundedError = 16_000_000

// scoutName is the name under which a copy of this program tries adjtimex, and does nothing else.
const scoutName = "bodyline-clock-scout"

// scoutTime is how long that copy is given.
const scoutTime = 10 * time.Second

// This runs before main, so that it also works in a program that embeds a host.
func init() {
	if len(os.Args) == 1 && os.Args[0] == scoutName {
		_ = unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) // being killed is an answer, and needs no core file
		_, _ = unix.Adjtimex(&unix.Timex{})
		os.Exit(0)
	}
}

// mayAskKernel reports whether it is safe to call adjtimex. The system call filters of Android and of hardened
// units kill a process for it, while those of most containers allow it. So under any filter a child tries first.
var mayAskKernel = sync.OnceValue(func() bool {
	status, err := os.ReadFile("/proc/self/status")
	if err == nil && (!bytes.Contains(status, []byte("\nSeccomp:")) || bytes.Contains(status, []byte("\nSeccomp:\t0\n"))) {
		return true
	}
	ctx, cancel := context.WithTimeout(context.Background(), scoutTime)
	defer cancel()
	scout := exec.CommandContext(ctx, "/proc/self/exe")
	scout.Args = []string{scoutName}
	return scout.Run() == nil
})

// adjtimex is replaced in tests.
var adjtimex = unix.Adjtimex

// kernelCalendar is empty if the kernel cannot be asked. Some time services clear its flag, and some only lower its bound.
func kernelCalendar() msg.Calendar {
	if !mayAskKernel() {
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
