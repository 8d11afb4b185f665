package host

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/lag"
)

func TestOnlyAHostThatIsHeldUpIsStarved(t *testing.T) {
	var h hunger
	var worked, cpu time.Duration
	for i, survey := range []struct {
		worked, cpu time.Duration // in milliseconds
		want        lag.Hunger
	}{
		{8000, 9000, lag.Fed}, {10, 1, lag.Fed}, {1000, 600, lag.HeldUp}, {1000, 1050, lag.HeldUp}, {1000, 1200, lag.Fed}, {1000, 1050, lag.Fed},
		{1000, 450, lag.Starving}, {1000, 550, lag.Starving}, {1000, 600, lag.HeldUp}, {1000, 550, lag.HeldUp},
		{1000, 200, lag.Starving + 1}, {1000, 0, lag.MostHunger},
	} {
		worked, cpu = worked+survey.worked*time.Millisecond, cpu+survey.cpu*time.Millisecond
		if got := h.review(worked, cpu); got != survey.want {
			t.Errorf("survey %d: its hunger is %d, not %d", i, got, survey.want)
		}
	}
}
