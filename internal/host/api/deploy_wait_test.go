package api

import (
	"context"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host/access"
)

func TestADeployIsTriedAgainUntilTheOldProgramHasFinished(t *testing.T) {
	for confirmed, want := range map[string]int{"other": 2, "gate": 1} {
		attempts := 0
		_, err := whenFinished(access.WithCaller(t.Context(), new(body.Caller)), []string{confirmed}, func(context.Context) (record.Result, error) {
			attempts++
			return record.Result{Changes: []record.Change{{Component: "gate", Unfinished: attempts == 1}}}, nil
		})
		if err != nil || attempts != want {
			t.Errorf("with %s confirmed it made %d attempts: %v", confirmed, attempts, err)
		}
	}
}
