package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/commands"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

var binary string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "bodylab-test-")
	if err == nil {
		defer os.RemoveAll(dir)
		binary, err = hosts.Build(context.Background(), dir)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	m.Run()
}

type outcome struct {
	history.Summary
	Episodes []struct{}
	MQTT     int `json:"mqtt_acknowledged"`
	Commands commands.Tally
	Losses   []struct {
		Recovery struct {
			Worst float64 `json:"worst_ms"`
		}
	}
}

// bodylab runs a command that must pass, and returns its last line. A failed run leaves its logs.
func bodylab(t *testing.T, line string, more ...string) (result outcome) {
	t.Helper()
	var stdout bytes.Buffer
	status := run(t.Context(), append(strings.Fields(line), more...), &stdout, t.Output())
	lines := strings.Split(strings.TrimSpace(stdout.String()), "\n")
	if err := json.Unmarshal([]byte(lines[len(lines)-1]), &result); status != 0 || err != nil {
		t.Fatalf("exit status %d, with output:\n%s", status, &stdout)
	}
	if result.Saved == 0 || result.Delivered == 0 || result.Plans == 0 {
		t.Fatalf("too little was checked:\n%s", &stdout)
	}
	return result
}

func TestBench(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	plot := filepath.Join(t.TempDir(), "loss.svg")
	result := bodylab(t, "bench --json --seed 1 --rate 1000 --warmup 200ms --duration 1s --kinds kill --losses 2 --away 0 --rest 0",
		"--binary", binary, "--plot", plot)
	if len(result.Losses) != 1 || result.Losses[0].Recovery.Worst <= 0 {
		t.Errorf("no recovery was timed: %+v", result)
	}
	if _, err := os.Stat(plot); err != nil {
		t.Error(err)
	}
}

func TestChaos(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	result := bodylab(t, "chaos --seed 1 --hosts 4 --shape merges --size 20 --rate 500 --brief --episodes 3 --faults isolate,power-cut-all,empty-disk",
		"--binary", binary)
	if len(result.Episodes) != 3 || result.Tapped == 0 || result.Compared == 0 || result.Readings == 0 || result.Effects == 0 || result.Reads == 0 || result.Requests == 0 ||
		result.Queries == 0 || result.Traces == 0 || result.Restores == 0 {
		t.Errorf("too little was checked: %+v", result)
	}
}

func TestAttach(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	cluster := &hosts.Cluster{Binary: binary, Dir: t.TempDir()}
	defer cluster.Close()
	for _, offers := range hosts.Profiles(3) {
		if _, err := cluster.NewHost("", offers...); err != nil {
			t.Fatal(err)
		}
	}
	program, _ := workload.Generate(workload.Reference, 1, 0)
	body, err := cluster.Found(t.Context(), cluster.Hosts(), history.New(program))
	if err != nil {
		t.Fatal(err)
	}
	token, err := body.Client().IssueToken(t.Context(), "lab", bodyline.Owner)
	if err != nil {
		t.Fatal(err)
	}
	access := []string{"--token", token.Token, "--addr", cluster.Hosts()[1].Addr + "," + cluster.Hosts()[0].Addr}
	bodylab(t, "attach --seed 1 --rate 500 --duration 1s", access...)

	var stderr bytes.Buffer
	if run(t.Context(), append([]string{"attach"}, access...), t.Output(), &stderr) != 1 || !strings.Contains(stderr.String(), "already has a program") {
		t.Errorf("attaching to a Body in use: %s", &stderr)
	}
}

func TestWrongUsage(t *testing.T) {
	for line, want := range map[string]string{
		"bench --rate 0":                "--rate must be from 1",
		"bench --rate NaN":              "--rate cannot be NaN",
		"bench --duration -1s":          "--duration cannot be -1s",
		"bench --shape round":           "--shape must be one of",
		"bench --conditions space":      "use loopback, home, cards or bad-wifi",
		"bench --kinds kill,melt":       `not "melt"`,
		"bench --binary /no/such/file":  "--binary",
		"bench --losses 0 --plot p.svg": "needs --losses",
		"chaos --hosts 9":               "--hosts must be from 3 to 8",
		"chaos --faults flood":          `unknown fault "flood"`,
		"attach":                        "give --addr",
	} {
		var stderr bytes.Buffer
		if status := run(t.Context(), strings.Fields(line), t.Output(), &stderr); status != 2 || !strings.Contains(stderr.String(), want) {
			t.Errorf("%s: exit status %d, %q; want 2, %q", line, status, &stderr, want)
		}
	}
}
