package tracer

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/trace"
)

// pass takes so many values at once along a path, of which the first connection is fed, and returns how many calls were traced.
func pass(t *Tracer, path []Meter, at time.Duration, count int) (traced int) {
	now := int64(time.Hour + at)
	for i := range path {
		if t.Wants(&path[i], now, uint64(count)) {
			traced += count
		}
		t.Count(&path[i], now, count, i == 0)
	}
	return traced
}

func TestAFloodOverManyPathsGetsOneBurstAndSparesASlowSensor(t *testing.T) {
	const rate, hops, seconds = 5000, 8, 10
	var tracer Tracer
	var paths [25][hops]Meter
	var sensor [hops]Meter
	ofFlood, ofSensor := 0, 0
	for n := range rate * seconds {
		at := time.Duration(n) * time.Second / rate
		if ofFlood += pass(&tracer, paths[n%len(paths)][:], at, 1); n%rate == rate/2 {
			ofSensor += pass(&tracer, sensor[:], at, 1)
		}
	}
	if ofFlood > 150*hops || ofSensor != seconds*hops {
		t.Errorf("%d calls of the flood were traced, and %d of the sensor's %d", ofFlood, ofSensor, seconds*hops)
	}
	if traced := pass(&tracer, paths[0][:], 2*seconds*time.Second, trace.Burst); traced != trace.Burst*hops {
		t.Errorf("after the flood, %d calls of a burst were traced", traced)
	}
}

func TestAFloodOfModeratePathsIsNotSampled(t *testing.T) {
	var tracer Tracer
	var paths [60][1]Meter
	var busy [1]Meter
	for n := range 3000 {
		at := time.Duration(n) * time.Second / 300
		if traced := pass(&tracer, busy[:], at, 15) + pass(&tracer, paths[n%len(paths)][:], at, 1); traced > 0 && at > 2*time.Second {
			t.Fatalf("a call was traced after %v", at)
		}
	}
}

func TestOnlyAPlanThatBeginsInAFloodWaitsToTrace(t *testing.T) {
	for before, want := range map[int]int{trace.Burst: 1, 5000: 0} {
		var tracer Tracer
		pass(&tracer, make([]Meter, 1), 0, before)
		tracer.Begin(nil, nil, 0)
		soon, later := pass(&tracer, make([]Meter, 1), time.Millisecond, 1), pass(&tracer, make([]Meter, 1), time.Second/2, 1)
		if soon != want || later != 1 {
			t.Errorf("after %d values, %d was traced at once, and %d later", before, soon, later)
		}
	}
}

func TestTracingGoesOnAfterTheClockStepsBack(t *testing.T) {
	var tracer Tracer
	var path [3]Meter
	pass(&tracer, path[:], 24*time.Hour, 1)
	tracer.Begin(nil, nil, 0)
	for at := 24*time.Hour - time.Minute; at < 24*time.Hour+time.Minute; at += time.Second / 10 {
		if traced := pass(&tracer, path[:], at, 1); traced != len(path) {
			t.Fatalf("at %v, %d calls were traced", at, traced)
		}
	}
}

func TestAHostThatInheritsAFloodWaitsToTrace(t *testing.T) {
	for _, c := range []struct {
		rate  uint64
		every time.Duration
		want  int
	}{{5000, time.Millisecond, 0}, {300, time.Millisecond, 1}, {300, time.Minute, 1}} {
		var tracer Tracer
		for at := time.Duration(0); at <= time.Minute; at += c.every {
			tracer.Overhear(int64(time.Hour+at), func() uint64 { return c.rate * uint64(at) / uint64(time.Second) })
		}
		tracer.Begin(nil, nil, 0)
		soon, later := pass(&tracer, make([]Meter, 1), time.Minute+time.Second/10, 1), pass(&tracer, make([]Meter, 1), time.Minute+recovery, 1)
		if soon != c.want || later != 1 {
			t.Errorf("%+v: %d was traced at once, and %d later", c, soon, later)
		}
	}
}
