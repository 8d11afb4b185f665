package hardware

import (
	"os"
	"os/exec"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/core/msg"
)

func TestTheKernelTellsOfAnyTimeService(t *testing.T) {
	allowed, ask := mayAskKernel, adjtimex
	defer func() { mayAskKernel, adjtimex = allowed, ask }()
	mayAskKernel = func() bool { return true }
	for name, c := range map[string]struct {
		state unix.Timex
		want  msg.Calendar
	}{
		"none has answered":     {unix.Timex{Status: unix.STA_UNSYNC, Maxerror: 16_000_000}, msg.CalendarUnsynced},
		"one cleared the flag":  {unix.Timex{Maxerror: 16_000_000}, msg.CalendarSynced},
		"one lowered the bound": {unix.Timex{Status: unix.STA_UNSYNC, Maxerror: 50_000}, msg.CalendarSynced},
	} {
		asked := false
		adjtimex = func(state *unix.Timex) (int, error) { *state, asked = c.state, true; return 0, nil }
		if Calendar(); !asked {
			t.Errorf("%s: the kernel was not asked", name)
		}
		if got := kernelCalendar(); got != c.want {
			t.Errorf("%s: %q, not %q", name, got, c.want)
		}
	}
}

func TestAFilterDoesNotKillAHostForAskingTheKernel(t *testing.T) {
	if killedFor(t, unix.SYS_ADJTIMEX) && kernelCalendar() != "" {
		t.Error("the kernel has answered through the filter")
	}
}

func TestAHostAsksTheKernelThroughAFilterThatAllowsIt(t *testing.T) {
	if killedFor(t, unix.SYS_REBOOT) && kernelCalendar() == "" {
		t.Error("the kernel was not asked")
	}
}

// killedFor runs the test again in a process that is killed for one system call, and reports whether this is that process.
func killedFor(t *testing.T, call uint32) bool {
	const filtered = "BODYLINE_TEST_FILTERED"
	if os.Getenv(filtered) == "" { // a filter cannot be taken off, so it gets a process of its own
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), filtered+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
		return false
	}
	rules := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: call, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_KILL_PROCESS},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	filter := unix.SockFprog{Len: uint16(len(rules)), Filter: &rules[0]}
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		t.Fatal(err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&filter))); errno != 0 {
		t.Skip("there are no filters:", errno)
	}
	return true
}
