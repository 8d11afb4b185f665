package program_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

func TestNamingTheZoneInPlaceOfLocaltimeKeepsState(t *testing.T) {
	daily := func(key, start string) *shape.Program {
		const source = "zone = \"Europe/Berlin\"\ninput \"in\" { type = int }\nfold \"daily\" {\nfrom = in\nkey = %s\nstart = %s\nnext = state + value\n}"
		p, err := program.Compile("p.hcl", fmt.Appendf(nil, source, key, start), kinds.Builtin(), nil)
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	old := daily("date(now)", "0")
	old.Source, old.Components[1].State = strings.Replace(old.Source, "Europe/Berlin", "localtime", 1), "6bfbe56d209b7499" // as format 2 stored it
	running := program.Deployed{Components: old.Components, Instances: program.Load(old, kinds.Builtin())}
	for next, want := range map[*shape.Program]bool{daily("date(now)", "0"): true, daily("clock(now)", "0"): false, daily("date(now)", "0.5"): false} {
		edit, err := running.Edit(next, kinds.Builtin(), false)
		if err != nil || handover.KeepsState(&old.Components[1], &next.Components[1], edit) != want {
			t.Errorf("%s\ngives %+v: %v", next.Source, edit, err)
		}
	}
}

func TestTheDeployThatNamesTheZoneStillChecksKeys(t *testing.T) {
	for _, key := range []string{`"${value}"`, `"${date(now)} ${value}"`} {
		counter := func(fields string) *shape.Program {
			const source = "zone = \"UTC\"\ninput \"in\" { type = { %s } }\nfold \"f\" {\nfrom = in\nkey = %s\nstart = 0\nnext = state + 1\n}"
			p, err := program.Compile("p.hcl", fmt.Appendf(nil, source, fields, key), kinds.Builtin(), nil)
			if err != nil {
				t.Fatal(err)
			}
			return p
		}
		old := counter("a = int")
		if old.Source = strings.Replace(old.Source, "UTC", "localtime", 1); strings.Contains(key, "now") {
			old.Components[1].State = "fe0c093458dfb0b1" // under that zone
		}
		running := program.Deployed{Components: old.Components, Instances: program.Load(old, kinds.Builtin())}
		for next, want := range map[*shape.Program]bool{counter("a = int"): true, counter("a = int, b = optional(int)"): false} {
			edit, err := running.Edit(next, kinds.Builtin(), false)
			if err != nil || handover.KeepsState(&old.Components[1], &next.Components[1], edit) != want {
				t.Errorf("%s\ngives %+v: %v", next.Source, edit, err)
			}
		}
	}
}
