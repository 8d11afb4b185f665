package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// These tests show what is left of journal/bugs/crowded-hosts.md. Each fills its cores for minutes.

const crowdedMiss = "crowded hosts are late: "

// crowd reports whether this process is to run the test, and then pins it.
func crowd(t *testing.T, cores int) bool {
	t.Helper()
	if os.Getenv("BODYLINE_CROWDED") == "" {
		t.Skip("it would starve other tests; set BODYLINE_CROWDED=1")
	}
	if known.Rare(t, crowdedMiss) {
		return false
	}
	if err := lab.Pin(cores); err != nil {
		t.Skip(err)
	}
	return true
}

// requireTimely tells lateness from any other violation, which it must not hide.
func requireTimely(t *testing.T, summary history.Summary) {
	t.Helper()
	if slices.ContainsFunc(summary.First, func(v history.Violation) bool {
		return v.Rule != history.SlowRecovery && !strings.Contains(v.Detail, "had no outcome for")
	}) {
		t.Fatal(summary.First)
	} else if summary.Violations > 0 {
		t.Fatal(crowdedMiss, summary.First)
	}
}

// hasty loses two of three holders in turn, each without waiting for the other to catch up.
type hasty struct {
	*hosts.System
	away int
}

func (h *hasty) Choose(context.Context, bool) (string, error) { return h.Hosts()[h.away].Name, nil }

func (h *hasty) Restore(ctx context.Context, _ ...string) error {
	back := h.Hosts()[h.away]
	h.away = 1 - h.away
	return back.Revive(ctx)
}

func TestCrowdedHostsRecoverFromALossJustAfterAReturn(t *testing.T) {
	if !crowd(t, 6) {
		return
	}
	cluster := &hosts.Cluster{Binary: binary, Dir: t.TempDir()}
	defer cluster.Close()
	system, err := hosts.NewSystem(cluster, 5, workload.Reference, "", 1)
	if err != nil {
		t.Fatal(err)
	}
	bench := lab.Bench{
		Seed: 1, Shape: workload.Reference, Bodies: 90, Rate: 5000, Tick: 100 * time.Millisecond, Warmup: 10 * time.Second,
		Losses: 4, Kinds: []lab.Loss{lab.Kill}, Away: 10 * time.Second, Log: log.New(t.Output(), "", log.Ltime),
	}
	report, err := bench.Run(t.Context(), &hasty{System: system})
	if err != nil {
		t.Fatal(err)
	}
	requireTimely(t, report.Summary)
}

func TestCrowdedFleets(t *testing.T) {
	for name, run := range map[string]struct {
		cores int
		flags string
		// stall is how long a value of an untouched Body may take, if that is judged.
		stall time.Duration
	}{
		"overload":    {6, "--bodies 40 --full 40 --hit 20 --rate 120000 --processes 7 --tick 100ms --threads 2 --duration 8s", 0},
		"two-cores":   {2, "--bodies 300 --processes 50", 0},
		"mass-return": {6, "--bodies 84 --full 84 --hit 66 --processes 7 --tick 100ms --threads 4", time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			if !crowd(t, run.cores) {
				return
			}
			fleet := exec.CommandContext(t.Context(), buildSelf(t), append(strings.Fields("fleet --json --seed 1 "+run.flags), "--dir", t.TempDir())...)
			fleet.Stderr = t.Output()
			out, failure := fleet.Output()
			var report struct {
				history.Summary
				Figures map[string]struct{ Max float64 }
			}
			if err := json.Unmarshal(out, &report); err != nil || report.Saved == 0 || failure != nil && report.Violations == 0 {
				t.Fatalf("%v, %v: %s", failure, err, out)
			}
			requireTimely(t, report.Summary)
			if slowest := report.Figures["untouched_slowest_s"].Max; run.stall > 0 && slowest > run.stall.Seconds() {
				t.Errorf("%sa value of an untouched Body took %.1f s", crowdedMiss, slowest)
			}
		})
	}
}
