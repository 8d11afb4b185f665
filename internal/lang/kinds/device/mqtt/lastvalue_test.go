package mqtt_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

type evaluating struct{ *rig.Rig }

func (evaluating) Evaluator() *component.Evaluator { return new(component.Evaluator) }

// gated deploys a source, whose last value is heard, with a new gate by it. It returns what one value then gives.
func gated(t *testing.T, before, after string, heard component.Value) []string {
	t.Helper()
	old, err := rig.Compile(before)
	must(t, err)
	after += ` ; gate "it" { ; from = in ; by = source ; }`
	p, err := rig.Compile(after)
	must(t, err)
	edit, err := program.Deployed{Components: old.Components, Instances: program.Load(old, kinds.Builtin())}.Edit(p, kinds.Builtin(), false)
	must(t, err)
	change := handover.Change{Before: old.Components, After: p.Components, Was: handover.Match(old.Components, p.Components, edit), Edit: edit}
	primer := handover.Primer{Plan: change.Plan(), Components: p.Components, Instances: program.Load(p, kinds.Builtin())}
	for c, part := range primer.Plan {
		if p.Components[c].Name == "source" {
			part.Heard = primer.Instances[c].Inbox.Append(nil, heard)
		}
	}
	r := rig.New(t, "%s", after)
	if gate := slices.IndexFunc(p.Components, func(c shape.Component) bool { return c.Name == "it" }); primer.Plan.Due(gate, 0) {
		must(t, primer.Prime(r, gate, true))
	}
	must(t, r.Processor.Process(evaluating{r}, 0, value.String("open")))
	return r.Emitted
}

const is21 = `mqtt_in "source" { ; broker = %q ; topics = [%s] ; payload = int ; emit = value == 21 ; }`

func TestALastMessageFillsAGateUnlessBothItsAddressAndItsReadingHaveChanged(t *testing.T) {
	t.Parallel()
	broker, s := subscribed(t, "payload = int")
	broker.Publish("home/hall", "21", false)
	heard := s.Next().Value
	same := fmt.Sprintf(is21, broker.URL, `"home/#"`)
	rig.Equal(t, gated(t, same, same, heard), `"open"`)
	for _, other := range []string{fmt.Sprintf(is21, "mqtt://hub.example", `"home/#"`), fmt.Sprintf(is21, broker.URL, `"other"`)} {
		rig.Equal(t, gated(t, other, other, heard), `error: it gets no present value from source, and waits for the next: `+
			`the payload "21" is from before an edit that changed both where payloads come from and how they are read`)
	}
}

func TestAMessageOfADroppedTopicIsNotTheLastValue(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	s.Stop()
	broker.Publish("a", "7", false)
	s = s.Edited(intInput, broker.URL, `"b"`).Start()
	for !slices.Contains(s.Emitted, `error: the message "7" came on "a", which the edited input no longer reads`) {
		next := rig.Receive(t, s.Readings)
		if s.Keep(next); !s.Inbox.HasField(s.Inbox.Append(nil, next.Value), shape.NoticeField) {
			t.Fatalf("%s would replace the last value", s.Inbox.AppendJSON(nil, next.Value))
		}
	}
}

func TestASourceThatIsEditedWithItsNewGateFillsItIfItHearsTheSame(t *testing.T) {
	t.Parallel()
	broker, s := subscribed(t, "payload = int")
	broker.Publish("home/hall", "21", false)
	heard, before := s.Next().Value, fmt.Sprintf(is21, broker.URL, `"home/#"`)
	rig.Equal(t, gated(t, before, fmt.Sprintf(is21, broker.URL, `"home/#", "other"`), heard), `"open"`)
	rig.Equal(t, gated(t, before, fmt.Sprintf(is21, broker.URL, `"other"`), heard))
	rig.Equal(t, gated(t, before, fmt.Sprintf(is21, "mqtt://hub.example", `"home/#"`), heard))

	const sensor = `sensor %q { ; command = ["echo", %q] ; payload = int ; emit = value > %d ; }`
	heard, before = rig.Taken(t, fmt.Sprintf(sensor, "it", "21", 30)), fmt.Sprintf(sensor, "source", "21", 30)
	rig.Equal(t, gated(t, before, fmt.Sprintf(sensor, "source", "21", 20), heard), `"open"`)
	rig.Equal(t, gated(t, before, fmt.Sprintf(sensor, "source", "0", 20), heard))
}

// journal/bugs/new-gate-gets-no-last-value.md
func TestANewGateDoesNotReadAnOldBrokersMessageWithTheNewEmit(t *testing.T) {
	t.Parallel()
	celsius, s := subscribed(t, "payload = int ; emit = value < 0")
	celsius.Publish("home/hall", "20", false)
	const frost = `mqtt_in "source" { ; broker = "mqtt://fahrenheit.example" ; topics = ["home/#"] ; payload = int ; emit = value < 32 ; }`
	if slices.Contains(gated(t, frost, frost, s.Next().Value), `"open"`) {
		t.Error("Celsius was read as Fahrenheit")
	}
}
