package main

import (
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// buildSelf is for fleets, whose hosts are processes of bodylab itself.
func buildSelf(t *testing.T) string {
	self := filepath.Join(t.TempDir(), "bodylab")
	if out, err := exec.Command("go", "build", "-o", self, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return self
}

// TestFleetOnTwoMachines runs each share as a process of its own, so that they share nothing.
func TestFleetOnTwoMachines(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("it builds and runs other processes, for half a minute")
	}
	t.Parallel()
	dir := t.TempDir()
	self := buildSelf(t)
	first := reservePorts(t, 12)
	line := fmt.Sprintf("fleet --seed 1 --bodies 4 --hit 4 --processes 10 --calm 2s --duration 4s --closing 8s --dir %s --start %d --machines %v,%v",
		dir, time.Now().Unix()+12, first, netip.AddrPortFrom(first.Addr(), first.Port()+6))
	digests := []string{filepath.Join(dir, "0.json"), filepath.Join(dir, "1.json")}
	var machines sync.WaitGroup
	for position, digest := range digests {
		machines.Go(func() {
			args := append(strings.Fields(line), "--position", fmt.Sprint(position), "--digest", digest)
			if out, err := exec.CommandContext(t.Context(), self, args...).CombinedOutput(); err != nil {
				t.Errorf("machine %d: %v\n%s", position, err, out)
			}
		})
	}
	machines.Wait()
	plot := filepath.Join(dir, "plot.svg")
	bodylab(t, "fleet merge --plot "+plot, digests...)
	if svg, _ := os.ReadFile(plot); !strings.Contains(string(svg), ">hit<") {
		t.Errorf("the plot has no line for the Bodies that were hit:\n%s", svg)
	}
	for _, wrong := range [][]string{digests[:1], {digests[0], digests[0]}, {digests[0], plot}} {
		if status := run(t.Context(), append([]string{"fleet", "merge"}, wrong...), io.Discard, io.Discard); status != 2 {
			t.Errorf("merging %v gives exit status %d", wrong, status)
		}
	}
}

func TestFleetUsage(t *testing.T) {
	soon := fmt.Sprint(time.Now().Unix() + 60)
	for line, want := range map[string]string{
		"--scenario drizzle":   "--scenario must be",
		"--processes 2":        "--processes must be",
		"--bodies 10 --hit 11": "--hit must be",
		"--start 1":            "has passed",
		"--machines 127.0.0.1:7000,127.0.0.1:7100":               "need --seed",
		"--machines 127.0.0.1:65530":                             "no room",
		"--machines 127.0.0.1:7000 --position 1 --start " + soon: "--position must be",
	} {
		var stderr strings.Builder
		if status := run(t.Context(), strings.Fields("fleet "+line), io.Discard, &stderr); status != 2 || !strings.Contains(stderr.String(), want) {
			t.Errorf("%s: exit status %d, and %q", line, status, &stderr)
		}
	}
}

func reservePorts(t *testing.T, count int) (first netip.AddrPort) {
	addr, reservation, err := lab.ReserveAddrs(count)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reservation.Close() })
	return netip.MustParseAddrPort(addr)
}
