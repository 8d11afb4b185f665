package sim

import (
	"bufio"
	"flag"
	"fmt"
	"os/exec"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/mqttmodel"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var mqttSeeds = flag.Uint64("mqtt-seeds", 6, "how many seeds of each story to play with MQTT traffic")

func TestMQTTTrafficKeepsItsPromises(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"chaos", "churn", "power-cuts", "long-pause", "failed-reads", "live-edits", "saved-then-dark", "full-body"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *mqttSeeds {
				if result := Run(Config{Seed: seed, Story: name, MQTT: true}); result.Failure != "" {
					t.Errorf("seed %d: %s", seed, result.Failure)
				}
				if testing.Short() {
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
			cmd := exec.CommandContext(t.Context(), programs[i], "sim", "--mqtt", "--story", mutant.Story, "--seeds", fmt.Sprint("1-", *mutantSeeds), "--max-failures", "6")
			cmd.Env = append(cmd.Environ(), "GOMAXPROCS=1") // The seeds then run in order.
			failures, err := cmd.StderrPipe()
			testkit.Must(t, err)
			testkit.Must(t, cmd.Start())
			defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }() // A later seed can make a mutant spin for minutes.
			var others []string
			for lines := bufio.NewScanner(failures); lines.Scan(); others = append(others, lines.Text()) {
				if caught := mutant.CaughtIn(lines.Text()); caught != "" {
					t.Logf("caught as %.200s", caught)
					return
				}
			}
			t.Fatalf("not caught; its other failures are %.300q", others)
		})
	}
}
