package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/slow-uplink-stalls-home.md.
func TestAHomeSavesAsFastWithASlowUplinkAsWithNone(t *testing.T) {
	testkit.Long(t)
	unlessShort(t)
	t.Parallel()
	for seed := range uint64(10) {
		longestWith := func(fault func(*link) *int) (longest time.Duration) {
			result := scripted(3, func(w *world) { w.lax, w.largeState = false, true; w.expectRemote() }, func(w *world) {
				remote, laptop := w.addRemote()
				defer w.powerCut(laptop)()
				w.wait(history.RecoveryLimit)
				defer w.surge(200)()
				w.wait(2 * time.Second)
				defer remote.unreliable(w.impairBothWays([]*machine{remote}, slices.Clone(w.machines), fault))()
				w.review()
				longest = w.longestSave(10 * time.Second)
			})(seed)
			if result.Failure != "" {
				t.Errorf("seed %d: %s", seed, result.Failure)
			}
			return longest
		}
		if slow, cut := longestWith(thinning), longestWith(cutting); slow > cut+time.Second {
			t.Fatalf("seed %d: with the uplink slow a save took %v, and with it cut %v", seed, slow, cut)
		}
	}
}

// longestSave times one value of each sender after another, until it has an outcome.
func (w *world) longestSave(span time.Duration) (longest time.Duration) {
	awaited, since := map[*sender]int64{}, map[*sender]time.Duration{}
	w.watchFor(span, func() bool {
		for _, s := range w.senders {
			if s.told >= awaited[s] {
				awaited[s], since[s] = s.last, w.now
			}
			longest = max(longest, w.now-since[s])
		}
		return false
	})
	return longest
}
