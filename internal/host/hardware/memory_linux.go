package hardware

import (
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
// It counts on no more than half of the address space that is left to it, since much of that is reserved and never used.
func Memory() int64 {
	least := min(math.MaxInt, groupMemory(os.DirFS("/")), softLimit(unix.RLIMIT_DATA))
	if info := new(unix.Sysinfo_t); unix.Sysinfo(info) == nil {
		least = min(least, int64(info.Totalram)*int64(info.Unit))
	}
	if space := softLimit(unix.RLIMIT_AS); space != math.MaxInt64 {
		least = min(least, max(space-reserved(), 0)/2)
	}
	return least
}

func softLimit(resource int) int64 {
	var limit unix.Rlimit
	if unix.Getrlimit(resource, &limit) != nil {
		return math.MaxInt64
	}
	return int64(min(limit.Cur, math.MaxInt64))
}

// reserved is the address space that the process had when it first asked. The Go runtime begins with over 1 GiB.
var reserved = sync.OnceValue(func() int64 {
	text, _ := os.ReadFile("/proc/self/statm") // Without it, none is counted.
	size, _, _ := strings.Cut(string(text), " ")
	pages, _ := strconv.ParseInt(size, 10, 64)
	return pages * int64(os.Getpagesize())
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
