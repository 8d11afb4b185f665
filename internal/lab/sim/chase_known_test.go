package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

const staysBehind = "the holder stayed behind for as long as its link was full"

// This holder must also run components. About one seed in 70 shows it. See journal/bugs/copy-never-finishes.md.
func TestAHolderCatchesUpOnALinkThatTheLoadKeepsFull(t *testing.T) {
	unlessShort(t)
	if t.Parallel(); known.Bug(t, staysBehind) {
		return
	}
	for seed := range uint64(500) {
		if result := scripted(3, settings["catch-up-under-load"], func(w *world) { w.returnToAFullLink(w.onlyHostOfANeed) })(seed); result.Failure != "" {
			t.Fatalf("seed %d: %s", seed, result.Failure)
		}
	}
}

// returnToAFullLink brings a holder back while values of 4 KiB are over six times what the links carry.
func (w *world) returnToAFullLink(choose func() *machine) {
	holder := choose()
	if holder == nil {
		return
	}
	w.excused = true
	w.review()
	on, end := w.kill(holder), w.surge(50)
	w.wait(5 * time.Second) // What it misses takes up to a minute of the link.
	w.linkRate = mbit / 4
	on()
	w.wait(3 * time.Second)
	caughtUp := w.watchFor(2*settleLimit, w.allAreFit)
	end()
	w.linkRate = 0
	if w.await("three fit holders", settleLimit, w.allAreFit); !caughtUp {
		w.fail(staysBehind)
	}
	w.unload()
}
