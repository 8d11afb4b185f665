package hardware

import (
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Memory returns the bytes that this process may use: the machine's, or its control group's if those are fewer.
// A 32-bit process counts on no more than half of its address space.
func Memory() int64 {
	least := int64(math.MaxInt)
	if info := new(unix.Sysinfo_t); unix.Sysinfo(info) == nil {
		least = min(least, int64(info.Totalram)*int64(info.Unit))
	}
	groups, _ := os.ReadFile("/proc/self/cgroup") // without one there is no limit
	_, group, _ := strings.Cut(string(groups), "0::")
	for group = strings.TrimSpace(group); ; group = path.Dir(group) {
		text, _ := os.ReadFile(path.Join("/sys/fs/cgroup", group, "memory.max"))
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			least = min(least, limit)
		}
		if len(group) <= 1 {
			return least
		}
	}
}
