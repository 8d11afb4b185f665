package runner

import (
	"runtime"
	"strings"
	"testing"
)

// The runner counts a value by its own size, so it must not keep the larger one that it was cut from.
func TestAPartDoesNotKeepItsWholeInMemory(t *testing.T) {
	for name, source := range map[string]string{
		"in state": `
			fold "it" {
				from  = in
				key   = "k${value}"
				state = list(int)
				start = []
				next  = slice(range(50000 + value), 0, 300)
				emit  = 0
			}`,
		"waiting for a reader": `
			map "part" {
				from = in
				to   = first(split(" ", join("", [for i in range(1000 + value) : i == 1 ? " " : "` + strings.Repeat("x", 1000) + `"])))
			}
			map "held" {
				from = part
				to   = value
			}`,
	} {
		h := startFar(t, source, 1<<20)
		h.Hold([]int{2})
		before := liveBytes()
		h.feed(50)
		h.finish(func() {})
		if grown := liveBytes() - before; grown > 10<<20 || h.failures != "" {
			t.Errorf("%s, 50 small values take %d MiB; failures: %q", name, grown>>20, h.failures)
		}
		runtime.KeepAlive(h)
	}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
