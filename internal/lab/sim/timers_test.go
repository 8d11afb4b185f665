package sim

import (
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestTheTimeIsGuessedOnlyWhenNobodyHasKeptIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if guesses := play(t, "time-is-kept", seed).Guesses; guesses > 0 {
				t.Errorf("%d guesses, though one member always stayed up", guesses)
			}
			if play(t, "wrong-guess", seed).Guesses == 0 {
				t.Errorf("no guess, though every host restarted")
			}
			// Churn cuts the power of all hosts at times, and then must guess.
			if guesses := play(t, "churn", seed).GuessesDespiteKeeper; guesses > 0 {
				t.Errorf("%d guesses in churn, though a member had kept the time", guesses)
			}
		})
	}
}
