package process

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
	var stdout Capped
	r, err := Start(cmd, []string{t.TempDir()}, &stdout, new(Capped))
	if err == nil {
		err = r.Wait()
	}
	if printed := stdout.Kept.String(); err != nil || printed != "done\n" {
		t.Fatalf("it printed %q, and then %v", printed, err)
	}
}
