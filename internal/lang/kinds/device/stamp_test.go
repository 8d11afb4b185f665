package device_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// taken returns what a block saves for one reading, or for its answer to "hall".
func taken(t *testing.T, block string) component.Value {
	r := newRig(t, "%s", block)
	if r.Source != nil {
		must(t, os.WriteFile(filepath.Join(r.folder, "a"), []byte("/a"), 0o600))
		return receive(t, r.start().readings).value
	}
	v, err := r.From[0].ParseText("hall")
	must(t, err)
	must(t, r.Processor.Process(r, 0, v))
	results, err := r.Effect.Act(t.Context(), r, component.Action{Value: r.handed[0], Lease: func() error { return nil }})
	must(t, err)
	return results[0]
}

func TestAPayloadUnderWayIsNotReadByAProgramForAnotherAddress(t *testing.T) {
	url := echoPath(t)
	for name, head := range map[string]string{
		"url":            `request "it" { ; from = in ; url = "` + url + `/%s"`,
		"url_path":       `request "it" { ; from = in ; url = "` + url + `" ; url_path = [%q]`,
		"command":        `exec "it" { ; from = in ; command = ["echo", "/%s"]`,
		"args":           `exec "it" { ; from = in ; command = ["echo"] ; args = ["/%s"]`,
		"sampled sensor": `sensor "it" { ; file = %q ; every = "1h"`,
		"sensor's lines": `sensor "it" { ; command = ["echo", "/%s"]`,
	} {
		t.Run(name, func(t *testing.T) {
			block := func(address, reading string) string { return fmt.Sprintf(head, address) + " ; " + reading + " ; }" }
			v := taken(t, block("a", ""))
			for after, want := range map[string]string{block("b", ""): `"/a"`, block("a", "emit = upper(value)"): `"/A"`} {
				r := newRig(t, "%s", after)
				must(t, r.Processor.Process(r, component.Inbox, v))
				equal(t, r.emitted, want)
			}
			for _, reading := range []string{"emit = upper(value)", "payload = bytes"} {
				r := newRig(t, "%s", block("b", reading))
				mentions(t, r.Processor.Process(r, component.Inbox, v), "is from before an edit")
			}
		})
	}
}

func TestAnAnswerUnderWayOutlastsAWiderType(t *testing.T) {
	block := `input "v" { type = enum(%s) } ; request "it" { ; from = v ; url = "` + echoPath(t) + `" ; url_path = [value] ; emit = "${request} ${value}" ; }`
	r := newRig(t, block, `"attic", "hall"`)
	must(t, r.Processor.Process(r, component.Inbox, taken(t, fmt.Sprintf(block, `"hall"`))))
	equal(t, r.emitted, `"hall /hall"`)
}

func TestASavedMessageIsNotReadByAProgramForAnotherTopic(t *testing.T) {
	broker, s := subscribed(t, "payload = int")
	broker.Publish("home/hall", "21", false)
	v := s.next().value
	const less, refused = "emit = value - 1", `error: the payload "21" is from before an edit that changed both where payloads come from and how they are read`
	for _, c := range []struct{ broker, topics, emit, want string }{
		{broker.URL, `"other"`, "", "21"},
		{"mqtt://hub.example", `"home/#"`, "", "21"},
		{broker.URL, `"home/#"`, less, "20"},
		{broker.URL, `"home/hall", "other"`, less, "20"},
		{broker.URL, `"other"`, less, refused},
		{"mqtt://hub.example", `"home/#"`, less, refused},
	} {
		r := newRig(t, `mqtt_in "it" { ; broker = %q ; topics = [%s] ; payload = int ; %s ; }`, c.broker, c.topics, c.emit)
		must(t, r.Processor.Process(r, component.Inbox, v))
		equal(t, r.emitted, c.want)
	}
}

func TestAPayloadOfAnEarlierReleaseIsNotReadByAProgramForAnotherTopic(t *testing.T) {
	if t.Parallel(); known.Bug(t, "degrees were read as millidegrees") {
		return
	}
	r := newRig(t, `mqtt_in "it" { ; broker = "mqtt://hub.example" ; topic = "milli" ; payload = float ; emit = value / 1000 ; }`)
	if r.hear(`{"payload":"21.5","topic":%q}`, "degrees"); slices.Contains(r.emitted, "0.0215") {
		t.Error("degrees were read as millidegrees")
	}
}

// atHome is a block whose address and reading share a constant.
const atHome = `zone = "Europe/Berlin" ; const { home = { city = "a", mark = "!", greeting = "hello" } } ; ` +
	`%s = [const.home.city, date(now)] ; emit = "${request}${const.home.mark}" ; }`

func TestOneEditOfAConstantOrTheZoneKeepsAnAnswerUnderWay(t *testing.T) {
	for _, head := range []string{`request "it" { ; from = in ; url = "` + echoPath(t) + `" ; url_path`, `exec "it" { ; from = in ; command = ["echo"] ; args`} {
		block := fmt.Sprintf(atHome, head)
		v := taken(t, block)
		for _, edit := range [][3]string{{"hello", "hi", `"hall!"`}, {"Berlin", "Paris", `"hall!"`}, {`"a"`, `"b"`, `"hall!"`}, {"!", "?", `"hall?"`}} {
			r := newRig(t, "%s", strings.Replace(block, edit[0], edit[1], 1))
			must(t, r.Processor.Process(r, component.Inbox, v))
			equal(t, r.emitted, edit[2])
		}
		r := newRig(t, "%s", strings.NewReplacer(`"a"`, `"b"`, "!", "?").Replace(block))
		mentions(t, r.Processor.Process(r, component.Inbox, v), "is from before an edit")
	}
}

func TestAnotherEntryInASharedTableKeepsAnAnswerUnderWay(t *testing.T) {
	if t.Parallel(); known.Bug(t, "is from before an edit") {
		return
	}
	const block = `const { ids = tomap({ hall = "1"%s }) } ; exec "it" { ; from = in ; command = ["echo"] ; args = [const.ids[value]] ; emit = const.ids[request] ; }`
	r := newRig(t, block, `, attic = "2"`)
	must(t, r.Processor.Process(r, component.Inbox, taken(t, fmt.Sprintf(block, ""))))
}
