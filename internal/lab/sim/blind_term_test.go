package sim

import (
	"slices"
	"testing"
	"time"
)

// journal/bugs/blind-holder-outruns-the-term.md
func TestABlindHolderThatRebootsOutOfOneHoldersReachFollowsAgain(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 4, scripted(3, func(w *world) { w.light = true; w.expectRemote() }, func(w *world) {
		remote := w.joinRemote()
		w.settle()
		mend := remote.unreliable(w.cutLink(remote, without(w.holders(), w.leader())[0]))
		w.powerCut(remote)()
		w.wait(5 * time.Second)
		mend()
		w.await("the blind holder to follow", 8*time.Second, func() bool {
			status := remote.process.member.Status()
			return !status.Rebooted && !slices.Contains(w.leader().process.member.Status().Unfit, status.Self.Member)
		})
	}))
}
