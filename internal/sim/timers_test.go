package sim

import "testing"

func TestTheTimeIsGuessedOnlyWhenNobodyHasKeptIt(t *testing.T) {
	for story, guesses := range map[string]bool{"churn": false, "time-is-kept": false, "wrong-guess": true} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(10) {
				if result := play(t, story, seed); (result.Guesses > 0) != guesses {
					t.Errorf("seed %d made %d guesses", seed, result.Guesses)
				}
			}
		})
	}
}
