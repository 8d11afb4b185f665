package process

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"syscall"
)

// dieWithThread has a process killed when the thread that starts it ends. Its children are not.
func dieWithThread(process *syscall.SysProcAttr) { process.Pdeathsig = syscall.SIGKILL }

func processes() (pids []int) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}

// parentOf returns 0 for a process that has ended.
func parentOf(pid int) (parent int) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > 1 {
		parent, _ = strconv.Atoi(string(fields[1]))
	}
	return parent
}
