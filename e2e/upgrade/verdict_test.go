package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/client/signed"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// deliver gives a host a binary, as the command does, and returns the order that starts its trial.
func deliver(d *Device, path string) (try func() error) {
	d.T.Helper()
	c := ask(d)
	b, err := signed.Read(path)
	Must(d.T, err)
	Must(d.T, c.Deliver(d.T.Context(), b, strings.NewReader(Read(d.T, path)), Patience))
	return func() error { return c.Try(d.T.Context(), api.Trial{Release: b.Release, Patience: Patience}) }
}

// homeThatTrusts has a holder and a display, which take the signer's releases.
func homeThatTrusts(t *testing.T) (server, display *Device, maker Signer) {
	t.Parallel()
	server, maker = NewDevice(t, "server").Found("storage"), NewSigner(t)
	display = NewDevice(t, "display").Join(server, "display")
	server.AwaitUp("display")
	server.Do("upgrade", "trust", maker.Key)
	display.Do("upgrade", "trust", maker.Key)
	return server, display, maker
}

func TestAnUpgradeThatIsRunAgainCountsAFailureThatItMissed(t *testing.T) {
	testkit.Long(t)
	server, display, maker := homeThatTrusts(t)
	once := maker.Release("v1.1.0", fmt.Sprintf("mkdir '%s/crashed' && exit 3; exec BODYLINE", t.TempDir()))
	try := deliver(display, once)
	Eventually(t, "a trial", func() bool { return try() == nil })
	awaitBinary(display, api.BuildVersion(), api.Steady)

	upgrade := []string{"upgrade", once, "--dir", server.Dir, "--soak", "0s"}
	Expect(t, 1, "v1.1.0 failed on display", "", upgrade...)
	awaitBinary(server, api.BuildVersion(), api.Steady)
	Expect(t, 0, "display: done", "", append(upgrade, "--retry")...)
}

func TestAnUpgradeSaysThatHostsHaveKeptABinaryThatFailsLater(t *testing.T) {
	testkit.Long(t)
	server, display, maker := homeThatTrusts(t)
	display.Host.Stop()
	upgrade := []string{
		"upgrade", maker.Release("v1.1.0", fmt.Sprintf(`case "$*" in *'%s'*) exit 3; esac; exec BODYLINE`, display.Dir)), "--dir", server.Dir, "--soak", "0s", "--wait", "0s",
	}
	Expect(t, 1, "1 of 2 hosts are left", "", upgrade...)
	display.Run().Await("its Body", Settled)
	if r := Attempt(t, "", upgrade...); r.Status != 1 || strings.Contains(r.Stderr, "stopped and went back") || !strings.Contains(r.Stderr, "1 of 2 hosts had kept it") {
		t.Errorf("the command gave %+v", r)
	}
}

func TestAnUpgradeTakesInAMemberThatJoinsMeanwhile(t *testing.T) {
	testkit.Long(t)
	for _, by := range []string{"owner", "co-op"} {
		t.Run(by, func(t *testing.T) {
			server, _, maker := homeThatTrusts(t)
			proceed := filepath.Join(t.TempDir(), "proceed")
			good := maker.Release("v1.1.0", fmt.Sprintf("until [ -e '%s' ]; do sleep 0.01; done; exec BODYLINE", proceed))
			upgrade := []string{"upgrade", good, "--dir", server.Dir}
			if by == "co-op" {
				operator := filepath.Join(t.TempDir(), "operator")
				admitted := Fetch[struct{ Addr, Key string }](t, "coop", "admit", Fetch[struct{ Key string }](t, "coop", "init", "--operator", operator).Key, "--dir", server.Dir)
				Succeed(t, "coop", "add", admitted.Addr, admitted.Key, "--operator", operator)
				upgrade = []string{"coop", "upgrade", good, "--all", "--operator", operator}
			}
			rollout := Start(t, append(upgrade, "--soak", "0s")...)
			rollout.LineWith("trying")
			Must(t, rollout.Cmd.Process.Signal(syscall.SIGSTOP))
			Must(t, os.WriteFile(proceed, nil, 0o600))
			awaitBinary(server, "v1.1.0", api.OnTrial)
			late := NewDevice(t, "late").Join(server, "display")
			late.Do("upgrade", "trust", maker.Key)
			Must(t, rollout.Cmd.Process.Signal(syscall.SIGCONT))
			status := rollout.Wait()
			if found, err := ask(late).Installation(t.Context()); status != 0 || err != nil || found.Release != "v1.1.0" {
				t.Fatalf("the command exited with %d, and the newcomer says %+v, %v", status, found, err)
			}
		})
	}
}
