package main

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/stalls"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// cue calls act once a lab has logged some words.
type cue struct {
	words string
	act   func()
	once  sync.Once
}

func (c *cue) Write(text []byte) (int, error) {
	if strings.Contains(string(text), c.words) {
		c.once.Do(c.act)
	}
	return len(text), nil
}

// stallDisks does so behind the back of a lab, to each host that it has started in a folder.
func stallDisks(t *testing.T, labPid int, dir string) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", labPid))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			line, _ := os.ReadFile("/proc/" + child + "/cmdline")
			for arg := range strings.SplitSeq(string(line), "\x00") {
				if pid, _ := strconv.Atoi(child); strings.HasPrefix(arg, dir) {
					if err := lab.WriteConditions(arg, hosts.Conditions{DiskStalled: true}); err != nil {
						t.Error(err)
					}
					_ = syscall.Kill(pid, syscall.SIGUSR1)
				}
			}
		}
	}
}

func hasStacks(line stalls.Line) bool { return strings.Contains(line.Stacks, "internal/host") }

func hasStatuses(line stalls.Line) bool {
	return len(line.Members) >= 3 && !slices.ContainsFunc(line.Members, func(m stalls.Member) bool { return m.Status == nil })
}

func TestAFleetKeepsAStalledBodysStatusesAndStacksBesideItsDigests(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("it builds and runs other processes, for half a minute")
	}
	t.Parallel()
	dir, self := t.TempDir(), buildSelf(t)
	first := reservePorts(t, 8)
	line := fmt.Sprintf("fleet --seed 1 --bodies 1 --least 20 --processes 6 --scenario calm --warm-up 1s --calm 10s --closing 2s --dir %s --start %d --machines %v,%v",
		dir, time.Now().Unix()+12, first, netip.AddrPortFrom(first.Addr(), first.Port()+4))
	var machines sync.WaitGroup
	for _, position := range []string{"0", "1"} {
		machine := exec.CommandContext(t.Context(), self, append(strings.Fields(line), "--position", position, "--digest", filepath.Join(dir, position+".json"))...)
		machine.Stderr = &cue{words: "calm, for", act: func() { stallDisks(t, machine.Process.Pid, dir) }}
		machines.Go(func() { _ = machine.Run() }) // The Body's machine reports the violation.
	}
	machines.Wait()
	var all []stalls.Line
	for _, position := range []string{"0", "1"} {
		lines, err := stalls.Read(filepath.Join(dir, position+"."+stalls.Suffix))
		if err != nil || !slices.ContainsFunc(lines, hasStacks) {
			t.Fatalf("machine %s kept %d lines, and no stacks: %v", position, len(lines), err)
		}
		all = append(all, lines...)
	}
	for _, reason := range []string{"delivered none", "at the end"} {
		if !slices.ContainsFunc(all, func(l stalls.Line) bool { return hasStatuses(l) && strings.Contains(l.Reason, reason) }) {
			t.Errorf("no line that says %q has every member's status", reason)
		}
	}
}

func TestChaosKeepsAStalledBodysStatusesAndStacks(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("it builds and runs other processes, for half a minute")
	}
	t.Parallel()
	dir := t.TempDir()
	line := "chaos --seed 1 --hosts 3 --shape merges --size 10 --rate 50 --episodes 2 --every 60s --alone --brief --faults pause --dir " + dir
	chaos := exec.Command(buildSelf(t), append(strings.Fields(line), "--binary", binary)...)
	chaos.Stderr = &cue{words: "over after", act: func() { stallDisks(t, chaos.Process.Pid, dir) }}
	if err := chaos.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() {
		_ = chaos.Process.Signal(os.Interrupt)
		_ = chaos.Wait()
	}()
	if !lab.Await(t.Context(), 2*time.Minute, func() bool {
		paths, _ := filepath.Glob(filepath.Join(dir, "*", stalls.Suffix))
		return slices.ContainsFunc(paths, func(path string) bool {
			lines, _ := stalls.Read(path) // It has no end yet.
			return slices.ContainsFunc(lines, hasStacks) && slices.ContainsFunc(lines, hasStatuses)
		})
	}) {
		t.Fatal("no statuses and stacks were kept")
	}
}
