package main

import (
	"io"
	"os"
	"testing"
	"time"
)

func TestWhatIsLeftInAPipeIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	dir, _ := alone(t)
	expect(t, 0, "saved", numbers(1, 5), "send", "numbers", "--dir", dir)
	expect(t, 0, "15\n", "", "recv", "screen", "--dir", dir, "--watch", "--after", "4", "--count", "1")

	out, in, err := os.Pipe()
	must(t, err)
	recv := command(t, "recv", "screen", "--dir", dir)
	recv.Stdout = in
	must(t, recv.Start())
	must(t, in.Close())
	defer time.AfterFunc(patience, func() { _ = recv.Process.Kill() }).Stop()
	_, err = io.ReadFull(out, make([]byte, len("1\n3\n")))
	must(t, err)
	must(t, recv.Process.Signal(os.Interrupt))
	must(t, recv.Wait())
	must(t, out.Close())
	receiveSums(t, dir, 3, 5)
}
