package replica

import (
	"testing"
	"time"
)

func TestACrowdedHostBlamesItsDiskOnlyForWhatItsLagCannotExplain(t *testing.T) {
	for _, c := range []struct {
		took, lag     time.Duration
		crowded, slow bool
	}{
		{3 * noticeable, 0, false, true},
		{3 * noticeable, 0, true, false},
		{2 * grievous, 0, true, true},
		{3 * noticeable, noticeable, true, false},
		{3 * noticeable, time.Millisecond, true, true},
		{2 * grievous, grievous, true, true},
	} {
		var p pace
		for now := time.Second; now < time.Minute; now += c.took {
			p.note(write{began: now, outrunAt: now + time.Millisecond}, now+c.took, Strain{Crowded: c.crowded, Lag: c.lag, KnowsLag: c.lag > 0})
		}
		if p.slow != c.slow {
			t.Errorf("%+v: slow is %v", c, p.slow)
		}
	}
}
