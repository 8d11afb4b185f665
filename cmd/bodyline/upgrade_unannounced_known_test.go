package main

import (
	"path/filepath"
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

func TestACoopsUpgradeCountsASilentHostThatIsAloneInItsBody(t *testing.T) {
	const kept = "the other home kept the binary"
	if t.Parallel(); known.Bug(t, kept) {
		return
	}
	operator, maker := filepath.Join(t.TempDir(), "operator"), newSigner(t)
	key := fetch[struct{ Key string }](t, "coop", "init", "--operator", operator).Key
	silent, other := newDevice(t, "silent").found("storage"), newDevice(t, "other").found("storage")
	for _, d := range []*device{silent, other} {
		admitted := fetch[struct{ Addr, Key string }](t, "coop", "admit", key, "--dir", d.dir)
		succeed(t, "coop", "add", admitted.Addr, admitted.Key, "--operator", operator)
		d.do("upgrade", "trust", maker.key)
	}
	binary := maker.release("v1.1.0", "exec BODYLINE")
	try := silent.deliver(binary)
	eventually(t, "a trial", func() bool { return try() == nil })
	silent.awaitBinary("v1.1.0", protocol.OnTrial)
	silent.host.stop()
	if r := attempt(t, "", "coop", "upgrade", binary, "--all", "--operator", operator, "--soak", "0s", "--wait", "0s"); strings.Contains(r.stdout, ": done") {
		t.Error(kept)
	}
}
