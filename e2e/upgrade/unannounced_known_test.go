package upgrade

import (
	"path/filepath"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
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
	binary := maker.Release("v1.1.0", "exec BODYLINE")
	try := deliver(display, binary)
	server.Host.Stop()
	display.Await("no majority", func(s protocol.Status) bool { return !s.Majority })
	Eventually(t, "a trial", func() bool { return try() == nil })
	awaitBinary(display, "v1.1.0", protocol.OnTrial)
	display.Host.Stop()
	server.Run().Await("a majority", HasMajority)
	if r := Attempt(t, "", "upgrade", binary, "--dir", server.Dir, "--soak", "0s", "--wait", "0s"); strings.Contains(r.Stdout, "server: done") {
		t.Error(kept)
	}
}

func TestACoopsUpgradeCountsASilentHostThatIsAloneInItsBody(t *testing.T) {
	const kept = "the other home kept the binary"
	if t.Parallel(); known.Bug(t, kept) {
		return
	}
	operator, maker := filepath.Join(t.TempDir(), "operator"), NewSigner(t)
	key := Fetch[struct{ Key string }](t, "coop", "init", "--operator", operator).Key
	silent, other := NewDevice(t, "silent").Found("storage"), NewDevice(t, "other").Found("storage")
	for _, d := range []*Device{silent, other} {
		admitted := Fetch[struct{ Addr, Key string }](t, "coop", "admit", key, "--dir", d.Dir)
		Succeed(t, "coop", "add", admitted.Addr, admitted.Key, "--operator", operator)
		d.Do("upgrade", "trust", maker.Key)
	}
	binary := maker.Release("v1.1.0", "exec BODYLINE")
	try := deliver(silent, binary)
	Eventually(t, "a trial", func() bool { return try() == nil })
	awaitBinary(silent, "v1.1.0", protocol.OnTrial)
	silent.Host.Stop()
	if r := Attempt(t, "", "coop", "upgrade", binary, "--all", "--operator", operator, "--soak", "0s", "--wait", "0s"); strings.Contains(r.Stdout, ": done") {
		t.Error(kept)
	}
}
