package fleet

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

func TestOnlyHoldersWithoutAMajorityExcuseALateRecovery(t *testing.T) {
	holders := func(names string) (list []view.Holder) {
		for _, name := range names {
			list = append(list, view.Holder{Name: string(name)})
		}
		return list
	}
	plan := func(seconds time.Duration, voters, outgoing string) datedPlan {
		return datedPlan{&view.Plan{Roster: view.Roster{Holders: holders(voters), Outgoing: holders(outgoing)}}, seconds * time.Second}
	}
	late := lateRecovery{since: 10 * time.Second, live: []string{"a", "b"}}
	for name, c := range map[string]struct {
		plans   []datedPlan
		excused bool
	}{
		"no chain":                       {nil, false},
		"a majority throughout":          {[]datedPlan{plan(0, "abc", ""), plan(12, "abd", "abc")}, false},
		"other holders before":           {[]datedPlan{plan(0, "acd", ""), plan(9, "abc", "")}, false},
		"other holders long after":       {[]datedPlan{plan(0, "abc", ""), plan(16, "acd", "")}, false},
		"a swap just before the loss":    {[]datedPlan{plan(0, "abc", ""), plan(9, "acd", "")}, true},
		"a swap after the loss":          {[]datedPlan{plan(0, "abc", ""), plan(12, "acd", "abc")}, false},
		"a swap that was undone in time": {[]datedPlan{plan(9, "acd", ""), plan(11, "abc", "")}, false},
		"an outgoing set without them":   {[]datedPlan{plan(9, "abc", "acd")}, true},
	} {
		if lackedMajority(c.plans, late) != c.excused {
			t.Errorf("%s: excused should be %v", name, c.excused)
		}
	}
}

func TestRecoveriesBehindAnotherSourceAreViolationsAndAreCountedApart(t *testing.T) {
	program, err := workload.Generate(workload.Mixed, 1, 20)
	if err != nil {
		t.Fatal(err)
	}
	var paths []string
	for position := range 2 {
		l := &layout{Config: Config{Bodies: 2, Machines: 2}, phases: make([]phase, calmPhase+1)}
		h := &household{run: &run{digest: newDigest(l, Machine{Position: position})}, checker: history.New(program)}
		h.late = []lateRecovery{{outputs: 2, behind: 2}, {outputs: 3, behind: 1}, {outputs: 1}}
		h.judgeRecoveries(nil)
		h.run.digest.add(h.checker.Summary())
		text, err := json.Marshal(h.run.digest)
		if paths = append(paths, filepath.Join(t.TempDir(), "digest.json")); err != nil || os.WriteFile(paths[position], text, 0o600) != nil {
			t.Fatal("the digest could not be written:", err)
		}
	}
	merged, err := Merge(paths)
	if err != nil {
		t.Fatal(err)
	}
	report := merged.Report()
	if want := (Lateness{Recoveries: 6, RecoveriesBehind: 2, Outputs: 12, OutputsBehind: 6}); report.Late != want || report.Violations != 6 {
		t.Errorf("the report has %+v and %d violations, not %+v and 6", report.Late, report.Violations, want)
	}
}
