package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
)

// Launchers gives, for the folder of a device, the command line that stands for bodyline there.
var Launchers sync.Map

func Command(t testing.TB, args ...string) *exec.Cmd {
	cmd := exec.Command(binary, args...)
	for _, arg := range args {
		if launcher, found := Launchers.Load(arg); found {
			words := slices.Concat(launcher.([]string), args)
			cmd = exec.Command(words[0], words[1:]...)
		}
	}
	cmd.Env = append(os.Environ(), "BODYLINE_TEST_COMMAND=1", "BODYLINE_DIR="+t.TempDir(), "GORACE=atexit_sleep_ms=0 halt_on_error=1")
	return cmd
}

type Result struct {
	Stdout, Stderr string
	Status         int
}

func Attempt(t testing.TB, stdin string, args ...string) Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	return AttemptUntil(ctx, t, stdin, args...)
}

// AttemptUntil kills the command when ctx ends.
func AttemptUntil(ctx context.Context, t testing.TB, stdin string, args ...string) Result {
	t.Helper()
	var stdout, stderr bytes.Buffer
	cmd := Command(t, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &stdout, &stderr
	Must(t, cmd.Start())
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })()
	_ = cmd.Wait()
	return Result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// Expect runs a command, and checks its exit status and that it said something like saying.
func Expect(t testing.TB, status int, saying, stdin string, args ...string) string {
	t.Helper()
	r := Attempt(t, stdin, args...)
	if r.Status != status || !strings.Contains(r.Stdout+r.Stderr, saying) {
		t.Fatalf("bodyline %s: exit %d, want %d and %q\n%.2000s%s", strings.Join(args, " "), r.Status, status, saying, r.Stdout, r.Stderr)
	}
	return r.Stdout
}

func Succeed(t testing.TB, args ...string) string {
	t.Helper()
	return Expect(t, 0, "", "", args...)
}

func Decode[T any](t testing.TB, text string) (items []T) {
	t.Helper()
	for line := range strings.Lines(text) {
		var item T
		if err := json.Unmarshal([]byte(line), &item); err != nil {
			t.Fatalf("%v in %q", err, line)
		}
		items = append(items, item)
	}
	return items
}

func Fetch[T any](t testing.TB, args ...string) T {
	t.Helper()
	return Decode[T](t, Succeed(t, append(args, "--json")...))[0]
}
