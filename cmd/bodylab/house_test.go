package main

import (
	"encoding/json"
	"log"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/house"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func runHouse(t *testing.T, flags string) (report house.Report) {
	t.Helper()
	var stdout strings.Builder
	status := run(t.Context(), append(strings.Fields("house --json --size 60 --rate 1000 --warmup 0 "+flags), "--binary", binary), &stdout, t.Output())
	if err := json.Unmarshal([]byte(stdout.String()), &report); status != 0 || err != nil || report.Checked == 0 {
		t.Fatalf("exit status %d (%v), with output:\n%s", status, err, &stdout)
	}
	return report
}

func TestAHouseOfEveryShapeGetsItsAnswers(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	report := runHouse(t, "--duration 1s --shapes "+strings.Join(house.Shapes(), ","))
	if s := report.Steady; s.Inputs == 0 || s.P99 == 0 || s.TimerP50 == 0 || report.Syncs == 0 {
		t.Errorf("a figure is missing: %+v, and %v syncs", s, report.Syncs)
	}
}

func TestAHouseGetsItsAnswersThroughStallsADeployAndARefill(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	report := runHouse(t, "--duration 0 --conditions cards --stall 300ms --deploys 1 --refill 2")
	if len(report.Stalls) != 3 || len(report.Deploys) != 1 || len(report.Refills) != 1 {
		t.Errorf("a part is missing:\n%v", &report)
	}
}

func TestAHouseCatchesAWrongAnswer(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	drawn, err := house.Draw(1, 20, []string{"energy"})
	if err != nil {
		t.Fatal(err)
	}
	drawn.Source = strings.Replace(drawn.Source, "state.x + value.x", "state.x + value.x + 1", 1)
	cluster := &hosts.Cluster{Binary: binary, Dir: t.TempDir()}
	defer cluster.Close()
	report, err := house.Bench{Rate: 1000, Duration: 300 * time.Millisecond, Log: log.New(t.Output(), "", 0)}.Run(t.Context(), drawn, cluster)
	if err == nil || len(report.Wrong) == 0 || !strings.HasPrefix(report.Wrong[0], "home/used/") {
		t.Errorf("the run ended with %v:\n%v", err, report)
	}
}
