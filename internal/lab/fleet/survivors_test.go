package fleet

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/core/view"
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
		"no chain":          {nil, after, false},
	} {
		if heldMajority([]string{"B", "D"}, &bodyline.Status{Majority: true, Holders: c.holders}, c.plans, 10*time.Second) != c.excused {
			t.Errorf("%s: excused is not %v", name, c.excused)
		}
	}
}

func TestWithdrawingACutLeavesTheViolationsOfEarlierOnes(t *testing.T) {
	program, err := workload.Generate(workload.Reference, 1, components)
	if err != nil {
		t.Fatal(err)
	}
	checker := history.New(program)
	sender := checker.Sender(program.Components[program.Inputs[0]].Name, "")
	for range 2 {
		checker.Heal()
		if checker.Cut(0); checker.CutBroken() {
			t.Fatal("a new cut counts as broken")
		}
		n := sender.Sending(0)
		if sender.Told(n, n, history.Saved); !checker.CutBroken() {
			t.Fatal("a saved value did not break the cut")
		}
	}
	checker.WithdrawCut()
	if s := checker.Summary(); s.Violations != 1 || s.ByRule[history.Minority] != 1 || len(s.First) != 1 {
		t.Errorf("what is left is %+v", s)
	}
}
