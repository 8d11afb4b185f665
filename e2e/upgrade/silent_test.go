package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/resumed-upgrade-forgets-failure.md
func TestAnUpgradeThatIsRunAgainCountsAHostThatFellSilentOnTrial(t *testing.T) {
	testkit.Long(t)
	server, display, maker := homeThatTrusts(t)
	binary := maker.Release("v1.1.0", "exec BODYLINE")
	for _, d := range []*Device{server, display} {
		try := deliver(d, binary)
		Eventually(t, "a trial", func() bool { return try() == nil })
		awaitBinary(d, "v1.1.0", api.OnTrial)
	}
	display.Host.Stop()
	if r := Attempt(t, "", "upgrade", binary, "--dir", server.Dir, "--soak", "0s", "--patience", "1s", "--wait", "0s"); strings.Contains(r.Stdout, "server: done") {
		t.Error("the server kept the binary")
	}
	awaitBinary(server, api.BuildVersion(), api.Steady)
	Expect(t, 1, "server: done", "", "upgrade", binary, "--dir", server.Dir, "--soak", "0s", "--wait", "0s", "--retry")
}

// A member that is missed for five minutes becomes a sleeper. A battery does that at once.
func TestASilentTrialCountsUnlessItsHostWasASleeperAtItsStart(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, wasSleeper := range map[string]bool{"a sleeper since": false, "a sleeper before": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, maker := Mains(t, "server").Found("storage"), NewSigner(t)
			display := Mains(t, "display").Join(server, "display")
			becomeSleeper := func() {
				display.Host.Stop()
				display.WithBattery().Run().Await("a sleeper", func(s api.Status) bool { return s.Settled && s.Members[1].Sleeper })
			}
			if display.Await("its Body", Settled); wasSleeper {
				becomeSleeper()
			}
			binary := maker.Release("v1.1.0", "exec BODYLINE")
			for _, d := range []*Device{server, display} {
				d.Do("upgrade", "trust", maker.Key)
				try := deliver(d, binary)
				Eventually(t, "a trial", func() bool { return try() == nil })
				awaitBinary(d, "v1.1.0", api.OnTrial)
				display.Await("a majority", HasMajority)
			}
			verdict := "server: done"
			if !wasSleeper {
				verdict = "it has fallen silent"
				becomeSleeper()
			}
			display.Host.Stop()
			Expect(t, 1, verdict, "", "upgrade", binary, "--dir", server.Dir, "--soak", "0s", "--patience", "1s", "--wait", "0s")
		})
	}
}

func TestAHostWithdrawsAnAnnouncementWithoutBeingAsked(t *testing.T) {
	testkit.Long(t)
	server, display, maker := homeThatTrusts(t)
	gate := filepath.Join(t.TempDir(), "gate")
	try := deliver(display, maker.Release("v1.1.0", "until [ -e '"+gate+"' ]; do sleep 0.05; done; exit 3"))
	announced := func() bool {
		return exec.Command("grep", "-rq", `"trying"`, filepath.Join(server.Dir, "identity")).Run() == nil
	}
	Eventually(t, "a trial", func() bool { return try() == nil })
	Eventually(t, "its announcement", announced)
	Must(t, os.WriteFile(gate, nil, 0o600))
	Eventually(t, "the withdrawal", func() bool { return !announced() })
}
