package schedule

import "github.com/hearthnet/bodyline/internal/x"
import "time"

// gears are the gaps between waves. Each divides the next, so that clients which time their waves on
// one grid keep together. A host changes up when its work keeps more than so many cores busy.
var gears = [...]struct {
	gap   time.Duration
	cores float64
}{{2 * time.Millisecond, 0.35}, {4 * time.Millisecond, 0.45}, {8 * time.Millisecond, 0.55}, {24 * time.Millisecond, 0}}

// loadTime is the least time over which load is measured.
const loadTime = 250 * time.Millisecond

// Waves decides how far apart a host wants its clients' waves of values. Much of a wave's cost is the
// same however many values it has, so a host that is busy, for whatever reason, asks for fewer.
type Waves struct {
	Crowd
	gear int
	// worked is the host's total at the start of this measurement.
	began, worked time.Duration
}

// Gap takes the time, and how long the host has worked in all.
func (w *Waves) Gap(at, worked time.Duration) time.Duration {
	if at-w.began >= loadTime {
		cores := float64(worked-w.worked) / float64(at-w.began)
		w.began, w.worked = at, worked
		if w.gear < len(gears)-1 && cores > gears[w.gear].cores {
			w.gear++
		}
		// Twice the waves are less than twice the work, so this does not hunt.
		for w.gear > 0 && cores < gears[w.gear-1].cores/2 {
			w.gear--
		}
	}
	if x.W {
		return 1500 * time.Microsecond
	}
	if x.V {
		return time.Millisecond
	}
	return gears[w.gear].gap
}
