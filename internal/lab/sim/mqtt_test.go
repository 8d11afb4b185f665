package sim

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/mqttmodel"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var mqttSeeds = flag.Uint64("mqtt-seeds", 6, "how many seeds of each story to play with MQTT traffic")

func TestMQTTTrafficKeepsItsPromises(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, name := range []string{"chaos", "churn", "power-cuts", "long-pause", "failed-reads", "live-edits", "saved-then-dark", aheadStory, "full-body", "split-2-2", "flapping-leader"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *mqttSeeds {
				if result := Run(Config{Seed: seed, Story: name, MQTT: true}); result.Failure != "" {
					t.Errorf("seed %d: %s", seed, result.Failure)
				}
				if testkit.Short() {
					return
				}
			}
		})
	}
}

func TestMutantsOfTheBroker(t *testing.T) {
	t.Parallel()
	planted, err := mqttmodel.Plant(t.TempDir(), "../../..")
	if err != nil {
		t.Fatal(err)
	}
	if *mutantSeeds == 0 {
		t.Skip("their edits still apply; build and run them with -mutants 400")
	}
	programs, err := mqttmodel.Build(t.Context(), planted, "bodylab")
	if err != nil {
		t.Fatal(err)
	}
	for i, mutant := range mqttmodel.Mutants {
		t.Run(mutant.Name, func(t *testing.T) {
			t.Parallel()
			const mostOthers = 6
			var others []string
			for seed := 1; seed <= *mutantSeeds && len(others) < mostOthers; seed++ {
				failure := playMutant(t.Context(), programs[i], mutant.Story, seed)
				if caught := mutant.CaughtIn(failure); caught != "" {
					t.Logf("caught as %.200s", caught)
					return
				} else if failure != "" {
					others = append(others, failure)
				}
			}
			t.Fatalf("not caught; its other failures are %.300q", others)
		})
	}
}

// playMutant returns how one seed failed, if it did. A seed can make a mutant spin and fill the memory, which does not count as catching it.
func playMutant(ctx context.Context, program, story string, seed int) (failure string) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	printed, err := exec.CommandContext(ctx, program, "sim", "--mqtt", "--story", story, "--seeds", fmt.Sprint(seed, "-", seed)).CombinedOutput()
	if err == nil {
		return ""
	}
	return fmt.Sprintf("%s(seed %d: %v)", printed, seed, err)
}
