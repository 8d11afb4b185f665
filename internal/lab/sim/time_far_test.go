package sim

import (
	"testing"
	"time"
)

// See journal/bugs/far-keeper-is-not-awaited.md.
func TestHostsThatRestartWaitForADistantMemberThatHasKeptTheTime(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 10, scripted(4, (*world).widenWindows, func(w *world) {
		w.spreadOut(longestRoundTrip)
		holders := w.holders()
		for _, m := range holders {
			m.distance = 0
		}
		without(w.members(), holders...)[0].distance = longestRoundTrip / 2
		w.wait(3 * time.Second)
		w.endure(0, w.powerCut(holders...))
		if w.settle(); w.result.GuessesDespiteKeeper > 0 {
			w.fail("the time was guessed, though a member had kept it")
		}
	}))
}
