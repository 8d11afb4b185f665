package hardware

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// Memory returns the bytes that this process may use: the least of the machine's, its control groups' and its own limits.
// A 32-bit process counts on no more than half of its address space.
func Memory() int64 {
	space, data := mapped()
	least := min(math.MaxInt, groupMemory(os.DirFS("/")), within(unix.RLIMIT_AS, space), within(unix.RLIMIT_DATA, data))
	if info := new(unix.Sysinfo_t); unix.Sysinfo(info) == nil {
		least = min(least, int64(info.Totalram)*int64(info.Unit))
	}
	return least
}

// within is half of what a resource limit leaves. Those count what is mapped, such as threads' stacks and memory that Go has given back.
func within(resource int, taken int64) int64 {
	var limit unix.Rlimit
	if unix.Getrlimit(resource, &limit) != nil || limit.Cur >= math.MaxInt64 {
		return math.MaxInt64
	}
	return max(int64(limit.Cur)-taken, 0) / 2
}

// mapped is the address space that the process had when it first asked, which is over 1 GiB, and the part of that for data.
var mapped = sync.OnceValues(func() (space, data int64) {
	text, _ := os.ReadFile("/proc/self/statm")
	var other int64
	_, _ = fmt.Sscan(string(text), &space, &other, &other, &other, &other, &data) // Without it, none is counted.
	return space * int64(os.Getpagesize()), data * int64(os.Getpagesize())
})

// groupMemory is the lowest limit of the process's control groups, of either version, and of those above them.
func groupMemory(root fs.FS) int64 {
	least := int64(math.MaxInt64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // Without one there is no limit.
	for line := range strings.Lines(string(groups)) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(line, ":")
		file := "memory.max"
		if slices.Contains(strings.Split(controllers, ","), "memory") {
			file = "memory.limit_in_bytes"
		} else if controllers != "" {
			continue
		}
		for ; ; group = path.Dir(group) { // A container has only its own group, at the top.
			text, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", controllers, group, file))
			if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				least = min(least, limit)
			}
			if len(group) <= 1 {
				break
			}
		}
	}
	return least
}
