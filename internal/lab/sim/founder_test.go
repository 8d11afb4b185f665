package sim

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// journal/bugs/early-image-stops-body.md
func TestAnEarlyImageOfARemovedFounderIsFoundOut(t *testing.T) {
	t.Parallel()
	removed := story{"early-image-of-removed", 1, 1, func(w *world) {
		founder := w.leader()
		w.takeBackups()
		for len(w.machines) < 3 {
			w.join([]string{view.Storage}, func() {})
		}
		w.await("three holders", settleLimit, func() bool { return w.settled() && len(w.newest.Holders.Voters) == 3 })
		on := w.blackOut(founder)
		w.replace(founder)
		w.await("the removal", 2*settleLimit, func() bool { return w.newest.MemberByKey(founder.key) == nil })
		w.outsidePromises, founder.gone = true, false
		founder.restore()
		on()
		if w.wait(2 * history.RecoveryLimit); founder.process.member.Status().Majority {
			w.fail("the image runs on as a second Body")
		}
	}}
	if result := runStory(Config{Seed: 1}, func(*world) story { return removed }); result.Failure != "" {
		t.Error(result.Failure)
	}
}
