package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

func TestAHostThatHasHandedOverGoesWithoutInterruptingItsHeirs(t *testing.T) {
	t.Parallel()
	judged := 0
	play := scripted(5, (*world).widenWindows, func(w *world) {
		w.wait(3 * time.Second)
		leaver := w.follower()
		self, epoch := leaver.process.member.Self(), w.newest.Plan.Epoch
		defer w.handOver(leaver)()
		for leaver.process != nil {
			w.wait(ms)
		}
		if w.wait(timing.LossGather / 2); !w.newest.Plan.Employs(self) && len(w.newest.Plan.Refusals) == 0 {
			if judged++; w.newest.Plan.Epoch != epoch+1 {
				w.fail("a second plan followed at once, because %s", w.newest.Plan.Cause)
			}
		}
	})
	for seed := range uint64(8) {
		if result := play(seed); result.Failure != "" {
			t.Errorf("seed %d: %s", seed, result.Failure)
		}
	}
	if judged == 0 {
		t.Error("in no seed could all the work move")
	}
}
