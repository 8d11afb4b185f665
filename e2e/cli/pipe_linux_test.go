package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// pipedRecv starts a recv, and returns the other end of the pipe that it prints to.
func pipedRecv(t *testing.T, dir string, flags ...string) (recv *exec.Cmd, out *os.File) {
	out, in, err := os.Pipe()
	Must(t, err)
	recv = Command(t, append([]string{"recv", "screen", "--dir", dir}, flags...)...)
	recv.Stdout = in
	Must(t, recv.Start())
	Must(t, in.Close())
	limit := time.AfterFunc(Patience, func() { _ = recv.Process.Kill() })
	t.Cleanup(func() { limit.Stop() })
	return recv, out
}

func take(t *testing.T, out io.Reader, text string) {
	t.Helper()
	_, err := io.ReadFull(out, make([]byte, len(text)))
	Must(t, err)
}

func TestWhatIsLeftInAPipeIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	Expect(t, 0, "saved", Numbers(1, 5), "send", "numbers", "--dir", dir)
	Expect(t, 0, "15\n", "", "recv", "screen", "--dir", dir, "--watch", "--after", "0", "--count", "5")

	recv, out := pipedRecv(t, dir)
	take(t, out, "1\n3\n")
	Must(t, recv.Process.Signal(os.Interrupt))
	Must(t, recv.Wait())
	Must(t, out.Close())
	ReceiveSums(t, dir, 3, 5)
}

func TestWhatWasReadFromAClosedPipeDoesNotComeAgain(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	recv, out := pipedRecv(t, dir)
	for n, sum := range []string{"1\n", "3\n", "6\n"} {
		SendNumbers(t, dir, n+1, n+1)
		take(t, out, sum)
	}
	Must(t, out.Close())
	SendNumbers(t, dir, 4, 5)
	if err := recv.Wait(); recv.ProcessState.ExitCode() != 1 {
		t.Errorf("recv ended with %v", err)
	}
	ReceiveSums(t, dir, 4, 5)
}

// A reader such as head takes all that a pipe holds, and uses only the first lines.
func TestWhatAReaderTookButNeverUsedComesAgain(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const waiting = 20_000
	dir, _ := Alone(t)
	SendNumbers(t, dir, 1, waiting)
	next := 1
	for _, lines := range []int{1, 50, 5000} {
		recv, out := pipedRecv(t, dir)
		for head, n := bufio.NewReaderSize(out, 1<<20), 0; n < lines; n++ {
			_, err := head.ReadString('\n')
			Must(t, err)
		}
		Must(t, out.Close())
		if err := recv.Wait(); recv.ProcessState.ExitCode() != 1 {
			t.Errorf("recv ended with %v", err)
		}
		got := int(Fetch[bodyline.Delivery](t, "recv", "screen", "--dir", dir, "--count", "1").Seq)
		if got > next+lines || got <= next || lines <= 1000 && got != next+lines {
			t.Fatalf("after %d lines from number %d came number %d", lines, next, got)
		}
		next = got + 1
	}
	ReceiveSums(t, dir, next, waiting)
	SendNumbers(t, dir, waiting+1, waiting+1)
	ReceiveSums(t, dir, waiting+1, waiting+1)
}

func TestACountedRecvIntoAPipeThatNobodyReadsTakesNothing(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	SendNumbers(t, dir, 1, 50)
	recv, out := pipedRecv(t, dir, "--count", "50")
	err := error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(out.Fd()), Events: unix.POLLIN}}, int(Patience.Milliseconds()))
	}
	Must(t, errors.Join(err, out.Close()))
	if err := recv.Wait(); recv.ProcessState.ExitCode() != 1 {
		t.Errorf("recv ended with %v", err)
	}
	ReceiveSums(t, dir, 1, 50)
}

func TestAConsumerThatKeepsItsPlaceGetsAgainWhatItReadButNeverUsed(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const sent, read = 160_000, 155_000
	dir, _ := Alone(t)
	SendNumbers(t, dir, 1, sent)
	recv, out := pipedRecv(t, dir, "--json", "--after", "0", "--count", fmt.Sprint(read))
	_, err := io.Copy(io.Discard, out)
	Must(t, errors.Join(err, recv.Wait()))
	Succeed(t, "ack", "screen", fmt.Sprint(sent/2), "--dir", dir)
	if got := Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["screen"].Unacknowledged; got != sent/2 {
		t.Errorf("%d values still take room", got)
	}
	// Behind a filter that shortens the lines, that many were in a pipeline when its end was killed.
	CheckSum(t, Fetch[bodyline.Delivery](t, "recv", "screen", "--dir", dir, "--after", fmt.Sprint(read-30_000), "--count", "1"), read-29_999)
}

func TestAConsumerGetsAgainWhatItsPipelineReadFarAhead(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const sent, used = 160_000, 100
	dir, _ := Alone(t)
	SendNumbers(t, dir, 1, sent)
	recv, out := pipedRecv(t, dir, "--json", "--after", "0", "--count", fmt.Sprint(sent))
	_, err := io.Copy(io.Discard, out)
	Must(t, errors.Join(err, recv.Wait()))
	if kept := Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["screen"].Unacknowledged; kept < sent-used {
		t.Errorf("it resumes at %d, not %d", sent-kept+1, used+1)
	}
}
