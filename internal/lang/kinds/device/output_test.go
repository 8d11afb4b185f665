package device

import (
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// dawdler takes longer over its first bytes than a command's children are given, as a paused host does.
type dawdler struct{ text string }

func (d *dawdler) Write(data []byte) (int, error) {
	if d.text == "" {
		time.Sleep(2 * childGrace)
	}
	d.text += string(data)
	return len(data), nil
}

func TestWhatWaitsInThePipeAtTheDeadlineIsRead(t *testing.T) {
	t.Parallel()
	cmd := exec.Command("sh", "-c", "printf 12; sleep 0.1; printf 34")
	cmd.SysProcAttr = &syscall.SysProcAttr{}
	var stdout dawdler
	r, err := start(cmd, nil, &stdout, new(capped))
	if err == nil {
		err = r.wait()
	}
	if err != nil || stdout.text != "1234" || !r.stdout.whole {
		t.Fatalf("read %q, and then %v", stdout.text, err)
	}
}
