package runner

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"net/http"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/program"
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

var movesValve = []string{"//valve", "//tap"}

func TestADeployAsksOnlyAboutWaitingActionsThatItWouldRefuse(t *testing.T) {
	for name, c := range map[string]struct {
		edits [][]string
		asks  string
	}{
		"url and path":     {[][]string{movesValve, {"cellar", "garden"}}, "valve"},
		"url and body":     {[][]string{{"//lamp", "//light"}, swapsLamp}, "lamp"},
		"command and args": {[][]string{{`["echo"]`, `["printf"]`}, {`"ring"`, `"%s"`}}, "bell"},

		"source and expression":      {edits: [][]string{rewiresLamp, swapsLamp}},
		"earlier map and expression": {edits: [][]string{{"to = value;", "to = !value;"}, swapsLamp}},
		"path beside a variable":     {edits: [][]string{{"cellar", "garden"}}},
		"a first variable":           {edits: [][]string{{`"ring"`, `"${span}"`}}},
		"a variable's unit":          {edits: [][]string{toMinutes}},
		"no more variables":          {edits: [][]string{{"${span}", "ever"}}},
		"url alone":                  {edits: [][]string{movesValve}},
		"source alone":               {edits: [][]string{rewiresLamp}},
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

func TestADeployAsksAboutAnActionInDoubtThatARetryWouldRefuse(t *testing.T) {
	o := newOwner(t, lampAndValve)
	o.tellLater("dark", "true")
	o.endAction("valve", 1, 1)
	o.asks(editedLampAndValve(movesValve, []string{"cellar", "garden"}), "valve")
}

func TestADeploySaysThatWaitingActionsStayAsTheyWereMade(t *testing.T) {
	o := newOwner(t, lampAndValve)
	o.tellLater("dark", "true")
	result, _ := preview.CheckDeploy(o.speculative, &record.Deploy{Program: o.checked(editedLampAndValve(swapsLamp), false)}, preview.Facts{})
	if said := fmt.Sprint(result.Changes); strings.Count(said, "keep what the old expressions gave") != 1 {
		t.Errorf("it says %s", said)
	}
}

func TestADeployAsksAboutValuesInFrontOfAnEffectThatWouldMisreadThem(t *testing.T) {
	for effect, edits := range map[string][][]string{"lamp": {{"to = value;", "to = !value;"}, swapsLamp}, "valve": {toMinutes}} {
		o := newOwner(t, lampAndValve)
		o.sleep(effect)
		o.tellLater("dark", "true")
		o.asks(editedLampAndValve(edits...), effect)
	}
}

func TestAWaitingActionIsFinalThoughTwoDeploysEditItsSourceAndExpressions(t *testing.T) {
	t.Parallel()
	var bodies []string
	lamp := rig.Serve(t, func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		bodies = append(bodies, string(body))
	})
	served := []string{"http://lamp", lamp.URL}
	o := newOwner(t, editedLampAndValve(served))
	o.tellLater("dark", "true")
	o.put(editedLampAndValve(served, rewiresLamp))
	o.put(editedLampAndValve(served, rewiresLamp, swapsLamp))

	o.must(o.act(t, "lamp"))
	if !slices.Equal(bodies, []string{"ON"}) {
		t.Errorf("both programs send ON, and the lamp got %q", bodies)
	}
}

// See journal/bugs/deploy-asks-on-paths-that-never-empty.md.
func TestABusyEffectThatReadsAVariableCanBeEdited(t *testing.T) {
	t.Parallel()
	o, edited := newOwner(t, lampAndValve), editedLampAndValve([]string{"cellar", "garden"})
	o.tellLater("dark", "true")
	for seq := uint64(1); seq <= 10; seq++ {
		o.tellLater("dark", "true")
		o.endAction("valve", seq)
		if _, rejection := preview.CheckDeploy(o.speculative, &record.Deploy{Program: o.checked(edited, false)}, preview.Facts{}); rejection == nil {
			return
		}
	}
	o.endAction("valve", 11)
	o.asks(edited, "")
	t.Error("every try was refused until the traffic paused")
}

// act has an effect carry out its first waiting action, under the deployed program.
func (o *owner) act(t *testing.T, effect string) error {
	c, _ := o.saved.Graph.Index(effect)
	it := &o.config.Instances[c]
	order, err := it.Outbox.Decode(o.outbox(effect)[0])
	o.must(err)
	_, err = it.Effect.Act(t.Context(), rig.New(t, `log "it" { from = in }`), component.Action{Value: order, Lease: func() error { return nil }})
	return err
}

// confirm deploys a program, and reports whether the deploy asked.
func (o *owner) confirm(source string) (asked bool) {
	next := o.checked(source, false)
	_, rejection := preview.CheckDeploy(o.speculative, &record.Deploy{Program: next}, preview.Facts{})
	o.replace(next)
	return rejection != nil
}

// The tests below are for journal/bugs/deploy-and-effect-disagree.md.

// An action goes out whole, to wherever its block now sends, unless a deploy has asked. Each pair of edits is tried.
func TestARequestGoesOutAsItWasMadeUnlessADeployHasAsked(t *testing.T) {
	t.Parallel()
	const first = `input "in" { type = { ml = int } }; variable "unit" { start = "ml" };
		http "it" {; from = in; url = "URL/a"; method = "PUT"; query = { unit = unit }; headers = { "X-Door" = "garage" }; body = value;}`
	says := [][]string{
		{`"garage"`, `"front"`}, {`"garage"`, `"${value.ml}"`}, {"body = value", `body = "${value.ml}"`}, {"{ unit = unit }", "{ in = unit }"},
		{"headers = {", `headers = { "Content-Type" = "application/x-www-form-urlencoded",`},
	}
	goes := [][]string{{"/a", "/b"}, {"PUT", "POST"}}
	edits := slices.Concat(says, goes, [][]string{{"ml = int", "ml = float"}})
	var got string
	server := rig.Serve(t, func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		got = fmt.Sprint(r.URL.RawQuery, " ", r.Header["X-Door"], r.Header["Content-Type"], string(body))
	})
	for pair := range len(edits) * len(edits) {
		source := strings.Replace(first, "URL", server.URL, 1)
		o, asked, reworded, moved := newOwner(t, source), false, false, false
		o.tellLater("in", `{"ml":1}`)
		for _, i := range slices.Compact([]int{pair / len(edits), pair % len(edits)}) {
			source = strings.Replace(source, edits[i][0], edits[i][1], 1)
			asked, reworded, moved = o.confirm(source) || asked, reworded || i < len(says), moved || i >= len(says) && i < len(says)+len(goes)
		}
		got = ""
		err := o.act(t, "it")
		if want := `unit=ml [garage] [application/json]{"ml":1}`; asked != (reworded && moved) || asked != (err != nil) || !asked && got != want {
			t.Errorf("asked is %v, the error %v and the request %q, under %s", asked, err, got, source)
		}
	}
}

