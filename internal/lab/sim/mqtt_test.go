package sim

import (
	"flag"
	"testing"
)

var mqttSeeds = flag.Uint64("mqtt-seeds", 6, "how many seeds of each story to play with MQTT traffic")

func TestMQTTTrafficKeepsItsPromises(t *testing.T) {
	for _, name := range []string{"chaos", "churn", "power-cuts", "long-pause", "failed-reads"} {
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
