package sim

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/holders-differ-unnoticed.md
func TestAThirdHolderThatIsFarBehindEndsADispute(t *testing.T) {
	const stands = "the Body stands still though all three holders are up"
	if t.Parallel(); known.Bug(t, stands) {
		return
	}
	requirePass(t, scripted(3, nil, func(w *world) {
		sound, wrong := w.leader(), w.follower()
		wake, replaced := w.kill(without(w.holders(), wrong, sound)[0]), w.addStrayKey(wrong)
		resume := w.awaitDispute(sound)
		wake()
		if w.wait(2 * timing.AuditInterval); !slices.ContainsFunc(filter(w.machines, (*machine).running), serves) {
			w.fail(stands)
		}
		w.await("the holder to be replaced", timing.AuditInterval, replaced)
		resume()
	})(1), 1)
}

// journal/bugs/stand-in-outvotes-sound-holders.md
func TestACopyFromBeforeVersion5IsNoWitness(t *testing.T) {
	const outvoted = "most holders have other contents" // which the simulator allows only of the holder that it has spoilt
	if t.Parallel(); known.Bug(t, outvoted) {
		return
	}
	requirePass(t, scripted(3, func(w *world) { w.foundedOld = true }, func(w *world) {
		wrong, refilled := w.leader(), w.follower()
		sound, on := without(w.holders(), wrong, refilled)[0], w.kill(refilled)
		refilled.drive.erase()
		refilled.condemn()
		w.addStrayKey(wrong)
		on()
		w.settle()
		w.roll(nextRelease, w.machines)
		w.awaitDispute(sound)
		w.outsidePromises = true
	})(1), 1)
}
