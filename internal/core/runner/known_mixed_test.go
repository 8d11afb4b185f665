package runner

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Both tests show journal/bugs/paths-that-meet-are-slow.md.

func TestPathsThatMeetAllocateNothingForAValue(t *testing.T) {
	if !known.Bug(t, "some components are in no chain") {
		requireChains(t, workload.Mixed)
	}
}

func TestPathsThatMeetAreSpreadOverCores(t *testing.T) {
	if !known.Bug(t, "rounds were spread") {
		requireSpreadRounds(t, workload.Mixed)
	}
}
