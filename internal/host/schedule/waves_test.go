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
