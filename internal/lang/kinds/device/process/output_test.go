package process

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
		time.Sleep(2 * ChildGrace)
	}
	d.text += string(data)
	return len(data), nil
}

func TestWhatWaitsInThePipeAtTheDeadlineIsRead(t *testing.T) {
	t.Parallel()
	cmd := exec.Command("sh", "-c", "printf 12; sleep 0.1; printf 34")
	cmd.SysProcAttr = &syscall.SysProcAttr{}
	var stdout dawdler
	r, err := Start(cmd, nil, &stdout, new(Capped))
	if err == nil {
		err = r.Wait()
	}
	if err != nil || stdout.text != "1234" || !r.Stdout.Whole {
		t.Fatalf("read %q, and then %v", stdout.text, err)
	}
}
