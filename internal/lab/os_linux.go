package lab

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// UsageOf reads a process's usage.
func UsageOf(pid int) Usage {
	// This is clock_getcpuclockid. It counts nanoseconds, where /proc counts hundredths.
	var cpu unix.Timespec
	if unix.ClockGettime(int32(^pid<<3|2), &cpu) != nil {
		return Usage{}
	}
	return Usage{
		CPU:          time.Duration(cpu.Nano()),
		Written:      procNumber(pid, "io", "write_bytes"),
		Switches:     switchesOf(pid),
		Resident:     procNumber(pid, "status", "VmRSS") << 10,
		PeakResident: procNumber(pid, "status", "VmHWM") << 10,
	}
}

func switchesOf(pid int) (switches int64) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		status := "task/" + thread.Name() + "/status"
		switches += procNumber(pid, status, "voluntary_ctxt_switches") + procNumber(pid, status, "nonvoluntary_ctxt_switches")
	}
	return switches
}

func procNumber(pid int, file, name string) (number int64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	if _, rest, ok := strings.Cut(string(text), "\n"+name+":"); ok {
		number, _ = strconv.ParseInt(strings.Fields(rest)[0], 10, 64)
	}
	return number
}

// Pin confines this process, and all that it starts afterwards, to the last few of its cores.
func Pin(cores int) error {
	var allowed, chosen unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	if cores > allowed.Count() {
		return fmt.Errorf("cannot pin to %d cores: only %d are available", cores, allowed.Count())
	}
	for cpu := 1023; chosen.Count() < cores; cpu-- {
		if allowed.IsSet(cpu) {
			chosen.Set(cpu)
		}
	}
	runtime.GOMAXPROCS(cores)
	// A second pass catches a thread that an unpinned one started during the first.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &chosen); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

// Child returns the attributes for a server process: it is out of reach of the terminal's
// Ctrl-C, and does not outlive the lab.
func Child() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