func TestADeployAsksOnlyWhileActionsOfAnEarlierMakerAreHeld(t *testing.T) {
	o := newOwner(t, lampAndValve)
	o.tellLater("dark", "true")
	o.tellLater("dark", "true")
	o.put(editedLampAndValve([]string{"cellar", "garden"}))
	o.tellLater("dark", "true")
	moved := editedLampAndValve([]string{"cellar", "garden"}, movesValve)
	o.endAction("valve", 1, 1)
	o.asks(moved, "valve")
	o.endAction("valve", 2)
	o.asks(moved, "valve") // for the doubt
	o.command(record.Command{Settle: &record.Settle{Component: "valve", First: 1, Last: 1, Verdict: record.Retry}})
	o.endAction("valve", 3)
	o.asks(moved, "valve") // for its copy
	o.tellLater("dark", "true")
	o.endAction("valve", 4)
	o.asks(moved, "")
}

func TestAnotherCommandTakesWaitingArgumentsThatWereCheckedAlike(t *testing.T) {
	const source = `input "in" { type = string }; variable "volume" { start = 5 }; exec "it" {; from = in; command = %s; args = [value, "${volume}"];}`
	for command, asks := range map[string]bool{`["echo", "new", "--"]`: false, `["echo", "new"]`: true} {
		o := newOwner(t, fmt.Sprintf(source, `["echo", "old", "--"]`))
		o.tellLater("in", `"-n"`)
		asked := o.confirm(fmt.Sprintf(source, command))
		if err := o.act(t, "it"); asked != asks || asks != strings.Contains(fmt.Sprint(err), "an edit has changed both") {
			t.Errorf("for %s, asked is %v and the error %v", command, asked, err)
		}
	}
}

func TestADeployAsksBeforeAFileWrapsLinesThatWereMadeBare(t *testing.T) {
	const source = `input "in" { type = string }; file "it" {; from = in; path = "log"; %s}`
	o := newOwner(t, fmt.Sprintf(source, "line = value;"))
	o.tellLater("in", `"a"`)
	o.asks(fmt.Sprintf(source, ""), "it")
}

