package warden

import (
	"slices"
	"strconv"
	"syscall"
)

// killDescendants stops them all first, or a script would go on to its next line when its child dies before it.
// Since they may start others meanwhile, it looks again until it finds no more.
func killDescendants() {
	var stopped []int
	seen := map[int]bool{}
	for before := -1; before < len(stopped); {
		before = len(stopped)
		for _, pid := range descendants() {
			if !seen[pid] && syscall.Kill(pid, syscall.SIGSTOP) == nil {
				seen[pid], stopped = true, append(stopped, pid)
			}
		}
	}
	// Children go first, since the system wakes a stopped group whose parent dies.
	for _, pid := range slices.Backward(stopped) {
		_ = syscall.Kill(pid, syscall.SIGKILL) // It may have ended.
	}
}

// descendants lists each process before its children.
func descendants() []int {
	children := map[int][]int{}
	for _, pid := range Processes() {
		parent := ParentOf(pid)
		children[parent] = append(children[parent], pid)
	}
	family := []int{syscall.Getpid()}
	for i := 0; i < len(family); i++ {
		family = append(family, children[family[i]]...)
		delete(children, family[i])
	}
	return family[1:]
}

// Processes lists the ids of the system's processes.
func Processes() (pids []int) {
	for _, name := range list("/proc") {
		if pid, err := strconv.Atoi(name); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}

func list(folder string) (names []string) {
	fd, err := syscall.Open(folder, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer func() { _ = syscall.Close(fd) }()
	entries := make([]byte, 16<<10)
	for {
		n, _ := syscall.ReadDirent(fd, entries)
		if n <= 0 {
			return names
		}
		_, _, names = syscall.ParseDirent(entries[:n], -1, names)
	}
}

// ParentOf returns the id of a process's parent, or 0 if the process has ended.
func ParentOf(pid int) int {
	fd, err := syscall.Open("/proc/"+strconv.Itoa(pid)+"/stat", syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	stat := readAll(fd)
	_ = syscall.Close(fd)
	// It reads "PID (NAME) STATE PARENT ...", and the name may hold any character.
	for at, mark := range slices.Backward(stat) {
		if mark == ')' {
			rest := stat[min(at+len(") S "), len(stat)):]
			parent, _ := strconv.Atoi(string(rest[:max(slices.Index(rest, ' '), 0)]))
			return parent
		}
	}
	return 0
}
