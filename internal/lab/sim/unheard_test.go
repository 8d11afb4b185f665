package sim

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/busy-leader-outwaits-silence.md
func TestALeaderThatHearsNobodyResignsThoughUnsavedWorkPilesUp(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for seed := range map[bool]uint64{true: 2, false: 12}[testkit.Short()] {
		if result := Run(Config{Seed: seed, MQTT: true, Story: "unheard-leader"}); result.Failure != "" {
			t.Errorf("seed %d: %s", seed, result.Failure)
		}
	}
}
