package main

import (
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lab/town"
)

func TestHomesOutliveTheirCoopAndThenTheirServers(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("it builds and runs other processes")
	}
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), buildSelf(t), append(strings.Fields("coop --favoured 3 --bystanders 1 --json --seed 1 --homes 4 --size 16 --out 0.25 --kinds kill --warmup 1s --duration 1s --away 1s --binary"), binary)...)
	cmd.Stderr = t.Output()
	output, err := cmd.Output()
	var report town.Report
	if err != nil || json.Unmarshal(output, &report) != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	for _, p := range report.Phases {
		if (p.Name == "kill" || p.Name == "without them") && (p.Favoured.Inputs == 0 || p.Favoured.Missing > 0) {
			t.Errorf("%+v", p)
		}
	}
}
