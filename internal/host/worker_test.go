package host

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
)

func TestABodyThatHasHadMuchWaitsForOneThatHasHadLittle(t *testing.T) {
	t.Parallel()
	options := testOptions(t, "host1")
	options.Workers = 1
	hosts := []*Host{run(t, options)}
	hog, light := form(t, hosts)[0].Current(), form(t, hosts)[0].Current()
	turns := make(chan string, 2)
	hog.Do(func(*body.Member) {
		hog.worker.scheduler.Charge(&hog.task, 0, time.Hour)
		hog.Do(func(*body.Member) { turns <- "hog" })
		light.Do(func(*body.Member) { turns <- "light" })
	})
	if first := <-turns; first != "light" {
		t.Error("the hog went first")
	}
}

func TestAStarvedLoopIsGivenLongerThanAStuckOne(t *testing.T) {
	checksTaken := func(late ...time.Duration) (checks int) {
		var s sighting
		for late = append(late, make([]time.Duration, 20)...); !s.stuck(1, late[checks]); {
			checks++
		}
		if !s.stuck(1, time.Second) || s.stuck(3, 0) {
			t.Error("a loop is stuck until it moves, and no longer")
		}
		return checks
	}
	if calm, starved := checksTaken(), checksTaken(0, 0, 2*starvation); calm != 3 || starved != 8 {
		t.Errorf("it took %d checks, and %d when starved", calm, starved)
	}
}
