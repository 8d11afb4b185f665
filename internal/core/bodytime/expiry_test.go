package bodytime

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// See journal/bugs/small-step-early-timer.md and two-cold-starts-age-timers.md.
func TestAnExpiryCountsTheWholeOfEachOutage(t *testing.T) {
	const off = 10 * time.Second
	for _, copied := range []bool{false, true} {
		b := runningBoards(false, true)
		origin, epoch := record.Origin{Time: b.log.Time}, b.log.View.Plan.Epoch
		origin.Birth.Noted = origin.Noted(epoch)
		for outages := time.Duration(1); outages <= 3; outages++ {
			if b.boot(off, true); copied {
				origin, epoch = origin.Corrected(&b.log.View.Clock, epoch), b.log.View.Plan.Epoch
			}
			born, sure := b.log.View.Clock.Earliest(origin.Birth.Noted)
			if age := time.Duration(b.log.Time - born).Round(time.Millisecond); age != outages*off || !sure {
				t.Errorf("in %v, a value has aged by %v (sure: %v, copied: %v)", outages*off, age, sure, copied)
			}
		}
	}
}
