package device_test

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
)

// shellRig runs a script that answers with a number. Its $0 is a folder that lasts as long as the test.
func shellRig(t *testing.T, timeout, script string) (r *rig, folder string) {
	folder = t.TempDir()
	return newRig(t, `exec "it" { ; from = in ; type = int ; timeout = %q ; command = ["sh", "-c", %q, %q] ; }`, timeout, script, folder), folder
}

func TestAnAnswerThatAChildStillPrintsIsNotEmittedInPart(t *testing.T) {
	t.Parallel()
	r, _ := shellRig(t, "1m", "printf 123; (sleep 4; echo slow >&2; echo 45) &")
	must(t, r.act(""))
	equal(t, r.emitted, "12345")
}

func TestAnAnswerThatStillGrowsAtTheTimeoutFails(t *testing.T) {
	t.Parallel()
	r, _ := shellRig(t, "3s", "while printf 1; do sleep 0.3; done &")
	mentions(t, r.expect("", "failed"), "had not finished printing")
}

func TestAQuietJobNeitherFailsItsCommandNorIsKilled(t *testing.T) {
	t.Parallel()
	r, folder := shellRig(t, "3s", `echo 7; while [ -d "$0" ]; do rmdir "$0/ping" 2>&-; sleep 0.1; done &`)
	must(t, r.act(""))
	equal(t, r.emitted, "7")
	ping := filepath.Join(folder, "ping")
	must(t, os.Mkdir(ping, 0o700))
	r.eventually("the job runs on", func() bool { _, err := os.Stat(ping); return err != nil })
}

func TestAnAnswerThatPausesUntilPastTheTimeoutIsNotEmittedInPart(t *testing.T) {
	t.Parallel()
	if known.Rare(t, "a part was emitted") {
		return
	}
	r, _ := shellRig(t, "1s", "printf 123; (sleep 4; echo 45) &")
	if _ = r.act(""); slices.Contains(r.emitted, "123") {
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
	answers, err := r.Effect.Act(ctx, r, component.Action{Value: r.handed[0], Lease: func() error { return nil }})
	if err != nil || len(answers) != 1 {
		t.Fatalf("the answer is lost, and the action is %s: %v", fate(err), err)
	}
}

func TestAScriptWithoutItsInterpreterFailsItsProbe(t *testing.T) {
	t.Parallel()
	for _, line := range []string{"#!%s", "#! %s -e\n", "#!\t%s\t-e\necho\n"} {
		script := filepath.Join(t.TempDir(), "script")
		must(t, os.WriteFile(script, fmt.Appendf(nil, line, script+"-sh"), 0o700))
		r := newRig(t, `exec "it" { ; from = in ; command = [%q] ; }`, script)
		mentions(t, r.probe(), "script-sh")
		must(t, os.Symlink("/bin/sh", script+"-sh"))
		must(t, r.probe())
	}
}

// It is not parallel, since a file that another test's fork holds open for writing cannot be run.
func TestAProgramThatTheSystemRefusedFailsItsProbeUntilItIsReplaced(t *testing.T) {
	program := filepath.Join(t.TempDir(), "program")
	must(t, os.WriteFile(program, []byte("\x7fELF for another machine"), 0o700))
	r := newRig(t, `exec "it" { ; from = in ; command = [%q] ; }`, program)
	mentions(t, r.expect("", "not done"), "exec format error")
	mentions(t, r.probe(), "exec format error")
	must(t, os.WriteFile(program, []byte("#!/bin/sh\n"), 0o700))
	must(t, r.probe())
}
