package host

import (
	"testing"
	"time"
)

func TestOnlyAHostThatIsHeldUpIsStarved(t *testing.T) {
	var h hunger
	var worked, cpu time.Duration
	for i, survey := range []struct {
		worked, cpu time.Duration // in milliseconds
		starved     bool
	}{{8000, 9000, false}, {10, 1, false}, {1000, 600, true}, {1000, 1050, true}, {1000, 1200, false}, {1000, 1050, false}} {
		worked, cpu = worked+survey.worked*time.Millisecond, cpu+survey.cpu*time.Millisecond
		if h.review(worked, cpu) != survey.starved {
			t.Errorf("survey %d: starved should be %v", i, survey.starved)
		}
	}
}
