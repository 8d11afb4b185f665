package fleet

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func fullSize(scenario Scenario) *layout {
	return newLayout(Config{
		Seed: 7, Scenarios: []Scenario{scenario}, Bodies: 12_000, Processes: 1000, Machines: 40, Full: 20, Rate: 5000, Least: 1,
		Hit: 2000, Calm: 10 * time.Second,
	})
}

func describe(l *layout) (lines []string) {
	for _, h := range l.homes {
		line := fmt.Sprint(h.rate, h.shape)
		for _, s := range h.members {
			line += fmt.Sprint(" ", s.number, s.offers)
		}
		for _, o := range h.outages {
			line += fmt.Sprint(" ", o.site.number, o.how, o.from, o.to)
		}
		lines = append(lines, line)
	}
	return lines
}

func TestMachinesAgree(t *testing.T) {
	testkit.Long(t)
	for _, scenario := range []Scenario{Split, Churn} {
		if !slices.Equal(describe(fullSize(scenario)), describe(fullSize(scenario))) {
			t.Errorf("two layouts of one %s differ", scenario)
		}
	}
}

func TestStormIsAsStated(t *testing.T) {
	l := fullSize(Storm)
	f := newDigest(l, Machine{}).Fleet
	if f.Members < 58_000 || f.Members > 63_000 {
		t.Errorf("%d members, not about 60,000", f.Members)
	}
	if share := float64(f.Losses) / (float64(f.Members) * 2000 / 12_000); share < 0.3 || share > 0.36 || f.Hit > 2000 {
		t.Errorf("the storm takes %.2f of the members in its path, from %d Bodies", share, f.Hit)
	}
	if f.ProcessLosses < 3 || f.DisksLost == 0 {
		t.Errorf("the storm takes %d processes and %d disks", f.ProcessLosses, f.DisksLost)
	}
	for _, h := range l.homes {
		apart := slices.ContainsFunc(h.members, func(s *site) bool { return s.machine != h.members[0].machine })
		if len(h.members) < 3 || len(h.members) > 8 || !h.members[0].stores() || !apart {
			t.Fatalf("Body %d has the wrong members", h.number)
		}
		if count(h.outages, func(o outage) bool { return o.how == wiped }) > 1 {
			t.Fatalf("Body %d loses two disks at once", h.number)
		}
	}
}

func TestMachinesAreEquallyBusy(t *testing.T) {
	l := newLayout(Config{Seed: 1, Scenarios: []Scenario{Calm}, Bodies: 12_000, Processes: 1000, Machines: 250, Full: 12_000, Rate: 5000})
	busy, places := make([]float64, l.Machines), map[[2]int]bool{}
	for _, s := range l.sites {
		busy[s.machine] += s.cost()
		places[[2]int{s.machine, s.slot}] = true
	}
	for _, h := range l.homes {
		busy[h.members[0].machine] += clientCost * h.size()
	}
	if most, least := slices.Max(busy), slices.Min(busy); most > 1.02*least || len(places) != l.Processes {
		t.Errorf("the busiest machine has %.2f times the work of the idlest, and %d processes have a port", most/least, len(places))
	}
}

func TestEveryProcessRestartsOnce(t *testing.T) {
	if n := count(fullSize(Restart).sites, func(s *site) bool { return len(s.outages) == 1 }); n != 1000 {
		t.Errorf("only %d processes restart once", n)
	}
}

func TestChurnIsAsStated(t *testing.T) {
	l, harms := fullSize(Churn), map[harm]int{}
	for _, s := range l.sites {
		taken := 0
		for _, o := range s.outages {
			harms[o.how]++
			if o.how != severed && o.from < l.acts[0].from+churnPeriod {
				taken++
			}
			if o.how == paused && o.to-o.from != sleepTime && o.to != l.phases[calmPhase+1].to {
				t.Fatalf("process %d sleeps for %v", s.number, o.to-o.from)
			}
		}
		if taken != 1 {
			t.Fatalf("process %d is taken %d times in the first period", s.number, taken)
		}
	}
	t.Log(harms)
	for _, how := range []harm{paused, killed, rebooted, replaced, severed} {
		if harms[how] < 100 {
			t.Errorf("harm %d comes only %d times", how, harms[how])
		}
	}
	if n := count(l.homes, func(h *home) bool { return offering(h.members, "storage") < 3 }); n < 1000 || n > 1400 {
		t.Errorf("%d Bodies have only one or two members with storage", n)
	}
}

func TestSmallNeighbourhoodsStillMakeBodies(t *testing.T) {
	for seed := range uint64(30) {
		l := newLayout(Config{Seed: seed, Scenarios: []Scenario{Storm}, Bodies: 3, Processes: 5 + int(seed%5), Machines: 1 + int(seed%4), Hit: 1})
		for _, h := range l.homes {
			if count(h.members, h.mayHold) < 3 || !h.members[0].stores() {
				t.Fatalf("seed %d gives a Body that survives no loss", seed)
			}
		}
	}
}

func TestSpread(t *testing.T) {
	var odd, even lab.Histogram
	for n := range int64(100_000) {
		[]*lab.Histogram{&even, &odd}[n%2].Add(n + 1)
	}
	text, err := odd.MarshalJSON()
	read := new(lab.Histogram)
	if err != nil || read.UnmarshalJSON(text) != nil {
		t.Fatal("a spread does not survive JSON")
	}
	read.Merge(&even)
	if p99 := read.Quantile(0.99, 100_000); p99 < 99_000 || p99 > 100_000 {
		t.Errorf("p99 is %v", p99)
	}
	if small := read.Quantile(0.0002, 100_000); small != 20 {
		t.Errorf("the 20th is %v", small)
	}
	if p99 := read.Quantile(0.99, 102_000); !math.IsInf(p99, 1) {
		t.Errorf("p99 is %v with 2%% missing", p99)
	}
}
