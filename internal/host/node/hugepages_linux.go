package node

import "github.com/hearthnet/bodyline/internal/x"
import (
	"fmt"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A heap grows when its host has most to do, as after a start. So gathering rests after each piece, restPerGather times as long as that took.
const gatherBytes, restPerGather = 4 << 20, 20

// gathered is guarded by gathering.
var gathered struct {
	bytes uintptr
	at    time.Time
}

// gatherPages has the kernel move the heap into huge pages. Unlike MADV_HUGEPAGE, this leaves no mark on the
// memory: only the caller ever waits for the kernel to find such pages, and a heap that goes quiet can shrink.
// Where the kernel cannot or will not, the heap stays as it is.
func gatherPages() {
	if policy, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); !strings.Contains(string(policy), "[madvise]") {
		return // it has them anyway, or the machine's owner wants none
	}
	// The runtime keeps giving back a few pages that it does not use, which would each time be filled again.
	if start, end := heapRange(); end-start > gathered.bytes || time.Since(gathered.at) > time.Minute {
		size := end - start
		if x.N && time.Since(gathered.at) <= time.Minute {
			start += gathered.bytes
		} else {
			gathered.at = time.Now()
		}
		if gathered.bytes = size; x.O {
			return
		}
		for ; start < end; start += gatherBytes {
			began := time.Now()
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, min(end-start, gatherBytes), unix.MADV_COLLAPSE)
			time.Sleep(min(restPerGather*time.Since(began), time.Second))
		}
	}
}

func heapRange() (start, end uintptr) {
	mappings, _ := os.ReadFile("/proc/self/maps")
	inside := uintptr(unsafe.Pointer(unsafe.SliceData(mappings)))
	for line := range strings.Lines(string(mappings)) {
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil && start <= inside && inside < end {
			return start, end
		}
	}
	return 0, 0
}
