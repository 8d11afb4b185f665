package fleet

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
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
