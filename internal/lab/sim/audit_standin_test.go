package sim

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/stand-in-outvotes-sound-holders.md
func TestAStandInDoesNotDecideADisputeForTheLeaderThatFilledIt(t *testing.T) {
	const outvoted = "most holders have other contents" // which the simulator allows only of the holder that it has spoilt
	if t.Parallel(); known.Bug(t, outvoted) {
		return
	}
	play := story{"stand-in-amid-dispute", 4, 3, func(w *world) {
		w.settle()
		wake, replaced := w.kill(w.follower()), w.addStrayKey(w.leader())
		w.wait(timing.AuditInterval)
		w.rest(timing.ShrinkAfter + timing.AuditInterval)
		wake()
		w.await("the leader to be replaced", 2*timing.AuditInterval, replaced)
	}}
	requirePass(t, runStory(Config{Seed: 1}, func(*world) story { return play }), 1)
}
