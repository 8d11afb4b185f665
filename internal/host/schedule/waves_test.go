package schedule

import (
	"testing"
	"time"
)

func TestWavesSpreadWithLoadAndSettle(t *testing.T) {
	var w Waves
	var at, worked time.Duration
	for _, c := range []struct{ perWave, want time.Duration }{
		{500 * time.Microsecond, 2 * time.Millisecond},
		{time.Millisecond, 4 * time.Millisecond},
		{10 * time.Millisecond, 24 * time.Millisecond},
		{100 * time.Microsecond, 2 * time.Millisecond},
	} {
		for began := at; at < began+3*time.Second; {
			gap := w.Gap(at, worked)
			if at > began+time.Second && gap != c.want {
				t.Fatalf("waves that cost %v are %v apart after %v, not %v", c.perWave, gap, at-began, c.want)
			}
			at, worked = at+gap, worked+c.perWave
		}
	}
}

func TestOnlyAHostWhoseManyBodiesQueueHoldsValues(t *testing.T) {
	const ms = time.Millisecond
	var c Crowd
	var at time.Duration
	for i, step := range []struct {
		busy       int64
		queued     []time.Duration
		span, want time.Duration
	}{
		{1, []time.Duration{500 * ms}, 3 * time.Second, 0},          // one Body's flood
		{20, []time.Duration{500 * ms, ms, ms}, 3 * time.Second, 0}, // a few Bodies' trouble
		{20, []time.Duration{80 * ms, 80 * ms, ms}, time.Second, longestHold},
		{0, []time.Duration{40 * ms}, 4 * time.Second, longestHold}, // holds make Bodies look less busy
		{20, []time.Duration{40 * ms}, time.Minute, longestHold},
		{20, []time.Duration{10 * ms}, 3 * time.Second, longestHold - holdStep},
		{20, nil, 4 * time.Second, 0},
		{20, []time.Duration{80 * ms}, time.Second, longestHold},
		{1, []time.Duration{80 * ms}, 6 * time.Second, 0},
	} {
		var hold time.Duration
		for end := at + step.span; at < end; at += 10 * ms {
			for _, queued := range step.queued {
				c.Answered(queued)
			}
			hold = c.Hold(at, counted(step.busy, step.busy))
		}
		if hold != step.want {
			t.Fatalf("step %d ends with a hold of %v, not %v", i, hold, step.want)
		}
	}
}

func counted(busy, active int64) *Bodies {
	bodies := new(Bodies)
	bodies.Busy.Store(busy)
	bodies.Active.Store(active)
	return bodies
}

// The host gets a core four times a second, so no Body ever has enough turns to be busy.
func TestAHostWithTooFewTurnsForItsBodiesKnowsThatItIsCrowded(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		bodies       int
		queued, want time.Duration
	}{{20, 900 * ms, longestHold}, {20, ms, 0}, {2, 900 * ms, 0}} {
		var crowd Crowd
		var bodies Bodies
		var hold time.Duration
		s, tasks, at := New(&bodies), make([]Task, c.bodies), time.Duration(0)
		for ; at < 20*time.Second; at += 250 * ms {
			for i := range tasks {
				s.Wake(&tasks[i])
			}
			for s.Gather(at); s.Next(at) != nil; {
				crowd.Answered(c.queued)
			}
			s.End()
			hold = crowd.Hold(at, &bodies)
		}
		if hold != c.want || crowd.Shared(at) != (c.want > 0) {
			t.Errorf("%d Bodies whose waves queue for %v have a hold of %v", c.bodies, c.queued, hold)
		}
	}
}

func TestStarvationKeepsAHostSharedButMakesNoneSo(t *testing.T) {
	for busy, want := range map[int64]bool{1: false, 20: true} {
		var c Crowd
		c.Hold(0, counted(busy, busy))
		for at := time.Second; at <= time.Minute; at += time.Second {
			c.StayShared(at)
			c.Hold(at, counted(0, 0))
		}
		if c.Shared(time.Minute) != want {
			t.Errorf("after %d busy Bodies, shared should be %v", busy, want)
		}
	}
}
