package sim

import "testing"

func TestTheTimeIsGuessedOnlyWhenNobodyHasKeptIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		if guesses := play(t, "time-is-kept", seed).Guesses; guesses > 0 {
			t.Errorf("seed %d: %d guesses, though one member always stayed up", seed, guesses)
		}
		if play(t, "wrong-guess", seed).Guesses == 0 {
			t.Errorf("seed %d: no guess, though every host restarted", seed)
		}
		// Churn cuts the power of all hosts at times, and then must guess.
		if guesses := play(t, "churn", seed).GuessesDespiteKeeper; guesses > 0 {
			t.Errorf("seed %d: %d guesses in churn, though a member had kept the time", seed, guesses)
		}
	}
}
