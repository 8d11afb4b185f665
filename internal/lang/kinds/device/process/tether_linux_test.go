package process

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// afterTheHostDies does to a script, once it has printed a line, what the death of its host does. It then ends its input, and returns what else it prints.
func afterTheHostDies(t *testing.T, script ...string) string {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	mark := rand.Text()
	cmd := exec.Command("sh", append([]string{"-c"}, script...)...)
	cmd.SysProcAttr, cmd.Env = &syscall.SysProcAttr{Setsid: true}, append(cmd.Environ(), "BODYLINE_RUN="+mark)
	input, err := cmd.StdinPipe()
	check(err)
	output, err := cmd.StdoutPipe()
	check(err)
	check(cmd.Start())
	defer func() { _ = cmd.Wait() }()
	printed := bufio.NewReader(output)
	_, err = printed.ReadString('\n')
	check(err)

	check(cmd.Process.Kill()) // as dieWithThread does
	shell := exec.Command("sh", "-c", wardenScript)
	shell.Stdin = strings.NewReader(fmt.Sprintf("%d:%s\n", cmd.Process.Pid, mark))
	_ = shell.Run() // a process may end before its signal
	check(input.Close())
	rest, err := io.ReadAll(printed)
	check(err)
	return string(rest)
}

func TestTheWardenLetsNoScriptGoOnToItsNextLine(t *testing.T) {
	t.Parallel()
	// The idle processes lie between the one that dies first and the shell that waits for it.
	const script = `sleep 50 | { for i in $(seq 100); do sleep 50 & done; sh -c 'echo ready; read line; echo OPEN'; true; }`
	if rest := afterTheHostDies(t, `timeout 100 sh -c "$0"; true`, script); rest != "" {
		t.Fatalf("the script went on, and printed %q", rest)
	}
}

func TestAChildWithItsOwnSessionAndEnvironmentEndsWithTheHost(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "the child lived on") {
		return
	}
	if rest := afterTheHostDies(t, `setsid env -i sh -c 'echo ready; read line; echo ON'; true`); rest != "" {
		t.Fatalf("the child lived on, and printed %q", rest)
	}
}

func TestAJobIsLetGoWhileItsAnswerIsAwaited(t *testing.T) {
	t.Parallel()
	cmd := exec.Command("sh", "-c", "sleep 10 & echo answer")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	r, err := Start(cmd, nil, io.Discard, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	untether, free := r.untether, false
	r.untether = func() { free = true; untether() }
	_ = r.waitForAnswer(t.Context(), func() bool {
		if !free {
			t.Error("past its grace, the job would still die with its host")
		}
		return false
	})
}
