package sim

import (
	"testing"
	"time"
)

// The real transport keeps its session with whichever came first, and so does narrow-large-state. Here the two displace each
// other, and each turn begins a copy that fills the link. That may cost any time while it lasts, but nothing else.
func TestClonesThatTakeTurnsOnANarrowLinkHarmNothing(t *testing.T) {
	t.Parallel()
	narrow := func(w *world) {
		settings["narrow-large-state"](w)
		w.refusesClones = false
	}
	requireSeeds(t, 5, scripted(4, narrow, func(w *world) {
		w.excuse(narrowLinks)
		destroy := w.clone(w.leader(), copiedFiles)
		w.wait(20 * time.Second)
		destroy()
		w.settle()
		w.excuse(noExcuse)
	}))
}
