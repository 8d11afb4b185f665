package program

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

func TestTheTextOfAFormat1ProgramStaysInNormalForm(t *testing.T) {
	const source = "variable \"v\" {\ntype = { \"\u00e9\" = enum(\"\u00e9\"), s = string }\nstart = { \"\u00e9\" = \"\u00e9\", s = \"\u00e9\" }\n}"
	decomposed := strings.ReplaceAll(source, "\u00e9", "e\u0301")
	// Format 1 has the types of the composed text beside the source as it was saved.
	text, _ := json.Marshal(map[string]any{"source": decomposed, "components": compile(t, source).Components})
	var old shape.Program
	if err := json.Unmarshal(text, &old); err != nil {
		t.Fatal(err)
	}
	rolledBack, err := Recompile("p.hcl", []byte(old.Source), builtin, nil, old.AsWritten)
	if err != nil {
		t.Fatal(err)
	}
	for p, want := range map[*shape.Program]string{&old: "\u00e9", rolledBack: "\u00e9", compile(t, decomposed): "e\u0301"} {
		instance := Load(p, builtin)[0]
		if instance.Err != nil {
			t.Fatalf("%+q: %v", want, instance.Err)
		}
		var ctx firstValue
		_ = instance.Processor.(component.Beginner).Begin(&ctx)
		if got := string(instance.State.AppendJSON(nil, ctx.value)); strings.Count(got, want) != 3 {
			t.Errorf("got %+q, want it spelt with %+q", got, want)
		}
	}
}

// firstValue is the Context of a variable that begins.
type firstValue struct {
	component.Context
	value component.Value
}

func (f *firstValue) Load(string) (component.Value, bool) { return f.value, false }
func (f *firstValue) Store(string, component.Value)       {}
func (f *firstValue) Emit(_ int, v component.Value)       { f.value = v }

func TestAStatedTypeLeavesTimersAsDatesOrAsWaits(t *testing.T) {
	const block = "zone = \"UTC\"\n%s\ntype = optional(time)\n}"
	for kind, want := range map[string]bool{"schedule \"c\" {\nat = \"07:00\"": true, "interval \"c\" {\nevery = \"1s\"": false} {
		p := compile(t, fmt.Sprintf(block, kind))
		for c, instance := range Load(p, builtin) {
			if _, dated := instance.Processor.(component.Dated); p.Components[c].Name == "c" && dated != want {
				t.Errorf("%s: dated is %v", kind, dated)
			}
		}
	}
}
