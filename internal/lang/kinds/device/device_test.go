package device_test

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline/component"
)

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
		if _, err := compile(block); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", block, err, want)
		}
	}
}

func TestTheManualsExamplesCompile(t *testing.T) {
	manual, err := os.ReadFile("../../../../docs/devices.md")
	must(t, err)
	source := "input \"hourly\" { type = time }\ninput \"notices\" { type = string }\n"
	for _, block := range regexp.MustCompile("(?s)```hcl\n(.*?)```").FindAllSubmatch(manual, -1) {
		source += string(block[1])
	}
	p, err := compile(source)
	must(t, err)
	if len(p.Components) < 10 {
		t.Fatalf("found only %d components", len(p.Components))
	}
}

func TestImpliedNeeds(t *testing.T) {
	equal(t, newRig(t, `sensor "it" { file = "a" }`).shape.Needs, "files", "sensor")
	equal(t, newRig(t, `sensor "it" { command = ["date"] }`).shape.Needs, "exec", "sensor")
	equal(t, newRig(t, `exec "it" { ; from = in ; command = ["date"] ; }`).shape.Needs, "exec")
	equal(t, newRig(t, `file "it" { ; from = in ; path = "a" ; }`).shape.Needs, "files")
}

func TestSensorSamplesAFile(t *testing.T) {
	r := newRig(t, `sensor "it" { ; file = "temp" ; every = "5ms" ; payload = int ; emit = value / 1000 ; }`)
	mentions(t, r.probe(), "no such file")
	path := filepath.Join(r.folder, "temp")
	must(t, os.WriteFile(path, []byte("21500\r\n"), 0o600))
	must(t, r.probe())
	s := r.start()
	s.save(2)
	equal(t, r.emitted, "21.5", "21.5")
	must(t, os.Remove(path))
	mentions(t, receive(t, s.ended), "no such file")
}

func TestSensorFollowsAPipeAcrossWriters(t *testing.T) {
	r := newRig(t, `sensor "it" { ; file = "pipe" ; type = int ; }`)
	path := filepath.Join(r.folder, "pipe")
	must(t, syscall.Mkfifo(path, 0o600))
	s := r.start()
	must(t, os.WriteFile(path, []byte("1\r\n\r\n"), 0))
	must(t, os.WriteFile(path, []byte("\xff\n3\n"), 0))
	s.save(3)
	equal(t, r.emitted, "1", "error", "3")
}

func TestSensorFollowsACommand(t *testing.T) {
	r := newRig(t, `sensor "it" { ; command = ["sh", "-c", "echo ON; echo off; echo unplugged >&2; exit 1"] ; type = bool ; }`)
	s := r.start()
	s.save(2)
	equal(t, r.emitted, "true", "false")
	mentions(t, receive(t, s.ended), "unplugged")
}

func TestSimulatedSensorCounts(t *testing.T) {
	r := newRig(t, `sensor "it" { ; every = "1ms" ; simulate = "${host} ${n}" ; }`)
	r.start().save(2)
	equal(t, r.emitted, `"pi 1"`, `"pi 2"`)
}

func TestFile(t *testing.T) {
	r := newRig(t, `file "it" { ; from = in ; path = "logs/out" ; }`)
	mentions(t, r.probe(), "cannot write")
	_ = r.expect("early", "not done")
	must(t, os.Mkdir(filepath.Join(r.folder, "logs"), 0o700))
	must(t, r.probe())
	must(t, r.act("Küche"))
	equal(t, r.lines("logs/out"), `{"seq":2,"epoch":3,"token":"t0k","value":"Küche"}`)

	for mode, want := range map[string][]string{"append": {`a\nb!`, "c!"}, "replace": {"c!"}} {
		r = newRig(t, `file "it" { ; from = in ; path = "out" ; mode = %q ; line = "${value}!" ; }`, mode)
		must(t, r.act("a\nb"))
		must(t, r.act("c"))
		equal(t, r.lines("out"), want...)
	}
}

func TestExecPassesValuesAsText(t *testing.T) {
	t.Setenv("PRIVATE", "of the host")
	r := newRig(t, `exec "it" { ; from = in ; command = ["sh", "-c", "echo \"$1|$(cat)|$BODYLINE_TOKEN|$PRIVATE|$KEY\"", "script"]
		args = [value] ; stdin = "in" ; secret_env = { KEY = "key" } ; emit = [request, value] ; }`)
	must(t, r.probe())
	must(t, r.act("$(echo x); `echo y` *"))
	equal(t, r.emitted, "[\"$(echo x); `echo y` *\",\"$(echo x); `echo y` *|in|t0k||[secret]\"]")
	mentions(t, r.act("a\x00b"), "NUL")
}

func TestAValueCannotBecomeAnOption(t *testing.T) {
	r := newRig(t, `exec "it" { ; from = in ; command = ["echo"] ; args = ["-n", value] ; options = ["-n"] ; }`)
	mentions(t, r.act("-e"), "for an option")
	must(t, r.act("-2.5"))
	r = newRig(t, `exec "it" { ; from = in ; command = ["echo", "--"] ; args = [value] ; }`)
	must(t, r.act("-e"))
	equal(t, r.emitted, `"-- -e"`)
}

func TestExecOutcomes(t *testing.T) {
	r := newRig(t, `exec "it" { ; from = in ; command = ["sh", "-c", "echo $KEY refused >&2; exit 3"] ; secret_env = { KEY = "key" } ; }`)
	mentions(t, r.expect("", "failed"), `exit status 3: "[secret] refused"`)
	r = newRig(t, `exec "it" { ; from = in ; command = ["sleep", "60"] ; timeout = "300ms" ; }`)
	mentions(t, r.expect("", "unsure"), "timeout")
	r = newRig(t, `exec "it" { ; from = in ; command = ["head", "-c", "2000000", "/dev/zero"] ; }`)
	mentions(t, r.act(""), "larger than the limit")
	r = newRig(t, `exec "it" { ; from = in ; command = ["no-such-program"] ; }`)
	mentions(t, r.probe(), "not found")
	_ = r.expect("", "not done")
}

func TestLog(t *testing.T) {
	var written bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&written, nil)))
	must(t, newRig(t, `log "it" { from = in }`).act("two\nlines"))
	if !strings.HasSuffix(written.String(), "component=it seq=1 message=\"two\\nlines\"\n") {
		t.Fatalf("logged %q", &written)
	}
}

func TestOnlyARealShellTakesOptions(t *testing.T) {
	const block = `exec "it" { ; from = in ; command = [%s] ; args = [value] ; }`
	for _, command := range []string{`"echo", "fish", "/"`, `"env", "echo", "/bin/sh", "x"`} {
		mentions(t, newRig(t, block, command).act("--version"), "for an option")
	}
	must(t, newRig(t, block, `"timeout", "9", "sh", "-c", "true", "script"`).act("--version"))
}

func TestFilesAndCommandsCheckTheLeaseLast(t *testing.T) {
	for _, block := range []string{`file "it" { ; from = in ; path = "out" ; }`, `file "it" { ; from = in ; path = "out" ; mode = "replace" ; }`, `exec "it" { ; from = in ; command = ["true"] ; }`} {
		r := newRig(t, "%s", block)
		r.lapsed = component.NotDone(errors.New("lapsed"))
		mentions(t, r.expect("late", "not done"), "lapsed")
		if text, _ := os.ReadFile(filepath.Join(r.folder, "out")); len(text) > 0 {
			t.Errorf("%s wrote %q", block, text)
		}
	}
}
