package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// It can miss 4 MB, which takes over a minute beside half of the load. See journal/bugs/copy-never-finishes.md.
func TestAStandbyCatchesUpOnLinksThatTheLoadKeepsFull(t *testing.T) {
	testkit.Long(t)
	unlessShort(t)
	t.Parallel()
	requireSeeds(t, 12, scripted(4, settings["catch-up-under-load"], func(w *world) {
		w.excuse(narrowLinks)
		w.returnUnderLoad(func() *machine { return without(w.members(), w.holders()...)[0] }, 30*time.Second, 2*settleLimit)
	}))
}

func TestAnIdleHolderCatchesUpOnALinkThatTheLoadKeepsFull(t *testing.T) {
	testkit.Long(t)
	unlessShort(t)
	t.Parallel()
	requireSeeds(t, 5, scripted(3, settings["catch-up-under-load"], func(w *world) {
		w.returnToAFullLink(5*time.Second, 2*settleLimit, func() *machine {
			for _, m := range without(w.holders(), w.leader()) {
				if !w.newest.Plan.Employs(m.process.member.Status().Self) {
					return m
				}
			}
			return nil
		})
	}))
}
