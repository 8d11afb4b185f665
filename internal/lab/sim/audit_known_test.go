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
		w.becomeWitnesses()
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
