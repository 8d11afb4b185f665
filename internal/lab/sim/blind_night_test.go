package sim

import "testing"

// Such a state grows as fast as the log, so the blind holder gets a base only for a new reader.
func TestALoneServerWhoseStateKeepsGrowingDiesAtNight(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		requirePass(t, named(loneServerStory, func(w *world) { w.largeState = true })(seed), seed)
	}
}
