// Package edge tests sources and effects on real host processes, as their owner would.
package edge

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const patience = 30 * time.Second

func TestMain(m *testing.M) { harness.MainWithBuild(m) }

// home is a Body started by `bodyline up`.
type home struct {
	t   testing.TB
	dir string
	// pids holds the hosts that are running and not paused.
	pids map[string]int
	// consent has the flags with which deploy confirms what it is asked.
	consent []string
}

func up(t testing.TB, count int, program string, args ...any) *home {
	h := &home{t: t, dir: t.TempDir(), pids: map[string]int{}}
	path := filepath.Join(h.dir, "program.hcl")
	must(t, os.WriteFile(path, fmt.Appendf(nil, program, args...), 0o600))
	for _, host := range harness.Up(t, h.dir, path, "--hosts", fmt.Sprint(count)).Hosts {
		h.pids[host.Name] = host.PID
	}
	t.Cleanup(func() {
		for name := range h.pids {
			h.signal(name, syscall.SIGKILL)
		}
		if t.Failed() {
			t.Log(h.logs())
		}
	})
	return h
}

func (h *home) logs() string {
	var all strings.Builder
	_ = filepath.WalkDir(h.dir, func(path string, _ os.DirEntry, _ error) error {
		if filepath.Ext(path) == ".log" && !strings.Contains(path, "/data/") {
			text, _ := os.ReadFile(path)
			fmt.Fprintf(&all, "--- %s\n%s", path, text)
		}
		return nil
	})
	return all.String()
}

// signal takes a host away.
func (h *home) signal(name string, signal syscall.Signal) {
	pid, ok := h.pids[name]
	if !ok {
		h.t.Fatalf("%q is not running", name)
	}
	_ = syscall.Kill(pid, signal)
	delete(h.pids, name)
}

// pause returns once the host has stopped. On a busy machine it can run on well after the signal is sent.
func (h *home) pause(name string) (wake func()) {
	pid := h.pids[name]
	h.signal(name, syscall.SIGSTOP)
	h.t.Cleanup(func() {
		if pid != 0 {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	})
	h.eventually(name+" has stopped", func() bool {
		state, err := exec.Command("ps", "-o", "state=", "-p", fmt.Sprint(pid)).Output()
		must(h.t, err)
		return bytes.HasPrefix(bytes.TrimSpace(state), []byte("T"))
	})
	return func() {
		must(h.t, syscall.Kill(pid, syscall.SIGCONT))
		h.pids[name], pid = pid, 0
	}
}

func (h *home) restart(name string) {
	h.t.Helper()
	h.eventually(name+" has let go of its folder", func() bool { return !host.Running(filepath.Join(h.dir, name)) })
	h.pids[name] = harness.Start(h.t, "run", "--dir", filepath.Join(h.dir, name)).Cmd.Process.Pid
}

func (h *home) try(host, stdin string, args ...string) ([]byte, error) {
	if host == "" {
		host = slices.Min(slices.Collect(maps.Keys(h.pids)))
	}
	ctx, cancel := context.WithTimeout(h.t.Context(), patience)
	defer cancel()
	r := harness.AttemptUntil(ctx, h.t, stdin, append(args, "--json", "--dir", filepath.Join(h.dir, host))...)
	if r.Status != 0 {
		return []byte(r.Stdout), fmt.Errorf("%v: exit status %d: %s%s", args, r.Status, r.Stdout, r.Stderr)
	}
	return []byte(r.Stdout), nil
}

// on runs a command on a host, or on any that is running if host is empty.
func (h *home) on(host, stdin string, args ...string) []byte {
	h.t.Helper()
	out, err := h.try(host, stdin, args...)
	must(h.t, err)
	return out
}

// ask returns a report, which is empty if the Body could not give it just now.
func ask[T any](h *home, command string) (report T) {
	out, _ := h.try("", "", command)
	_ = json.Unmarshal(out, &report)
	return report
}

func (h *home) status() bodyline.Status { return ask[bodyline.Status](h, "status") }
func (h *home) losses() bodyline.Losses { return ask[bodyline.Losses](h, "losses") }

// send sends the numbers from first to last to the input named "in".
func (h *home) send(first, last int) {
	h.t.Helper()
	h.on("", harness.Numbers(first, last), "send", "in")
}

// recv returns an output's next values as JSON.
func (h *home) recv(output string, count int) (values []string) {
	h.t.Helper()
	for line := range bytes.Lines(h.on("", "", "recv", output, "--count", fmt.Sprint(count))) {
		var delivery struct{ Value json.RawMessage }
		must(h.t, json.Unmarshal(line, &delivery))
		values = append(values, string(delivery.Value))
	}
	return values
}

// hostOf waits until a component is placed on a host that is running.
func (h *home) hostOf(component string) (host string) {
	h.t.Helper()
	h.eventually(component+" is placed", func() bool {
		status := h.status()
		host = status.Placement[component]
		return status.Majority && h.pids[host] != 0
	})
	return host
}

func (h *home) awaitRefusal(component, reason string) {
	h.t.Helper()
	h.eventually(component+" is refused with "+reason, func() bool { return strings.Contains(h.status().Refused[component], reason) })
}

// awaitWhole waits until every host is up and a holder can be lost.
func (h *home) awaitWhole() {
	h.t.Helper()
	h.eventually("the Body is whole", func() bool {
		status := h.status()
		return status.Settled && status.Survives > 0 && !slices.ContainsFunc(status.Members, func(m bodyline.MemberStatus) bool { return !m.Up })
	})
}

func (h *home) eventually(what string, holds func() bool) {
	h.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			h.t.Fatalf("gave up waiting until %s\n%+v\n%+v", what, h.status(), h.losses())
		}
	}
}

func receive[T any](t testing.TB, c <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-c:
	case <-time.After(patience):
		t.Fatal("nothing arrived")
	}
	return v
}

func equal[T comparable](t testing.TB, got []T, want ...T) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

var must = testkit.Must
