package main

import (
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
