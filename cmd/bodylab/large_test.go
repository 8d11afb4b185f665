package main

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// Hosts are killed and paused among streams of values of 2 MiB. All arrive, and small values keep moving.
func TestLossesAmongLargeValues(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	var stdout strings.Builder
	args := []string{"scale", "--scenario", "bulk-losses", "--factor", "0.125", "--binary", binary}
	if status := run(t.Context(), args, &stdout, t.Output()); status != 0 || !strings.Contains(stdout.String(), "all arrive") {
		t.Fatalf("exit status %d, with output:\n%s", status, &stdout)
	}
}
