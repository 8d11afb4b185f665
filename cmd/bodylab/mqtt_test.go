package main

import (
	"bytes"
	"flag"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/commands"
	"github.com/hearthnet/bodyline/internal/lab/mqttmodel"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var mutants = flag.Bool("mutants", false, "build each broken variant of the product, and require that chaos catches it")

const mqttChaos = "chaos --mqtt --seed 1 --hosts 3 --shape merges --size 5 --rate 100 --brief --alone --faults kill,pause,isolate,power-cut-all"

func TestChaosJudgesMQTTTraffic(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	if result := bodylab(t, mqttChaos, "--episodes", "4", "--binary", binary); result.MQTT == 0 {
		t.Errorf("no MQTT traffic was checked: %+v", result)
	}
}

func TestChaosJudgesTheExpiryOfCommands(t *testing.T) {
	testkit.Long(t)
	if err := commands.CheckSystem(); err != nil || testkit.Short() {
		t.Skip("it runs only in full: ", err)
	}
	t.Parallel()
	result := bodylab(t, "chaos --commands --seed 3 --hosts 3 --shape merges --size 5 --rate 50 --brief --duration 15s --faults kill,pause,kill-all", "--binary", binary)
	if result.Commands.Acted == 0 || result.Commands.Quoted == 0 {
		t.Errorf("too few commands were checked: %+v", result.Commands)
	}
}

func TestChaosCatchesTheBrokersMutants(t *testing.T) {
	if !*mutants {
		t.Skip("run it with -mutants")
	}
	planted, err := mqttmodel.Plant(t.TempDir(), "../..")
	if err != nil {
		t.Fatal(err)
	}
	programs, err := mqttmodel.Build(t.Context(), planted, "bodyline")
	if err != nil {
		t.Fatal(err)
	}
	for i, mutant := range mqttmodel.Mutants {
		t.Run(mutant.Name, func(t *testing.T) {
			t.Parallel()
			var output bytes.Buffer
			run(t.Context(), append(strings.Fields(mqttChaos), "--episodes", "24", "--binary", programs[i], "--dir", t.TempDir()), &output, t.Output())
			caught := mutant.CaughtIn(output.String())
			if caught == "" {
				t.Fatalf("not caught:\n%.3000s", &output)
			}
			t.Logf("caught as %.200s", caught)
		})
	}
}
