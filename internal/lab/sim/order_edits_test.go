package sim

import (
	"testing"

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