// checkedAt6 is checked for a Body of version 6.
func (o *owner) checkedAt6(source string) *shape.Program {
	former, err := program.Dialect{Language: 6}.Compile("it.hcl", []byte(strings.ReplaceAll(source, ";", "\n")), o.kinds, nil)
	o.must(err)
	former.Edit, err = program.Deployed{Components: o.saved.Graph.Components, Instances: o.config.Instances}.Edit(former, o.kinds, false)
	o.must(err)
	former.Edit.From = o.saved.Graph.Hash
	return former
}

func TestAnActionThatHasWaitedThroughAnEditAtVersion6IsNotRefusedUnasked(t *testing.T) {
	const rest = `input "in" { type = int }; variable "unit" { start = "ml" };`
	source := func(path, body string) string {
		return rest + fmt.Sprintf(`http "it" {; from = in; url = "http://valve/%s"; body = "%s ${unit}";}`, path, body)
	}
	for when, rise := range map[string]func(o *owner, edited string) func(string) *shape.Program{
		"at version 6": func(o *owner, _ string) func(string) *shape.Program { return o.checkedAt6 },
		"with the rise": func(o *owner, _ string) func(string) *shape.Program {
			return func(source string) *shape.Program { return o.checked(source, false) }
		},
		"after the rise": func(o *owner, edited string) func(string) *shape.Program {
			o.asks(edited, "")
			o.put(edited)
			return func(source string) *shape.Program { return o.checked(source, false) }
		},
	} {
		for _, edited := range []string{source("a", "shut"), source("b", "open")} {
			o := newOwner(t, rest)
			o.replace(o.checkedAt6(source("a", "open")))
			o.tellLater("in", "1")
			o.replace(o.checkedAt6(edited))
			deploy := &record.Deploy{Program: rise(o, edited)(source("b", "shut"))}
			if _, rejection := preview.CheckDeploy(o.speculative, deploy, preview.Facts{}); rejection == nil {
				t.Errorf("%s, nothing asks about the edit after %s", when, edited)
			}
			o.endAction("it", 1)
			if _, rejection := preview.CheckDeploy(o.speculative, deploy, preview.Facts{}); rejection != nil {
				t.Errorf("%s, once the action is done: %v", when, rejection)
			}
		}
	}
}

func TestActionsOfVersion6OutlastTheRiseAndAskBeforeTheirHeadersChange(t *testing.T) {
	var got string
	server := rig.Serve(t, func(_ http.ResponseWriter, r *http.Request) { got = r.URL.String() + " " + r.Header.Get("X-Door") })
	const rest = `input "in" { type = int }; variable "unit" { start = "ml" };`
	source := rest + `http "it" {; from = in; url = "` + server.URL + `/a"; query = { unit = unit }; headers = { "X-Door" = "garage" };}`
	o := newOwner(t, rest)
	o.replace(o.checkedAt6(source))
	o.tellLater("in", "1")
	for _, to := range []string{"/a", "/b"} {
		source = strings.Replace(source, "/a", to, 1)
		o.asks(strings.Replace(source, "garage", "front", 1), "it")
		if asked, err := o.confirm(source), o.act(t, "it"); asked || err != nil || got != to+"?unit=ml garage" {
			t.Errorf("for %s, asked is %v, the error %v and the request %q", to, asked, err, got)
		}
	}
}

// See journal/bugs/edit-changes-how-actions-act.md.
func TestADeployAsksBeforeWaitingActionsGetAnotherModeRetainOrQoS(t *testing.T) {
	t.Parallel()
	const file, out = `file "it" {; from = in; line = value; path = "diary";`, `mqtt_out "it" {; from = in; topic = "door"; broker = "mqtt://hub";`
	for _, c := range []struct{ block, setting, place string }{{file, `mode = "replace";`, "diary"}, {out, "retain = true;", "hub"}, {out, "qos = 0;", "hub"}} {
		source := func(setting, place string) string {
			return `input "in" { type = string };` + strings.Replace(c.block, c.place, place, 1) + setting + "}"
		}
		for _, settings := range [][2]string{{"", c.setting}, {c.setting, ""}} {
			was, is := settings[0], settings[1]
			o := newOwner(t, source(was, c.place))
			o.sleep("it") // as when no host reaches its device
			o.tellLater("in", `"a"`)
			o.asks(source(is, c.place), "it")
			o.asks(source(was, "other"), "")
			o.sleep("")
			o.asks(source(is, c.place), "it")
			o.asks(source(is, "other"), "it")
			o.asks(source(was, "other"), "")
			o.put(source(was, "other"))
			o.asks(source(is, "other"), "it")
			o.endAction("it", 1)
			o.asks(source(is, "other"), "")
		}
	}
}
