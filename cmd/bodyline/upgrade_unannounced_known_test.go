package main

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/resumed-upgrade-forgets-failure.md
func TestAnUpgradeCountsASilentHostThatBeganItsTrialWithoutAMajority(t *testing.T) {
	const kept = "the server kept the binary"
	if known.Bug(t, kept) {
		return
	}
	server, display, maker := homeThatTrusts(t)
	binary := maker.release("v1.1.0", "exec BODYLINE")
	try := display.deliver(binary)
	server.host.stop()
	display.await("no majority", func(s protocol.Status) bool { return !s.Majority })
	eventually(t, "a trial", func() bool { return try() == nil })
	display.awaitBinary("v1.1.0", protocol.OnTrial)
	display.host.stop()
	server.run().await("a majority", hasMajority)
	if r := attempt(t, "", "upgrade", binary, "--dir", server.dir, "--soak", "0s", "--wait", "0s"); strings.Contains(r.stdout, "server: done") {
		t.Error(kept)
	}
}
