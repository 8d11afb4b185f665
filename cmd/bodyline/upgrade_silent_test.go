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

// A member that is missed for five minutes becomes a sleeper. A battery does that at once.
func TestASilentTrialCountsUnlessItsHostWasASleeperAtItsStart(t *testing.T) {
	t.Parallel()
	for name, wasSleeper := range map[string]bool{"a sleeper since": false, "a sleeper before": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, maker := mains(t, "server").found("storage"), newSigner(t)
			display := mains(t, "display").join(server, "display")
			becomeSleeper := func() {
				display.host.stop()
				display.withBattery().run().await("a sleeper", func(s protocol.Status) bool { return s.Settled && s.Members[1].Sleeper })
			}
			if display.await("its Body", settled); wasSleeper {
				becomeSleeper()
			}
			binary := maker.release("v1.1.0", "exec BODYLINE")
			for _, d := range []*device{server, display} {
				d.do("upgrade", "trust", maker.key)
				try := d.deliver(binary)
				eventually(t, "a trial", func() bool { return try() == nil })
				d.awaitBinary("v1.1.0", protocol.OnTrial)
				display.await("a majority", hasMajority)
			}
			verdict := "server: done"
			if !wasSleeper {
				verdict = "it has fallen silent"
				becomeSleeper()
			}
			display.host.stop()
			expect(t, 1, verdict, "", "upgrade", binary, "--dir", server.dir, "--soak", "0s", "--patience", "1s", "--wait", "0s")
		})
	}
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
