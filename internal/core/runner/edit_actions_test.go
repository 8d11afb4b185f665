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
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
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
	result, _ := preview.CheckDeploy(o.speculative, &record.Deploy{Program: o.checked(editedLampAndValve(swapsLamp), false)}, nil, nil)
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

	c, _ := o.saved.Graph.Index("lamp")
	it := &o.config.Instances[c]
	order, err := it.Outbox.Decode(o.outbox("lamp")[0])
	o.must(err)
	_, err = it.Effect.Act(t.Context(), rig.New(t, `log "it" { from = in }`), component.Action{Value: order, Lease: func() error { return nil }})
	o.must(err)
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
		if _, rejection := preview.CheckDeploy(o.speculative, &record.Deploy{Program: o.checked(edited, false)}, nil, nil); rejection == nil {
			return
		}
	}
	o.endAction("valve", 11)
	o.asks(edited, "")
	t.Error("every try was refused until the traffic paused")
}
