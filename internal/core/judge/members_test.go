package judge

import (
	"slices"
	"testing"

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
