package runner

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// These tests are for journal/bugs/waiting-action-mixes-programs.md.

const lampAndValve = `input "dark" { type = bool }; input "spare" { type = bool }; variable "span" { start = 60 };
	map "same" {; from = dark; to = value;}; map "on" {; from = same; to = value == true;}; map "bright" {; from = dark; to = !value;};
	http "lamp" {; from = [on, spare]; url = "http://lamp"; body = value ? "ON" : "OFF";};
	http "valve" {; from = dark; url = "http://valve"; url_path = ["cellar"]; body = "for ${span}";};
	exec "bell" {; from = dark; command = ["echo"]; args = ["ring", "${value}"];}`

var (
	swapsLamp   = []string{`"ON" : "OFF"`, `"OFF" : "ON"`}
	rewiresLamp = []string{"[on, spare]", "[bright, spare]"}
	toMinutes   = []string{"{ start = 60 }", "{; start = 1.5; migrate = state / 60.0;}", "${span}", "${span * 60}"}
)

func editedLampAndValve(edits ...[]string) string {
	source := lampAndValve
	for _, pairs := range edits {
		source = strings.NewReplacer(pairs...).Replace(source)
	}
	return source
}

// endAction does what an effect's host would.
func (o *owner) endAction(effect string, seq uint64, unsure ...uint64) {
	tenure := o.saved.View.Tenures[effect].ID
	o.command(record.Command{Claim: &record.Claim{Component: effect, Tenure: tenure, Seq: seq}})
	o.command(record.Command{Ack: &record.Ack{Component: effect, Reader: tenure, Seq: seq, Unsure: unsure}})
}

func TestADeployAsksAboutWaitingActionsThatCannotFollowIt(t *testing.T) {
	for name, c := range map[string]struct {
		edits [][]string
		asks  string
	}{
		"source and expression":       {[][]string{rewiresLamp, swapsLamp}, "lamp"},
		"earlier map and expression":  {[][]string{{"to = value;", "to = !value;"}, swapsLamp}, "lamp"},
		"path beside a variable":      {[][]string{{"cellar", "garden"}}, "valve"},
		"text around a variable":      {[][]string{{"for ${", "during ${"}}, "valve"},
		"a first variable":            {[][]string{{`"ring"`, `"${span}"`}}, "bell"},
		"a variable's unit, and path": {[][]string{toMinutes, {"cellar", "garden"}}, "valve"},

		"a variable's unit":      {edits: [][]string{toMinutes}},
		"no more variables":      {edits: [][]string{{"${span}", "ever"}}},
		"url beside a variable":  {edits: [][]string{{"//valve", "//tap"}}},
		"source alone":           {edits: [][]string{rewiresLamp}},
		"expression alone":       {edits: [][]string{swapsLamp}},
		"a further source":       {edits: [][]string{{"[on, spare]", "[on, spare, bright]"}, swapsLamp}},
		"a rename of the source": {edits: [][]string{{`map "on" {`, `map "lit" {; renamed_from = "on"`, "[on,", "[lit,"}, swapsLamp}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o, edited := newOwner(t, lampAndValve), editedLampAndValve(c.edits...)
			o.tellLater("dark", "true")
			if o.asks(edited, c.asks); c.asks != "" {
				o.endAction(c.asks, 1)
				o.asks(edited, "")
			}
		})
	}
}

func TestADeployAsksAboutWaitingActionsBeforeVersion5(t *testing.T) {
	o := newOwner(t, lampAndValve)
	o.tellLater("dark", "true")
	for source, want := range map[string]bool{
		editedLampAndValve(rewiresLamp, swapsLamp): true, editedLampAndValve([]string{"cellar", "garden"}): true, editedLampAndValve(swapsLamp): false,
	} {
		next := o.checked(source, false)
		next.Edit.InTurn, next.Edit.States = false, nil
		if _, asks := preview.CheckDeploy(o.speculative, &record.Deploy{Program: next}, nil, nil); (asks != nil) != want {
			t.Errorf("it says %v to %s", asks, source)
		}
	}
}

func TestADeployAsksAboutAnActionInDoubtThatARetryWouldMisread(t *testing.T) {
	o := newOwner(t, lampAndValve)
	o.tellLater("dark", "true")
	o.endAction("lamp", 1, 1)
	o.asks(editedLampAndValve(rewiresLamp, swapsLamp), "lamp")
}

func TestADeployAsksAboutValuesInFrontOfAnEffectThatWouldMisreadThem(t *testing.T) {
	for effect, edits := range map[string][][]string{"lamp": {{"to = value;", "to = !value;"}, swapsLamp}, "valve": {toMinutes}} {
		o := newOwner(t, lampAndValve)
		o.sleep(effect)
		o.tellLater("dark", "true")
		o.asks(editedLampAndValve(edits...), effect)
	}
}

func TestADeployAsksAboutActionsWhoseSourceAnEarlierOneReplaced(t *testing.T) {
	if t.Parallel(); known.Bug(t, `it asks about "", not "lamp"`) {
		return
	}
	o := newOwner(t, lampAndValve)
	o.tellLater("dark", "true")
	o.put(editedLampAndValve(rewiresLamp))
	o.asks(editedLampAndValve(rewiresLamp, swapsLamp), "lamp")
}

// See journal/bugs/deploy-asks-on-paths-that-never-empty.md.
func TestABusyEffectThatReadsAVariableCanBeEdited(t *testing.T) {
	if t.Parallel(); known.Bug(t, "every try was refused") {
		return
	}
	o, edited := newOwner(t, lampAndValve), editedLampAndValve([]string{"cellar", "garden"})
	o.tellLater("dark", "true")
	for seq := uint64(1); seq <= 10; seq++ {
		o.tellLater("dark", "true")
		o.endAction("valve", seq)
		if _, rejection := preview.CheckDeploy(o.speculative, &record.Deploy{Program: o.checked(edited, false)}, nil, nil); rejection == nil {
			return
		}
	}
	o.endAction("valve", 11)
	o.asks(edited, "")
	t.Error("every try was refused until the traffic paused")
}
