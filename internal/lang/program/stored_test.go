package program

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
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
	rolledBack, err := Dialect{Language: version.Newest, AsWritten: old.AsWritten}.Compile("p.hcl", []byte(old.Source), builtin, nil)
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
func (f *firstValue) Now() time.Time                      { return time.Unix(0, 0) }
func (f *firstValue) Evaluator() *component.Evaluator     { return new(component.Evaluator) }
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

func TestABadLayoutFromBeforeVersion4FailsOnlyTheValuesThatUseIt(t *testing.T) {
	source := []byte(`
const { year = formattime("YYYY", fromunix(0)) }
input "in" { type = int }
map "it" {
  from = in
  to = value > 0 ? formattime("YYYY-MM", now) : const.year
}`)
	if _, err := Compile("p.hcl", source, builtin, nil); err == nil || !strings.Contains(err.Error(), "means nothing") {
		t.Fatalf("a deploy gave %v", err)
	}
	old, err := Dialect{AsWritten: true}.Compile("p.hcl", source, builtin, nil)
	if err != nil {
		t.Fatal(err)
	}
	it, ctx := Load(old, builtin)[1], new(firstValue)
	if err := it.Processor.Process(ctx, 0, component.Int(0)); err != nil || ctx.value.Text() != "YYYY" {
		t.Errorf("it emitted %v: %v", ctx.value, err)
	}
	if err := it.Processor.Process(ctx, 0, component.Int(1)); err == nil || !strings.Contains(err.Error(), "means nothing") {
		t.Errorf("the layout gave %v: %v", ctx.value, err)
	}
}

func TestAStoredMigrateKeepsItsLanguage(t *testing.T) {
	const fold = "input \"in\" { type = int }\nfold \"it\" {\nfrom = in\nnext = state\n%s\n}"
	before := compile(t, fmt.Sprintf(fold, "start = 0"))
	after := compile(t, fmt.Sprintf(fold, "start = \"\"\nmigrate = \"#${state}\""))
	edit, err := Deployed{Components: before.Components, Instances: Load(before, builtin)}.Edit(after, builtin, false)
	layout := handover.LayoutOf(edit.Of("it"), 0)
	if err != nil || layout.Language != version.Newest {
		t.Fatalf("the layout is %+v: %v", layout, err)
	}
	layout.Language, layout.Migrate = 0, `"${state} ${formattime("YYYY", now)}"`
	stored := component.IntType.Append(handover.Mark(nil, 0), component.Int(7))
	if state, err := handover.ReadState([]handover.Layout{layout}, component.StringType, stored); err != nil || state.Text() != "7 YYYY" {
		t.Errorf("state from before version 4 is %v: %v", state, err)
	}
}
