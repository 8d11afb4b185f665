package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
)

// The story thin-uplink times saves at the leader, and so would pass if the senders were slowed. This counts their values.
func TestAHomeKeepsItsSendersPaceWithoutItsUplink(t *testing.T) {
	unlessShort(t)
	t.Parallel()
	for name, fault := range map[string]func(*link) *int{"cut": cutting, "small packets only": narrowing, "choked": choking} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// In about one seed of ten, the inputs need the laptop, which is off. Such a home has no steady load to compare.
			loaded := 0
			play := steadyLoadThrough(fault, func() { loaded++ })
			for seed := uint64(0); loaded < 3; seed++ {
				if seed == 10 {
					t.Fatalf("only %d of %d homes saved half their load with their uplink", loaded, seed)
				}
				if result := play(seed); result.Failure != "" {
					t.Errorf("seed %d: %s", seed, result.Failure)
				}
			}
		})
	}
}

// steadyLoadThrough compares what a home saves before and after a fault of its uplink, which may cost it one recovery.
func steadyLoadThrough(fault func(*link) *int, loaded func()) func(seed uint64) Result {
	// Inputs that wait for a holder still pass 320 values a second, so the load must be well above that.
	const perSecond, span = 1000, 4 * history.RecoveryLimit
	return scripted(3, func(w *world) { w.widenWindows(); w.expectRemote() }, func(w *world) {
		remote, laptop := w.addRemote()
		wake := w.powerCut(laptop)
		end := w.surge(perSecond)
		w.wait(2 * history.RecoveryLimit)
		saved := func() int64 {
			before := w.checker.Summary().Saved
			w.wait(span)
			return w.checker.Summary().Saved - before
		}
		usual := saved()
		steady := usual >= int64(perSecond*span/time.Second)/2
		if steady {
			loaded()
		}
		mend := remote.unreliable(w.impairBothWays([]*machine{remote}, slices.Clone(w.machines), fault))
		w.review()
		if now := saved(); steady && now < usual*int64(span-history.RecoveryLimit)/int64(span) {
			w.fail("the home saved %d values without its uplink, and %d with it", now, usual)
		}
		end()
		mend()
		wake()
	})
}
