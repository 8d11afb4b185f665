package device_test

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

var must = testkit.Must

func TestMistakes(t *testing.T) {
	for block, want := range map[string]string{
		`sensor "it" {}`: "set one of file, command, simulate",
		`sensor "it" { ; file = "a" ; simulate = 1 ; }`:                         "cannot both be set",
		`sensor "it" { ; simulate = 1 ; every = "0s" ; }`:                       "above zero",
		`exec "it" { ; from = in ; command = [] ; }`:                            "a command is a program",
		`exec "it" { ; from = in ; command = [value] ; }`:                       "value",
		`exec "it" { ; from = in ; command = ["sh", "-c"] ; args = [value] ; }`: "shell's script",
		`exec "it" { ; from = in ; command = ["/bin/bash"] ; stdin = value ; }`: "shell's script",
		`http "it" { ; from = in ; url = "lamp.example" ; }`:                    "looks like http://",
		`http "it" { ; from = in ; url = "http://me:pw@lamp.example" ; }`:       "would be stored",
		`file "it" { ; from = in ; path = "a" ; mode = "add" ; }`:               `"append", "replace"`,
		`mqtt_in "it" { ; broker = "hub.example:1883" ; topic = "a" ; }`:        "looks like mqtt://",
		`mqtt_in "it" { ; broker = "mqtt://hub.example" ; topic = "a/#/b" ; }`:  "not a topic filter",
		`mqtt_out "it" { ; from = in ; broker = "mqtt://hub.example" ; }`:       "topic",
	} {
		if _, err := rig.Compile(block); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", block, err, want)
		}
	}
}

func TestTheManualsExamplesCompile(t *testing.T) {
	var manual []byte
	for _, name := range []string{"devices.md", "mqtt.md"} {
		page, err := os.ReadFile("../../../../docs/" + name)
		must(t, err)
		manual = append(manual, page...)
	}
	source := "input \"hourly\" { type = time }\ninput \"notices\" { type = string }\n"
	for _, block := range regexp.MustCompile("(?s)```hcl\n(.*?)```").FindAllSubmatch(manual, -1) {
		source += string(block[1])
	}
	p, err := rig.Compile(source)
	must(t, err)
	if len(p.Components) < 10 {
		t.Fatalf("found only %d components", len(p.Components))
	}
}

func TestImpliedNeeds(t *testing.T) {
	rig.Equal(t, rig.New(t, `sensor "it" { file = "a" }`).Shape.Needs, "files", "sensor")
	rig.Equal(t, rig.New(t, `sensor "it" { command = ["date"] }`).Shape.Needs, "exec", "sensor")
	rig.Equal(t, rig.New(t, `exec "it" { ; from = in ; command = ["date"] ; }`).Shape.Needs, "exec")
	rig.Equal(t, rig.New(t, `file "it" { ; from = in ; path = "a" ; }`).Shape.Needs, "files")
}

func TestLog(t *testing.T) {
	var written bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&written, nil)))
	must(t, rig.New(t, `log "it" { from = in }`).Act("two\nlines"))
	if !strings.HasSuffix(written.String(), "component=it seq=1 message=\"two\\nlines\"\n") {
		t.Fatalf("logged %q", &written)
	}
}

func TestFilesAndCommandsCheckTheLeaseLast(t *testing.T) {
	for _, block := range []string{`file "it" { ; from = in ; path = "out" ; }`, `file "it" { ; from = in ; path = "out" ; mode = "replace" ; }`, `exec "it" { ; from = in ; command = ["true"] ; }`} {
		r := rig.New(t, "%s", block)
		r.Lapsed = component.NotDone(errors.New("lapsed"))
		rig.Mentions(t, r.Expect("late", "not done"), "lapsed")
		if text, _ := os.ReadFile(filepath.Join(r.Folder, "out")); len(text) > 0 {
			t.Errorf("%s wrote %q", block, text)
		}
	}
}
