package main

import (
	"io"
	"os"
	"os/exec"
	"testing"
	"time"
)

// pipedRecv starts a recv, and returns the other end of the pipe that it prints to.
func pipedRecv(t *testing.T, dir string) (recv *exec.Cmd, out *os.File) {
	out, in, err := os.Pipe()
	must(t, err)
	recv = command(t, "recv", "screen", "--dir", dir)
	recv.Stdout = in
	must(t, recv.Start())
	must(t, in.Close())
	limit := time.AfterFunc(patience, func() { _ = recv.Process.Kill() })
	t.Cleanup(func() { limit.Stop() })
	return recv, out
}

func take(t *testing.T, out io.Reader, text string) {
	t.Helper()
	_, err := io.ReadFull(out, make([]byte, len(text)))
	must(t, err)
}

func TestWhatIsLeftInAPipeIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	dir, _ := alone(t)
	expect(t, 0, "saved", numbers(1, 5), "send", "numbers", "--dir", dir)
	expect(t, 0, "15\n", "", "recv", "screen", "--dir", dir, "--watch", "--after", "4", "--count", "1")

	recv, out := pipedRecv(t, dir)
	take(t, out, "1\n3\n")
	must(t, recv.Process.Signal(os.Interrupt))
	must(t, recv.Wait())
	must(t, out.Close())
	receiveSums(t, dir, 3, 5)
}

func TestWhatWasReadFromAClosedPipeDoesNotComeAgain(t *testing.T) {
	t.Parallel()
	dir, _ := alone(t)
	recv, out := pipedRecv(t, dir)
	for n, sum := range []string{"1\n", "3\n", "6\n"} {
		sendNumbers(t, dir, n+1, n+1)
		take(t, out, sum)
	}
	must(t, out.Close())
	sendNumbers(t, dir, 4, 5)
	if err := recv.Wait(); recv.ProcessState.ExitCode() != 1 {
		t.Errorf("recv ended with %v", err)
	}
	receiveSums(t, dir, 4, 5)
}
