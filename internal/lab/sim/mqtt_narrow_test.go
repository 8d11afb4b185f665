package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// devicesOnLinksOf kills a leader whose links carry so many bytes a second. The devices would put about 35 kB a second in the log.
func devicesOnLinksOf(rate int) func(seed uint64) Result {
	play := func(w *world) {
		w.linkRate = rate
		widen := w.bring("narrow links", func() { w.linkRate = 0 })
		w.wait(20 * time.Second)
		w.outlast(all(w.kill(w.leader()), widen))
	}
	return func(seed uint64) Result {
		config := Config{Seed: seed, MQTT: true, adjust: func(w *world) { w.widenWindows(); w.withDevices, w.withoutRovers, w.pace = false, true, time.Second }}
		return runStory(config, func(*world) story { return story{"narrow-devices", 3, 3, play} })
	}
}

// journal/bugs/broker-fills-narrow-links.md
func TestBusyDevicesLeaveRoomForARecoveryOnNarrowLinks(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	sample := *mqttSeeds
	if testkit.Short() {
		sample = 1
	}
	// Links that are too slow for their load are a known miss, which about one seed in 200 has here.
	bound{worst: Miss{Late: 8 * time.Second}, late: 1 + int(sample/30)}.requireOf(t, devicesOnLinksOf(32<<10), sample)
}

func TestMissesOfTheBrokerStayBounded(t *testing.T) {
	testkit.Long(t)
	boundMisses(t, map[string]survey{
		"links that carry half the load": {devicesOnLinksOf(18 << 10), 12, bound{worst: Miss{Late: longestWay}, usual: 15 * time.Second, late: 9}},
	})
}

func TestKnownMissesOfTheBroker(t *testing.T) {
	testkit.Long(t)
	showMisses(t, map[string]trigger{"links that carry half the load": {devicesOnLinksOf(18 << 10), 200, Miss{Late: longestWay}}})
}
