package node

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is about one round's work.
const timeSlice = 200 * time.Microsecond

// shortenSlices asks for the same share of the cores, in shorter turns. A thread that is woken then need
// not wait some 3 ms for a collector or a checkpoint to use up its own. Linux before 6.12 ignores it.
func shortenSlices() {
	// A filter may answer an unknown call by killing the process, as Android's does.
	if filtered, err := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0); filtered != 0 || err != nil {
		return
	}
	// New threads inherit it. A second pass catches one that was started during the first.
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
				attr.Runtime = uint64(timeSlice)
				_ = unix.SchedSetAttr(id, attr, 0) // it only saves time
			}
		}
	}
}
