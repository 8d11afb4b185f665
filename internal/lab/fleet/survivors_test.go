package fleet

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// A and C are lost at 10 s, while the holders go from A, B and C to B, C and D.
func TestOnlyHoldersFromBeforeALossExcuseItsSurvivors(t *testing.T) {
	before, after := []string{"A", "B", "C"}, []string{"B", "C", "D"}
	plan := func(second time.Duration, holders, outgoing []string) datedPlan {
		p := &view.Plan{}
		for _, name := range holders {
			p.Roster.Holders = append(p.Roster.Holders, view.Holder{Name: name})
		}
		for _, name := range outgoing {
			p.Roster.Outgoing = append(p.Roster.Outgoing, view.Holder{Name: name})
		}
		return datedPlan{p, second * time.Second}
	}
	for name, c := range map[string]struct {
		plans   []datedPlan
		holders []string
		excused bool
	}{
		"changed before":    {[]datedPlan{plan(1, before, nil), plan(8, after, before), plan(9, after, nil)}, after, true},
		"ended afterwards":  {[]datedPlan{plan(1, before, nil), plan(9, after, before), plan(11, after, nil)}, after, false},
		"chosen afterwards": {[]datedPlan{plan(1, before, nil), plan(11, after, before), plan(12, after, nil)}, after, false},
		"unchanged":         {[]datedPlan{plan(1, before, nil)}, before, false},
		"not as they say":   {[]datedPlan{plan(9, after, nil)}, before, false},
		"no holders":        {[]datedPlan{plan(9, nil, nil)}, after, false},
		"no chain":          {nil, after, false},
	} {
		if heldMajority([]string{"B", "D"}, &bodyline.Status{Majority: true, Holders: c.holders}, c.plans, 10*time.Second) != c.excused {
			t.Errorf("%s: excused is not %v", name, c.excused)
		}
	}
}

// The schedule has two losses at 10 s, and the lab has come to judge them a minute into the run.
func TestALossCountsFromItsFirstFault(t *testing.T) {
	const at = strickenAt
	for machine, want := range []time.Duration{11 * time.Second, at} {
		h := newStricken(t, killed, 0, 1)
		h.members[1].machine = machine
		for i, s := range h.members[:2-machine] {
			p := &process{site: s, effects: newEffects(h.outages)}
			p.effects[at].at = time.Duration(12-i) * time.Second
			h.run.processes = append(h.run.processes, p)
		}
		if got := h.lostAt(at); got != want {
			t.Errorf("with the second host on machine %d, the loss counts from %v, not %v", machine, got, want)
		}
	}
}

// stricken is a Body of five, some of whom are lost at 10 s. It has been barred from saving since then.
type stricken struct {
	*household
	// senders has one for each member, and then one that may go through any.
	senders []*history.Sender
}

const strickenAt, anyHost = 10 * time.Second, 5

func newStricken(t *testing.T, how harm, lost ...int) stricken {
	t.Helper()
	program, err := workload.Generate(workload.Reference, 1, components)
	if err != nil {
		t.Fatal(err)
	}
	h := stricken{household: &household{home: &home{}, run: &run{digest: newDigest(&layout{}, Machine{})}, checker: history.New(program)}}
	h.run.origin.Store(int64(lab.Now() - time.Minute))
	for number := range anyHost {
		s := &site{number: number}
		if h.members = append(h.members, s); slices.Contains(lost, number) {
			h.outages = append(h.outages, outage{site: s, how: how, from: strickenAt, to: time.Hour})
		}
	}
	for _, via := range append(h.names(h.members, 0), "") {
		h.senders = append(h.senders, h.checker.Sender(program.Components[program.Inputs[0]].Name, via))
	}
	h.checker.Cut(strickenAt)
	return h
}

func (h stricken) save(via int) {
	n := h.senders[via].Sending(0)
	h.senders[via].Told(n, n, history.Saved)
}

func (h stricken) claim(member int) {
	h.checker.Claimed(history.Claim{Host: h.name(h.members[member], 0), Majority: true}, h.run.now())
}

// excuse has the last three members prove their majority.
func (h stricken) excuse() { h.withdrawCut(strickenAt, h.members[2:]) }

// Members 0 and 1 are split from the others.
func TestWithdrawingACutExcusesOnlyTheProvenSide(t *testing.T) {
	for name, c := range map[string]struct {
		story func(h stricken)
		want  int64
	}{
		"the proven side saves and claims": {func(h stricken) { h.save(2); h.claim(3); h.excuse(); h.save(2); h.claim(4) }, 0},
		"both sides save":                  {func(h stricken) { h.save(0); h.save(2); h.excuse() }, 1},
		"both sides claim":                 {func(h stricken) { h.claim(0); h.claim(2); h.excuse() }, 1},
		"the other claims just afterwards": {func(h stricken) { h.excuse(); h.claim(0) }, 1},
		"either side may have saved":       {func(h stricken) { h.save(anyHost); h.excuse(); h.save(anyHost) }, 2},
		"the other's answer comes late": {func(h stricken) {
			n := h.senders[0].Sending(0)
			h.excuse()
			h.senders[0].Told(n, n, history.Saved)
		}, 1},
		"an earlier cut was broken": {func(h stricken) { h.save(2); h.checker.Heal(); h.checker.Cut(strickenAt); h.save(2); h.excuse() }, 1},
		"the other has since been shown to hold": {func(h stricken) {
			h.cut(strickenAt, h.names(h.members[2:], 0)...)
			h.save(2)
			h.excuse()
		}, 1},
		"the proven side filled the list": {func(h stricken) {
			for range 20 {
				h.save(2)
			}
			h.save(0)
			h.excuse()
			h.checker.Cut(strickenAt)
			h.save(2)
		}, 2},
	} {
		h := newStricken(t, severed, 0, 1)
		c.story(h)
		if s := h.checker.Summary(); s.Violations != c.want || s.ByRule[history.Minority] != c.want || int64(len(s.First)) != c.want {
			t.Errorf("%s: %d violations, listed as %v, not %d", name, s.Violations, s.First, c.want)
		}
	}
}

func TestLoneSurvivorsAreExcusedWhatWentThroughAnyHost(t *testing.T) {
	h := newStricken(t, killed, 0, 1)
	if h.checker.CutBroken() {
		t.Fatal("a new cut counts as broken")
	}
	if h.save(anyHost); !h.checker.CutBroken() {
		t.Fatal("a saved value did not break the cut")
	}
	h.save(0)
	h.excuse()
	h.save(anyHost)
	if s := h.checker.Summary(); s.Violations != 1 || len(s.First) != 1 || !strings.Contains(s.First[0].Detail, "sender 0") {
		t.Errorf("%d violations, listed as %v", s.Violations, s.First)
	}
}

func TestASideTooSmallToHoldIsNeverExcused(t *testing.T) {
	h := newStricken(t, severed, 0)
	h.save(0)
	h.withdrawCut(strickenAt, h.members[:1])
	if s := h.checker.Summary(); s.Violations != 1 {
		t.Errorf("%d violations", s.Violations)
	}
}
