package process_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

var must = testkit.Must

// shellRig runs a script that answers with a number. Its $0 is a folder that lasts as long as the test.
func shellRig(t *testing.T, timeout, script string) (r *rig.Rig, folder string) {
	folder = t.TempDir()
	return rig.New(t, `exec "it" { ; from = in ; type = int ; timeout = %q ; command = ["sh", "-c", %q, %q] ; }`, timeout, script, folder), folder
}

func TestAnAnswerThatAChildStillPrintsIsNotEmittedInPart(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r, _ := shellRig(t, "1m", "printf 123; (sleep 4; echo slow >&2; echo 45) &")
	must(t, r.Act(""))
	rig.Equal(t, r.Emitted, "12345")
}

func TestAnAnswerThatStillGrowsAtTheTimeoutFails(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r, _ := shellRig(t, "3s", `while [ -d "$0" ] && printf 1; do sleep 0.3; done &`)
	rig.Mentions(t, r.Expect("", "failed"), "had not finished printing")
}

func TestAJobLivesOnAndMayPrint(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for redirection, fate := range map[string]string{">/dev/null": "done", "": "failed"} {
		r, folder := shellRig(t, "3s", `echo 7; while [ -d "$0" ]; do [ -d "$0/ping" ] && echo pong && echo warning >&2 && rmdir "$0/ping"; sleep 0.1; done `+redirection+" &")
		if r.Expect("", fate) == nil {
			rig.Equal(t, r.Emitted, "7")
		}
		ping := filepath.Join(folder, "ping")
		must(t, os.Mkdir(ping, 0o700))
		r.Eventually("the job runs on", func() bool { _, err := os.Stat(ping); return err != nil })
	}
}

func TestAnAnswerThatPausesUntilPastTheTimeoutIsNotEmittedInPart(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	// The pause lasts until the test has ended.
	r, _ := shellRig(t, "3s", `printf 123; (while [ -d "$0" ]; do sleep 0.1; done; echo 45) &`)
	rig.Mentions(t, r.Expect("", "failed"), `"123"`)
	rig.Equal(t, r.Emitted)
}

func TestAScriptWithoutItsInterpreterFailsItsProbe(t *testing.T) {
	t.Parallel()
	for _, line := range []string{"#!%s", "#! %s -e\n", "#!\t%s\t-e\necho\n"} {
		script := filepath.Join(t.TempDir(), "script")
		must(t, os.WriteFile(script, fmt.Appendf(nil, line, script+"-sh"), 0o700))
		r := rig.New(t, `exec "it" { ; from = in ; command = [%q] ; }`, script)
		rig.Mentions(t, r.Probe(), "script-sh")
		must(t, os.Symlink("/bin/sh", script+"-sh"))
		must(t, r.Probe())
	}
}

// It is not parallel, since a file that another test's fork holds open for writing cannot be run.
func TestAProgramThatTheSystemRefusedFailsItsProbeUntilItIsReplaced(t *testing.T) {
	program := filepath.Join(t.TempDir(), "program")
	must(t, os.WriteFile(program, []byte("\x7fELF for another machine"), 0o700))
	r := rig.New(t, `exec "it" { ; from = in ; command = [%q] ; }`, program)
	rig.Mentions(t, r.Expect("", "not done"), "exec format error")
	rig.Mentions(t, r.Probe(), "exec format error")
	must(t, os.WriteFile(program, []byte("#!/bin/sh\n"), 0o700))
	must(t, r.Probe())
}

func TestExecPassesValuesAsText(t *testing.T) {
	t.Setenv("PRIVATE", "of the host")
	r := rig.New(t, `exec "it" { ; from = in ; command = ["sh", "-c", "echo \"$1|$(cat)|$BODYLINE_TOKEN|$PRIVATE|$KEY\"", "script"]
		args = [value] ; stdin = "in" ; secret_env = { KEY = "key" } ; emit = [request, value] ; }`)
	must(t, r.Probe())
	must(t, r.Act("$(echo x); `echo y` *"))
	rig.Equal(t, r.Emitted, "[\"$(echo x); `echo y` *\",\"$(echo x); `echo y` *|in|t0k||[secret]\"]")
	rig.Mentions(t, r.Act("a\x00b"), "NUL")
}

func TestAValueCannotBecomeAnOption(t *testing.T) {
	r := rig.New(t, `exec "it" { ; from = in ; command = ["echo"] ; args = ["-n", value] ; options = ["-n"] ; }`)
	rig.Mentions(t, r.Act("-e"), "for an option")
	must(t, r.Act("-2.5"))
	r = rig.New(t, `exec "it" { ; from = in ; command = ["echo", "--"] ; args = [value] ; }`)
	must(t, r.Act("-e"))
	rig.Equal(t, r.Emitted, `"-- -e"`)
}

func TestExecOutcomes(t *testing.T) {
	r := rig.New(t, `exec "it" { ; from = in ; command = ["sh", "-c", "echo $KEY refused >&2; exit 3"] ; secret_env = { KEY = "key" } ; }`)
	rig.Mentions(t, r.Expect("", "failed"), `exit status 3: "[secret] refused"`)
	r = rig.New(t, `exec "it" { ; from = in ; command = ["sleep", "60"] ; timeout = "300ms" ; }`)
	rig.Mentions(t, r.Expect("", "unsure"), "timeout")
	r = rig.New(t, `exec "it" { ; from = in ; command = ["head", "-c", "2000000", "/dev/zero"] ; }`)
	rig.Mentions(t, r.Act(""), "larger than the limit")
	r = rig.New(t, `exec "it" { ; from = in ; command = ["no-such-program"] ; }`)
	rig.Mentions(t, r.Probe(), "not found")
	_ = r.Expect("", "not done")
}

func TestOnlyARealShellTakesOptions(t *testing.T) {
	const block = `exec "it" { ; from = in ; command = [%s] ; args = [value] ; }`
	for _, command := range []string{`"echo", "fish", "/"`, `"env", "echo", "/bin/sh", "x"`} {
		rig.Mentions(t, rig.New(t, block, command).Act("--version"), "for an option")
	}
	must(t, rig.New(t, block, `"timeout", "9", "sh", "-c", "true", "script"`).Act("--version"))
}
