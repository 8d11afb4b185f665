package main

import (
	"encoding/json"
	"flag"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lab/town"
)

var coopCore = flag.String("coop-core", "", "keep 750 homes on this core, which the test itself must be kept off; the homes need about 30 others")

// runCoop fails the test if a promise is broken.
func runCoop(t *testing.T, flags string) (report town.Report) {
	cmd := exec.CommandContext(t.Context(), buildSelf(t), append(strings.Fields("coop --json "+flags), "--binary", binary)...)
	cmd.Stderr = t.Output()
	output, err := cmd.Output()
	if err != nil || json.Unmarshal(output, &report) != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	return report
}

func TestHomesOutliveTheirCoopAndThenTheirServers(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("it builds and runs other processes")
	}
	t.Parallel()
	for _, p := range runCoop(t, "--favoured 3 --bystanders 1 --seed 1 --homes 4 --street 125 --size 16 --out 0.25 --kinds kill --warmup 1s --duration 1s --away 1s").Phases {
		if (p.Name == "kill" || p.Name == "without them") && (p.Favoured.Inputs == 0 || p.Favoured.Missing > 0) {
			t.Errorf("%+v", p)
		}
	}
}

func TestOneCoreKeeps750HomesInAMiBEachAndItsLossPausesNone(t *testing.T) {
	if *coopCore == "" {
		t.Skip("it needs -coop-core, and a large machine that runs nothing else")
	}
	report := runCoop(t, "--homes 750 --size 200 --homes-dir /dev/shm --warmup 5s --duration 10s --away 10s --coop-cores "+*coopCore)
	t.Log("seed", report.Seed)
	for _, p := range report.Phases {
		kib := (p.RelayMiB + p.HolderMiB) * 1024 / float64(report.Homes)
		t.Logf("%s, %.0f s: %.2f cores, %.0f KiB; homes %.1f cores, %d plans, %d missing; slowest %v, %v, %v", p.Name, p.Seconds,
			p.RelayCores+p.HolderCores, kib, p.OtherCores, p.Plans, p.Favoured.Missing+p.Crowd.Missing, p.Favoured.Max, p.Crowd.Max, p.Bystanders.Max)
		if kib > 1024 {
			t.Errorf("%s: a home has cost over 1 MiB", p.Name)
		}
		suffers := func(l lab.Latency) bool { return l.Inputs == 0 || l.Missing > 0 || l.Max >= 500 }
		twoAwake := p.Name != "servers die" && p.Name != "without them"
		if twoAwake && slices.ContainsFunc([]lab.Latency{p.Favoured, p.Crowd}, suffers) {
			t.Errorf("%s: a home was paused", p.Name)
		}
	}
}
