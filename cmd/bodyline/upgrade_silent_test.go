package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// journal/bugs/resumed-upgrade-forgets-failure.md
func TestAnUpgradeThatIsRunAgainCountsAHostThatFellSilentOnTrial(t *testing.T) {
	server, display, maker := homeThatTrusts(t)
	binary := maker.release("v1.1.0", "exec BODYLINE")
	for _, d := range []*device{server, display} {
		try := d.deliver(binary)
		eventually(t, "a trial", func() bool { return try() == nil })
		d.awaitBinary("v1.1.0", protocol.OnTrial)
	}
	display.host.stop()
	if r := attempt(t, "", "upgrade", binary, "--dir", server.dir, "--soak", "0s", "--patience", "1s", "--wait", "0s"); strings.Contains(r.stdout, "server: done") {
		t.Error("the server kept the binary")
	}
	server.awaitBinary(protocol.BuildVersion(), protocol.Steady)
	expect(t, 1, "server: done", "", "upgrade", binary, "--dir", server.dir, "--soak", "0s", "--wait", "0s", "--retry")
}

func TestAHostWithdrawsAnAnnouncementWithoutBeingAsked(t *testing.T) {
	server, display, maker := homeThatTrusts(t)
	gate := filepath.Join(t.TempDir(), "gate")
	try := display.deliver(maker.release("v1.1.0", "until [ -e '"+gate+"' ]; do sleep 0.05; done; exit 3"))
	announced := func() bool {
		return exec.Command("grep", "-rq", `"trying"`, filepath.Join(server.dir, "identity")).Run() == nil
	}
	eventually(t, "a trial", func() bool { return try() == nil })
	eventually(t, "its announcement", announced)
	must(t, os.WriteFile(gate, nil, 0o600))
	eventually(t, "the withdrawal", func() bool { return !announced() })
}
