package process_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/known"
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
	t.Parallel()
	r, _ := shellRig(t, "1m", "printf 123; (sleep 4; echo slow >&2; echo 45) &")
	must(t, r.Act(""))
	rig.Equal(t, r.Emitted, "12345")
}

func TestAnAnswerThatStillGrowsAtTheTimeoutFails(t *testing.T) {
	t.Parallel()
	r, _ := shellRig(t, "3s", "while printf 1; do sleep 0.3; done &")
	rig.Mentions(t, r.Expect("", "failed"), "had not finished printing")
}

func TestAQuietJobNeitherFailsItsCommandNorIsKilled(t *testing.T) {
	t.Parallel()
	r, folder := shellRig(t, "3s", `echo 7; while [ -d "$0" ]; do rmdir "$0/ping" 2>&-; sleep 0.1; done &`)
	must(t, r.Act(""))
	rig.Equal(t, r.Emitted, "7")
	ping := filepath.Join(folder, "ping")
	must(t, os.Mkdir(ping, 0o700))
	r.Eventually("the job runs on", func() bool { _, err := os.Stat(ping); return err != nil })
}

func TestAnAnswerThatPausesUntilPastTheTimeoutIsNotEmittedInPart(t *testing.T) {
	t.Parallel()
	if known.Rare(t, "a part was emitted") {
		return
	}
	r, _ := shellRig(t, "1s", "printf 123; (sleep 4; echo 45) &")
	if _ = r.Act(""); slices.Contains(r.Emitted, "123") {
		t.Fatal("a part was emitted")
	}
}

func TestAStopDuringTheWaitForAQuietJobKeepsTheAnswer(t *testing.T) {
	if t.Parallel(); known.Rare(t, "the answer is lost, and the action is unsure") {
		return
	}
	r, folder := shellRig(t, "1m", `echo 7; (while kill -0 $$; do sleep 0.1; done; mkdir "$0/exited"; while [ -d "$0" ]; do sleep 0.1; done) &`)
	v, err := r.From[0].ParseText("")
	must(t, err)
	must(t, r.Processor.Process(r, 0, v))
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		defer stop()
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if _, err := os.Stat(filepath.Join(folder, "exited")); err == nil {
				return
			}
		}
	}()
	answers, err := r.Effect.Act(ctx, r, component.Action{Value: r.Handed[0], Lease: func() error { return nil }})
	if err != nil || len(answers) != 1 {
		t.Fatalf("the answer is lost, and the action is %s: %v", rig.Fate(err), err)
	}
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
