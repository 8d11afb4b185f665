package device_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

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
			v := rig.Taken(t, block("a", ""))
			for after, want := range map[string]string{block("b", ""): `"/a"`, block("a", "emit = upper(value)"): `"/A"`} {
				r := rig.New(t, "%s", after)
				must(t, r.Processor.Process(r, component.Inbox, v))
				rig.Equal(t, r.Emitted, want)
			}
			for _, reading := range []string{"emit = upper(value)", "payload = bytes"} {
				r := rig.New(t, "%s", block("b", reading))
				rig.Mentions(t, r.Processor.Process(r, component.Inbox, v), "is from before an edit")
			}
		})
	}
}

func TestAnAnswerUnderWayOutlastsAWiderType(t *testing.T) {
	block := `input "v" { type = enum(%s) } ; request "it" { ; from = v ; url = "` + echoPath(t) + `" ; url_path = [value] ; emit = "${request} ${value}" ; }`
	r := rig.New(t, block, `"attic", "hall"`)
	must(t, r.Processor.Process(r, component.Inbox, rig.Taken(t, fmt.Sprintf(block, `"hall"`))))
	rig.Equal(t, r.Emitted, `"hall /hall"`)
}

// atHome is a block whose address and reading share a constant.
const atHome = `zone = "Europe/Berlin" ; const { home = { city = "a", mark = "!", greeting = "hello" } } ; ` +
	`%s = [const.home.city, date(now)] ; emit = "${request}${const.home.mark}" ; }`

func TestOneEditOfAConstantOrTheZoneKeepsAnAnswerUnderWay(t *testing.T) {
	for _, head := range []string{`request "it" { ; from = in ; url = "` + echoPath(t) + `" ; url_path`, `exec "it" { ; from = in ; command = ["echo"] ; args`} {
		block := fmt.Sprintf(atHome, head)
		v := rig.Taken(t, block)
		for _, edit := range [][3]string{{"hello", "hi", `"hall!"`}, {"Berlin", "Paris", `"hall!"`}, {`"a"`, `"b"`, `"hall!"`}, {"!", "?", `"hall?"`}} {
			r := rig.New(t, "%s", strings.Replace(block, edit[0], edit[1], 1))
			must(t, r.Processor.Process(r, component.Inbox, v))
			rig.Equal(t, r.Emitted, edit[2])
		}
		r := rig.New(t, "%s", strings.NewReplacer(`"a"`, `"b"`, "!", "?").Replace(block))
		rig.Mentions(t, r.Processor.Process(r, component.Inbox, v), "is from before an edit")
	}
}

func TestAnotherEntryInASharedTableKeepsAnAnswerUnderWay(t *testing.T) {
	t.Parallel()
	const block = `const { ids = tomap({ hall = "1"%s }) } ; exec "it" { ; from = in ; command = ["echo"] ; args = [const.ids[value]] ; emit = const.ids[request] ; }`
	v := rig.Taken(t, fmt.Sprintf(block, ""))
	r := rig.New(t, block, `, attic = "2"`)
	must(t, r.Processor.Process(r, component.Inbox, v))
	rig.Equal(t, r.Emitted, `"1"`)
	for _, edit := range [][2]string{{`"1"`, `"3"`}, {"echo", "printf"}} {
		r := rig.New(t, strings.Replace(block, edit[0], edit[1], 1), `, attic = "2"`)
		rig.Mentions(t, r.Processor.Process(r, component.Inbox, v), "is from before an edit")
	}
}
