package judge

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestHoldersChangeOnlyAsRaftAllows(t *testing.T) {
	steady := view.Holders{Voters: []uint64{1, 2, 3}, Learners: []uint64{4}}
	joint := view.Holders{Voters: []uint64{1, 2, 4}, Outgoing: []uint64{1, 2, 3}, Learners: []uint64{3}}
	swapped := view.Holders{Voters: joint.Voters, Learners: joint.Learners}
	for _, c := range []struct {
		from, to view.Holders
		added    uint64
		ok       bool
	}{
		{steady, joint, 0, true},
		{joint, swapped, 0, true},
		{steady, view.Holders{Voters: steady.Voters, Learners: []uint64{4, 9}}, 9, true},
		{steady, view.Holders{Voters: steady.Voters}, 0, true},
		{steady, swapped, 0, false},
		{joint, joint, 0, false},
		{steady, view.Holders{Outgoing: steady.Voters}, 0, false},
		{steady, view.Holders{Voters: []uint64{1, 2, 9}, Outgoing: steady.Voters}, 0, false},
	} {
		if leadsTo(c.from, c.to, c.added) != c.ok {
			t.Errorf("from %v to %v: want %v", c.from, c.to, c.ok)
		}
	}
}

func TestARemovedMemberKeepsItsName(t *testing.T) {
	view := &view.View{Members: []view.Member{{ID: 4, Name: "pi", Retiring: true}}}
	if rejection := applyRemove(view, 4); rejection != nil {
		t.Fatal(rejection)
	}
	if got := ([]string{view.NameOf(4), view.NameOf(5), view.NameOf(0)}); !slices.Equal(got, []string{"pi", "member 5", ""}) {
		t.Errorf("the names are %q", got)
	}
}

// journal/bugs/address-to-another-house.md
func TestTheHomeFollowsANewRouterButNoLaptop(t *testing.T) {
	v := &view.View{Settings: view.Settings{Home: "old"}, Members: []view.Member{
		{Name: "server", Router: "old"}, {Name: "pi", Router: "old"}, {Name: "laptop", Router: "old", Sleeper: true}, {Name: "cottage"},
	}}
	for _, step := range [][3]string{{"cottage", "far", "old"}, {"laptop", "far", "old"}, {"server", "new", "old"}, {"pi", "new", "new"}, {"cottage", "farther", "new"}} {
		if rejection := applyUpdate(v, &record.Update{Name: step[0], Router: step[1]}); rejection != nil || v.Settings.Home != step[2] {
			t.Fatalf("once %s is behind %q, the home is behind %q: %v", step[0], step[1], v.Settings.Home, rejection)
		}
	}
}
