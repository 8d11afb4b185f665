package sim

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// In these seeds, few bytes reach the leader once it is slow. See journal/bugs/slow-leader-stays.md.
func TestASlowLeaderAlwaysGivesWay(t *testing.T) {
	testkit.Long(t)
	unlessShort(t)
	t.Parallel()
	for _, seed := range []uint64{28, 80, 93} {
		if result := Run(Config{Seed: seed, Story: "lead-leaves-slow-host"}); result.Failure != "" {
			t.Fatalf("seed %d: %s", seed, result.Failure)
		}
	}
}
