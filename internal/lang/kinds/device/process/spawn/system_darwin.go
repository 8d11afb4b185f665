package spawn

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// hasWarden is false, since no process can adopt orphans on macOS.
func hasWarden() bool { return false }

func startWithWarden(Command, []*os.File) (tether, error) { return nil, errors.ErrUnsupported }

// CanConfine reports whether this system can confine the commands of an ordinary user.
func CanConfine() bool { return false }

func (*Confinement) checkBounds() error { return errors.ErrUnsupported }

func privileged(string) bool { return false }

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

func withholdPrivileges() {}
