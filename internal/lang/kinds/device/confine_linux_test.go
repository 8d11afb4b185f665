package device

import (
	"os/exec"
	"syscall"
	"testing"
)

// Only under root does this depend on the capabilities that the command is left with.
func TestAConfinedCommandCannotOpenItsHostsMemory(t *testing.T) {
	if !Confines() {
		t.Skip("there is no Landlock")
	}
	cmd := exec.Command("sh", "-c", `for thread in /proc/$PPID/task/*; do true <"$thread/mem" && echo opened; done; echo done`)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	var stdout capped
	r, err := start(cmd, []string{t.TempDir()}, &stdout, new(capped))
	if err == nil {
		err = r.wait()
	}
	if printed := stdout.kept.String(); err != nil || printed != "done\n" {
		t.Fatalf("it printed %q, and then %v", printed, err)
	}
}
