package credit

import (
	"testing"
	"time"
)

func TestBehindOtherBodiesAWindowKeepsAFloor(t *testing.T) {
	w := Window{Path: Path{Crowded: true}}
	for range 10 {
		w.Answered(900*time.Millisecond, w.Size(), ample)
	}
	if w.Size() != crowdFloor {
		t.Errorf("it has %d bytes of credit", w.Size())
	}
}

// drained is how many bytes of a backlog are read in ten seconds, while each commit takes so long and saves so many.
func drained(took time.Duration, saved int) (bytes int) {
	const window, quickest = 64 << 10, 2 * time.Millisecond
	var d Drain
	for now := time.Hour; now < time.Hour+10*time.Second; now += 100 * time.Microsecond {
		if d.Rest(took, quickest, now) == 0 {
			d.Read(window)
			bytes += window
		} else if now%took == 0 {
			d.Saved(saved)
		}
	}
	return bytes
}

func TestABacklogYieldsToAQueueButAlwaysShrinks(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct {
		took               time.Duration
		saved, least, most int
	}{
		"no queue":                {2 * time.Millisecond, 0, 6000 * mib, 7000 * mib},
		"a short one":             {27 * time.Millisecond, 0, 95 * mib, 105 * mib},
		"a very long one":         {time.Second, 0, 12 * mib, 14 * mib},
		"one of the Body's flood": {200 * time.Millisecond, 4 * mib, 50 * 4 * mib, 500 * mib},
	} {
		if got := drained(c.took, c.saved); got < c.least || got > c.most {
			t.Errorf("%s: %d MiB were read", name, got/mib)
		}
	}
}
