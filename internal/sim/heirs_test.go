package sim

import "testing"

// Only some seeds give the heir a copy that is still on its way at the right moment.
func TestABodyDoesNotWaitForAnHeirLongerThanItMust(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{193, 194, 199, 200} {
		play(t, "copy-outlasts-loss", seed)
		play(t, "retire-beside-heirs", seed)
	}
}
