// Package kindtest runs a program's cases from a Go test, with component kinds of your own.
package kindtest

import (
	"testing"

	"github.com/hearthnet/bodyline/component"
	builtin "github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

// Run does what `bodyline test` does for the program at path, with a subtest for each case.
func Run(t *testing.T, path string, kinds ...component.Kind) {
	t.Helper()
	registry := builtin.Builtin()
	if err := registry.Add(kinds...); err != nil {
		t.Fatal(err)
	}
	results, err := trial.RunFile(path, registry)
	if err != nil {
		t.Fatal(err)
	}
	for _, result := range results {
		t.Run(result.Case, func(t *testing.T) {
			if !result.Passed {
				t.Error(result.Failure)
			}
		})
	}
}
