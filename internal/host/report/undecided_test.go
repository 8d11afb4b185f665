package report

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

func TestAnOlderProgramsUndecidedJoinIsNamedButIsNoTrouble(t *testing.T) {
	stored, err := program.Dialect{Language: 5, AsWritten: true}.Compile("doors.hcl", []byte(`
		input "front" { type = int }
		input "back" { type = int }
		merge "doors" { from = [front, back] }
		output "panel" { from = [doors, front, back] }`), kinds.Builtin(), nil)
	if err != nil {
		t.Fatal(err)
	}
	g, err := graph.Decode(graph.EncodeProgram(stored))
	if err != nil {
		t.Fatal(err)
	}
	s := household()
	s.View.Plan.Program = g.Hash
	with, without := Describe(s, twins(nil), &body.Program{Graph: g}), Describe(s, twins(nil), nil)
	if !slices.Equal(with.Undecided, []string{"doors"}) || len(with.Troubles) != len(without.Troubles) {
		t.Errorf("the undecided joins are %v, and the troubles %+v", with.Undecided, with.Troubles)
	}
}
