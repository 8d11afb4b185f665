package main

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/resumed-upgrade-forgets-failure.md
func TestAnUpgradeThatIsRunAgainCountsAHostThatFellSilentOnTrial(t *testing.T) {
	if known.Bug(t, "the server kept the binary") {
		return
	}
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
}
