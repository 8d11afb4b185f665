package fleet

import (
	"testing"
	"time"
)

func TestSleepTakesTheOnlyDisplayOfTheMostBodies(t *testing.T) {
	l := newLayout(Config{Seed: 389948295, Scenarios: []Scenario{Sleep}, Bodies: 60, Full: 60, Processes: 7, Machines: 1, Calm: 5 * time.Second})
	harmed := map[harm]outage{}
	for _, s := range l.sites {
		for _, o := range s.outages {
			harmed[o.how] = o
		}
	}
	sleep, loss := harmed[paused], harmed[replaced]
	if len(harmed) != 2 || sleep.to-sleep.from != sleepTime || sleep.to-loss.from != lostBeforeWake || !loss.site.stores() {
		t.Fatalf("the faults are %+v", harmed)
	}
	if dark := count(sleep.site.homes, func(h *home) bool { return offering(h.members, "display") == 1 }); dark != 31 {
		t.Errorf("%d Bodies lose their only display, not 31", dark)
	}
}

func TestOnlyBodiesThatLackedNothingAreHealthy(t *testing.T) {
	l := newLayout(Config{Scenarios: []Scenario{Sleep}, Bodies: 1, Processes: 7, Machines: 1, Calm: time.Second})
	d, wake := newDigest(l, Machine{}), l.phases[calmPhase+2]
	for class, served := range map[string]int{undisturbed: 100, afterReturn: 90, afterDevice: 0, afterMajority: 0, noDevice: 0} {
		b := d.track(class).at(wake.from)
		b.Inputs.Add(100)
		b.Expected.Add(100)
		for range served {
			b.Latency.Add(1000)
		}
	}
	if got := d.describe(d.Phases[calmPhase+2]).Latency[healthy]; got.Inputs != 200 || got.Unserved != 5 {
		t.Errorf("healthy Bodies had %+v", got)
	}
}
