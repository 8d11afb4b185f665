package process

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// dieWithThread does nothing, since only Linux can.
func dieWithThread(*syscall.SysProcAttr) {}

func processes() (pids []int) {
	all, _ := unix.SysctlKinfoProcSlice("kern.proc.all")
	for _, p := range all {
		pids = append(pids, int(p.Proc.P_pid))
	}
	return pids
}

// parentOf returns 0 for a process that has ended.
func parentOf(pid int) int {
	p, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	if err != nil {
		return 0
	}
	return int(p.Eproc.Ppid)
}
