package fleet

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// A Body's one host is lost from 1 s to 2 s by the schedule, and the lab is a minute behind.
func TestALostMajorityIsJudgedByWhenItWasLost(t *testing.T) {
	const from, to = time.Second, 2 * time.Second
	for steps, want := range map[string]bool{
		"cut, save":         true,
		"cut, return, save": false,
		"return, cut, save": false,
		"save, cut":         false,
	} {
		s := &site{}
		s.outages = []outage{{site: s, from: from, to: to}}
		program, err := workload.Generate(workload.Reference, 1, components)
		if err != nil {
			t.Fatal(err)
		}
		r := &run{}
		r.origin.Store(int64(lab.Now() - time.Minute))
		p := &process{site: s, run: r, effects: newEffects(s.outages)}
		h := &household{home: &home{outages: s.outages}, run: r, checker: history.New(program)}
		r.processes, r.households = []*process{p}, []*household{h}
		sender := h.checker.Sender(program.Components[program.Inputs[0]].Name, "")

		p.announce(from)
		struck := make(chan time.Duration, 1)
		go func() { at, _ := h.awaitEffect(t.Context(), from); struck <- at }()
		select {
		case <-struck:
			t.Fatal("it believes in a loss that has yet to happen")
		case <-time.After(20 * time.Millisecond):
		}
		p.effects[from].at = time.Minute
		close(p.effects[from].done)
		if at := <-struck; at != time.Minute {
			t.Errorf("the loss counts from %v", at)
		}

		for step := range strings.SplitSeq(steps, ", ") {
			switch step {
			case "cut":
				h.cut(from)
			case "return":
				p.announce(to)
			case "save":
				n := sender.Sending(r.now())
				sender.Told(n, n, history.Saved)
			}
		}
		if got := slices.ContainsFunc(h.checker.Summary().First, func(v history.Violation) bool { return v.Rule == history.Minority }); got != want {
			t.Errorf("%s: a violation is %v", steps, got)
		}
	}
}

func TestABodyIsTimedWhileItsHostIsStopping(t *testing.T) {
	const from = time.Second
	host := exec.Command("sleep", "60")
	if err := host.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = host.Process.Kill(), host.Wait() }()
	s := &site{}
	s.outages = []outage{{site: s, how: retired, from: from, to: time.Hour}}
	r := &run{digest: newDigest(&layout{}, Machine{})}
	r.origin.Store(int64(lab.Now() - from))
	stopping := &boot{Process: host.Process, exited: make(chan struct{})}
	defer close(stopping.exited)
	p := &process{site: s, run: r, dir: filepath.Join(t.TempDir(), "host"), boot: stopping, effects: newEffects(s.outages)}
	go func() { _ = p.suffer(t.Context()) }() // which ends with the test
	select {
	case <-p.effects[from].done:
	case <-time.After(lab.Patience):
		t.Error("a stall before the host has exited would go unseen")
	}
}
