package api

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
)

func TestADeployIsTriedAgainUntilTheOldProgramHasFinished(t *testing.T) {
	for confirmed, want := range map[string]int{"other": 2, "gate": 1} {
		attempts := 0
		_, err := whenFinished(t.Context(), []string{confirmed}, func() ([]record.Change, error) {
			attempts++
			return []record.Change{{Component: "gate", Unfinished: attempts == 1}}, nil
		})
		if err != nil || attempts != want {
			t.Errorf("with %s confirmed it made %d attempts: %v", confirmed, attempts, err)
		}
	}
}
