package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// At most, the heap grows to three times what is live. Nearly all of a host's garbage is
	// messages, and its live heap is a few MiB, so Go's default would collect ten times a second.
	mostGCPercent  = 200
	leastGCPercent = 50
	// cheapGarbage is allowed between collections however little they cost.
	cheapGarbage = 64 << 20
)

// OwnProcess sets up the Go runtime for a process that runs nothing but hosts.
func OwnProcess() {
	if os.Getenv("GOGC") == "" {
		retune(0)
	}
}

// retune sets the pace of collection, now and after each one.
func retune(current int) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(heap)
	percent := gcPercent(heap[0].Value.Uint64(), heap[1].Value.Uint64())
	if percent != current {
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*int), retune, percent)
}

// gcPercent allows garbage in proportion to what a collection costs, which is the part of the
// heap that has pointers. Large values have none, and would otherwise triple a host's memory.
func gcPercent(live, scanned uint64) int {
	percent := max(100*cheapGarbage, mostGCPercent*scanned) / max(live, 1)
	return int(min(max(percent-percent%leastGCPercent, leastGCPercent), mostGCPercent))
}
