package main

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// A full Body refuses only the input that feeds its backlog, and delivers all that it took.
func TestScaleToTheBacklogLimit(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	var stdout strings.Builder
	args := []string{"scale", "--scenario", "limit", "--factor", "0.05", "--binary", binary}
	if status := run(t.Context(), args, &stdout, t.Output()); status != 0 || !strings.Contains(stdout.String(), "takes values again") {
		t.Fatalf("exit status %d, with output:\n%s", status, &stdout)
	}
}
