package runner

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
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

func TestLargeStateIsDecodedOffTheLoop(t *testing.T) {
	w := startWorld(t, `input "in" { type = int }; fold "it" {; from = in; start = range(value); next = state; emit = length(state); }; output "out" { from = it }`)
	w.sendAt(0, 900_000)
	w.rest()
	w.replan(1)
	s, stored := w.sites[0], w.saved.State(1, nil)
	w.sendAt(0, 1)
	pass(&s.up, len(s.up))
	s.pump()
	pass(&s.down, len(s.down))
	bytes := testkit.Allocated(func() {
		s.units[1].remember("", stored)
		s.Round(w.now)
	})
	if bytes > 2*uint64(len(stored)) || s.units[1].errand == nil {
		t.Errorf("%d MiB of items were built on the loop", bytes>>20)
	}
	w.rest()
	w.expect("out", "900000 900000")
}

func TestOneValueThatManyComponentsMakeMuchOfTakesBoundedMemory(t *testing.T) {
	testkit.Long(t)
	if testkit.Raced {
		t.Skip("it has one goroutine, and would take long")
	}
	const count = 24 // each makes 12 MB
	for _, kind := range []string{"map \"m%d\" {\n from = in\n to = range(499999 + value)\n}\n",
		"fold \"m%d\" {\n from = in\n start = range(499999 + value)\n next = state\n emit = 0\n}\n"} {
		source := ""
		for n := range count {
			source += fmt.Sprintf(kind, n)
		}
		h := startFar(t, source, 64<<20)
		for _, u := range h.units {
			u.whole = true
		}
		before, most, looks := liveBytes(), int64(0), 0
		h.feed(1)
		h.Round(0)
		pass(&h.errands, len(h.errands))
		// Paused components must not keep the room that their results have.
		h.Hold([]int{1, 2, 3, 4, 5, 6, 7, 8})
		h.finish(func() {
			if looks++; looks < 8 {
				most = max(most, liveBytes()-before)
			}
		})
		last := h.taken(count)
		h.Hold(nil)
		h.finish(func() {})
		if most > 200<<20 || last != 1 || h.taken(1) != 1 || h.failures != "" {
			t.Errorf("%.4s: %d MiB; the last took %d values and the first %d; failures: %q", kind, most>>20, last, h.taken(1), h.failures)
		}
	}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
