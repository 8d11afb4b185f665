package spawn

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// outlivesAShellsHost reports whether a script's child, which has left its process group, runs on once the host has died without a warden.
func outlivesAShellsHost(t *testing.T, text string) bool {
	for _, tool := range []string{"setsid", "timeout", "ps", "awk"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip(err)
		}
	}
	gate := t.TempDir() + "/gate"
	must(t, syscall.Mkfifo(gate, 0o600))
	held, err := os.OpenFile(gate, os.O_RDWR, 0)
	must(t, err)
	c, out := script(`exec 3<"$1"; `+text, `echo ready; read line <&3; echo ON`, gate)
	p, err := start(c, startWithShell)
	must(t, err)
	eventually(t, "both are ready", func() bool { return out.String() == "ready\nready\n" })
	must(t, p.tether.(shellTether).pipe.Close())
	<-p.Exited // The command goes last.
	must(t, held.Close())
	finish(p)
	return out.String() != "ready\nready\n"
}

func TestTheShellKillsTheChildrenThatLeftTheCommandsGroup(t *testing.T) {
	t.Parallel()
	for _, by := range []string{"timeout 50", "setsid", "timeout 50 setsid -w env -i"} {
		if outlivesAShellsHost(t, by+` sh -c "$0" & echo ready; wait`) {
			t.Errorf("the child of %s lived on", by)
		}
	}
}
