package sim

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/edits-under-test.md.
func TestEditsWhileValuesWait(t *testing.T) {
	tally := playOrder(t, EditStory)
	for _, needed := range []string{"deploys that asked", "while values waited: rename", "while values waited: rollback", "effects that a deploy set off", "values compared in order", "full Body"} {
		if tally[needed] == 0 && !testkit.Short() && *orderSeeds == "" {
			t.Errorf("the seeds had no %s", needed)
		}
	}
}

// See journal/bugs/edits-change-a-waiting-result.md.
func TestEditsInQuickSuccessionLeaveWaitingResultsAlone(t *testing.T) {
	if known.Bug(t, "where no value waits") {
		return
	}
	for _, seed := range []uint64{508342, 508492} {
		if result := Run(Config{Seed: seed, Story: EditStory}); result.Failure != "" {
			t.Errorf("seed %d: %s", seed, result.Failure)
		}
	}
}
