package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const staysBehind = "the holder stayed behind for as long as its link was full"

func returnOfAWorkingHolder(absence, limit time.Duration) func(uint64) Result {
	return scripted(3, settings["catch-up-under-load"], func(w *world) { w.returnToAFullLink(absence, limit, w.onlyHostOfANeed) })
}

// This holder must also run components. See journal/bugs/copy-never-finishes.md.
func TestAHolderCatchesUpOnALinkThatTheLoadKeepsFull(t *testing.T) {
	testkit.Long(t)
	unlessShort(t)
	t.Parallel()
	requireSeeds(t, 500, returnOfAWorkingHolder(5*time.Second, 2*settleLimit))
}

// It misses up to 3.8 MB, which is two minutes of its whole link. So it must gain at half of that speed.
func TestAHolderCatchesUpOnSuchALinkAfterALongerAbsence(t *testing.T) {
	testkit.Long(t)
	unlessShort(t)
	t.Parallel()
	requireSeeds(t, 500, returnOfAWorkingHolder(15*time.Second, 4*time.Minute))
}

// returnToAFullLink brings a holder back while values of 4 KiB are over six times what the links carry.
func (w *world) returnToAFullLink(absence, limit time.Duration, choose func() *machine) {
	holder := choose()
	if holder == nil {
		return
	}
	w.excuse(narrowLinks)
	on, end := w.kill(holder), w.surge(50)
	w.wait(absence)
	w.linkRate = mbit / 4
	on()
	w.wait(3 * time.Second)
	caughtUp := w.watchFor(limit, w.allAreFit)
	end()
	w.linkRate = 0
	if w.await("three fit holders", settleLimit, w.allAreFit); !caughtUp {
		w.fail(staysBehind)
	}
	w.unload()
}
