package runner

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestOnlyLongCallsOfABuiltInKindAreMadeApart(t *testing.T) {
	for expression, apart := range map[string]bool{
		`sum(range(value * 100))`:    false,
		`sum(range(value * 100000))`: true,
		`matches("[a-z]{1,64}@", replace("xxxxxxxxxx${value}", "x", "` + strings.Repeat("y", 100) + `"))`: true,
	} {
		h := startFar(t, "map \"it\" {\n from = in\n to = "+expression+"\n}\nmap \"other\" {\n from = in\n to = value\n}", 1<<20)
		h.feed(3)
		h.Round(0)
		if it, other := h.taken(1), h.taken(2); (it == 0) != apart || (len(h.errands) == 1) != apart || other != 3 {
			t.Errorf("%.40s: a round took %d values and its neighbour %d, with %d errands", expression, it, other, len(h.errands))
		}
		pass(&h.errands, 1)
		if h.finish(func() {}); h.taken(1) != 3 || h.failures != "" {
			t.Errorf("%.40s: it took %d values, and the failures are %q", expression, h.taken(1), h.failures)
		}
	}
}

func TestACallThatDoesNotEndFailsOnlyItsValue(t *testing.T) {
	h := startFar(t, "map \"it\" {\n from = in\n to = value\n}\nmap \"next\" {\n from = it\n to = value\n}", 1<<20)
	stuck, release, ended := make(chan bool), make(chan bool), make(chan bool)
	h.Instances[1].Apart = true
	h.mapper().Processor = component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
		if ctx.Emit(0, v); v.Int() == 2 {
			stuck <- true
			<-release
			ctx.Timer("late")
		}
		return nil
	})
	h.feed(3)
	h.Round(0)
	go func(errand func()) { errand(); close(ended) }(h.errands[0])
	h.errands = nil
	<-stuck
	// A host that was paused has not waited.
	for _, pause := range []time.Duration{time.Hour, 2 * time.Hour} {
		if h.Oversee(pause); h.Ready(0) {
			t.Fatal("it gave up at once")
		}
	}
	for n := 0; !h.Ready(0); n++ {
		at, _ := h.NextCheck()
		if h.Oversee(at); n > patience {
			t.Fatal("it never gave up")
		}
	}
	h.finish(func() {})
	close(release)
	<-ended
	h.finish(func() {})
	if got := h.taken(2); got != 2 || strings.Count(h.failures, "took more than 10s") != 1 || !strings.Contains(h.failures, `"value":2`) {
		t.Errorf("%d values went on, and the failures are %q", got, h.failures)
	}
}

func TestACountedCallNeverFailsForBeingSlow(t *testing.T) {
	h := startFar(t, "map \"it\" {\n from = in\n to = sum(range(value * 100000))\n}", 1<<20)
	h.feed(1)
	h.Round(0)
	// As if the host were too busy to get on with the call.
	errand := h.units[1].errand
	errand.started, errand.running = 1, true
	for n := range 3 * patience {
		h.Oversee(time.Duration(n+1) * time.Minute)
	}
	errand.started = 0
	pass(&h.errands, 1)
	if h.finish(func() {}); h.taken(1) != 1 || h.failures != "" {
		t.Errorf("it took %d values, and the failures are %q", h.taken(1), h.failures)
	}
}

func TestABacklogTakesNoMoreMemoryThanItsBytes(t *testing.T) {
	const count = 4 << 20
	h := startFar(t, "map \"it\" {\n from = in\n to = value\n}", 1<<20)
	chunk := record.Chunk{First: 1, Count: count}
	for range count {
		chunk.Values = wire.AppendBytes(chunk.Values, "\x02")
	}
	before := liveBytes()
	if err := h.Feed(1, chunk); err != nil {
		t.Fatal(err)
	}
	h.Round(0)
	if grown := liveBytes() - before; grown > 2<<20 || h.taken(1) == 0 {
		t.Errorf("%d MiB of values took %d MiB more", len(chunk.Values)>>20, grown>>20)
	}
	runtime.KeepAlive(h)
}
