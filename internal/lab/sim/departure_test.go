package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAHostThatHasHandedOverGoesWithoutInterruptingItsHeirs(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	judged := 0
	play := scripted(5, (*world).widenWindows, func(w *world) {
		w.wait(3 * time.Second)
		works := func(m *machine) bool { return w.newest.Plan.Employs(m.process.member.Self()) }
		leaver := w.follower()
		if working := filter(without(w.holders(), w.leader()), works); len(working) > 0 {
			leaver = working[0]
		}
		self, epoch, worked := leaver.process.member.Self(), w.newest.Plan.Epoch, works(leaver)
		defer w.handOver(leaver)()
		for leaver.process != nil {
			w.wait(ms)
		}
		if w.wait(timing.LossGather / 2); w.newest.Plan.Employs(self) || len(w.newest.Plan.Refusals) > 0 {
			return
		}
		// A host without work may go before any plan. For one with work, the checks above show that there was one.
		if w.newest.Plan.Epoch > epoch+1 {
			w.fail("a second plan followed at once, because %s", w.newest.Plan.Cause)
		}
		if worked {
			judged++
		}
	})
	for seed := uint64(0); seed < 8 || judged < 3; seed++ {
		if result := play(seed); result.Failure != "" || seed > 100 {
			t.Fatalf("seed %d, after %d in which work moved: %s", seed, judged, result.Failure)
		}
	}
}
