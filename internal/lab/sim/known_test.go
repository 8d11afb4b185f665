package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

func TestAnImageFromWhenTheBodyHadOneHolderForksNothing(t *testing.T) {
	if t.Parallel(); known.Bug(t, "fork:") {
		return
	}
	early := story{"early-image", 2, 2, func(w *world) {
		founder := w.leader()
		w.takeBackups()
		w.join([]string{ledger.Storage}, func() {})
		w.await("three holders", settleLimit, func() bool { return w.settled() && len(w.newest.Holders.Voters) == 3 })
		mend := w.split(founder)
		w.reimage(founder)()
		w.endure(3*time.Second, mend)
	}}
	if result := runStory(Config{Seed: 2}, func(*world) story { return early }); result.Failure != "" {
		t.Error(result.Failure)
	}
}
