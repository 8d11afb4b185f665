package device_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

const formerMessage = "{binary = optional(bytes), duplicate = optional(bool), oversize = optional(bool), packet = optional(int), " +
	"payload = string, request = optional(bytes), retained = optional(bool), topic = optional(string)}"

func TestOlderProgramsKeepTheirTypesAndANewLanguageIsNoEdit(t *testing.T) {
	t.Parallel()
	const call = "{body = string, path = list(string), query = map(string), request = optional(bytes), title = string}"
	for block, want := range map[string][]string{
		`sensor "it" { file = "a" }`:                                                    {formerMessage, ""},
		`mqtt_in "it" { ; broker = "mqtt://hub.example" ; topic = "a" ; }`:              {formerMessage, ""},
		`mqtt_out "it" { ; from = in ; broker = "mqtt://hub.example" ; topic = "a" ; }`: {"", "{payload = string, request = optional(bytes), topic = string}"},
		`request "it" { ; from = in ; url = "http://hub.example" ; }`:                   {formerMessage, call},
		`notify "it" { ; from = in ; url = "http://hub.example" ; }`:                    {"", call},
		`exec "it" { ; from = in ; command = ["date"] ; }`:                              {formerMessage, "{args = list(string), request = optional(bytes), stdin = string}"},
		`file "it" { ; from = in ; path = "a" ; }`:                                      {"", "{line = string, request = optional(bytes)}"},
		`log "it" { from = in }`:                                                        {"", "string"},
	} {
		old, next := rig.Former(t, "%s", block), rig.New(t, "%s", block)
		rig.Equal(t, []string{old.Shape.Inbox, old.Shape.Outbox}, want...)
		for i, wider := range []string{next.Shape.Inbox, next.Shape.Outbox} {
			if wider != "" && !handover.Wider(want[i], wider) {
				t.Errorf("%s does not widen to %s", want[i], wider)
			}
		}
		edit, err := program.Deployed{Components: old.Program.Components, Instances: program.Load(old.Program, kinds.Builtin())}.Edit(next.Program, kinds.Builtin(), false)
		if err != nil || handover.Edited(&old.Shape, &next.Shape, edit) {
			t.Errorf("%s counts as edited (%v)", block, err)
		}
	}
}

// widened converts a waiting value as a deploy does.
func widened(t *testing.T, v component.Value, from, to *component.Type) component.Value {
	data, err := to.Widen(nil, from, from.Append(nil, v), 8<<20)
	testkit.Must(t, err)
	v, err = to.Decode(data)
	testkit.Must(t, err)
	return v
}

func TestAnOrderAndAnAnswerKeepTheirCauseInANewLanguage(t *testing.T) {
	t.Parallel()
	const block = `request "it" { ; from = in ; url = %q ; url_path = [%q, value] ; emit = "${request} ${value}" ; }`
	url := rig.Serve(t, func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.URL.Path) }).URL
	old, next := rig.Former(t, block, url, "old"), rig.New(t, block, url, "old")
	_ = old.Expect("hall", "done")
	rig.Equal(t, old.Emitted, `"hall /old/hall"`)
	answers, err := old.Effect.Act(t.Context(), old, component.Action{Value: old.Handed[0], Lease: func() error { return nil }})
	testkit.Must(t, err)

	next.Hand(widened(t, old.Handed[0], old.Outbox, next.Outbox))
	testkit.Must(t, next.CarryOut())
	testkit.Must(t, next.Processor.Process(next, component.Inbox, widened(t, answers[0], old.Inbox, next.Inbox)))
	rig.Equal(t, next.Emitted, `"hall /old/hall"`, `"hall /old/hall"`)

	// Such an order does not say how its answer was to be read.
	edited := rig.New(t, block, url, "new")
	edited.Hand(widened(t, old.Handed[0], old.Outbox, edited.Outbox))
	rig.Mentions(t, edited.CarryOut(), `"/old/hall" is from before an edit`)
	testkit.Must(t, edited.Processor.Process(edited, component.Inbox, widened(t, answers[0], old.Inbox, edited.Inbox)))
	rig.Equal(t, edited.Emitted, `"hall /old/hall"`)

	answer := device.Messages.Decode(rig.Taken(t, fmt.Sprintf(block, url, "new")))
	if answer.Request != nil || answer.Cause == nil || answer.Sent == nil || answer.Stamp == nil {
		t.Errorf("a new answer is %+v", answer)
	}
}

func TestABareLineOfFormat2WidensToAnOrderOfToday(t *testing.T) {
	t.Parallel()
	r := rig.New(t, `file "it" { ; from = in ; path = "a" ; line = value ; }`)
	r.Hand(widened(t, component.String("old"), component.StringType, r.Outbox))
	testkit.Must(t, r.CarryOut())
	rig.Equal(t, r.Lines("a"), "old")
}
