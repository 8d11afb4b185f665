package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/slow-uplink-stalls-home.md.
func TestARemoteHolderThatStaysBehindIsATrouble(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	requirePass(t, scripted(3, func(w *world) { w.lax, w.largeState = false, true; w.expectRemote() }, func(w *world) {
		remote, laptop := w.addRemote()
		defer w.powerCut(laptop)()
		troubled := func() bool {
			return slices.ContainsFunc(w.leader().process.member.Status().Troubles, func(t record.Trouble) bool {
				return t.Kind == record.Behind && strings.Contains(t.Cause, "remote holder")
			})
		}
		if w.wait(history.RecoveryLimit + timing.TroublePatience); troubled() {
			w.fail("a remote holder that keeps up is a trouble")
		}
		mend := all(w.surge(200), remote.unreliable(w.impairBothWays([]*machine{remote}, slices.Clone(w.machines), thinning)))
		w.review()
		w.await("a trouble", 2*timing.TroublePatience, troubled)
		mend()
		w.await("its end", settleLimit, func() bool { return !troubled() })
	})(1), 1)
}
