package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/client/signed"
)

// deliver gives a host a binary, as the command does, and returns the order that starts its trial.
func (d *device) deliver(path string) (try func() error) {
	d.t.Helper()
	c := d.ask()
	b, err := signed.Read(path)
	must(d.t, err)
	must(d.t, c.Deliver(d.t.Context(), b, strings.NewReader(read(d.t, path)), patience))
	return func() error { return c.Try(d.t.Context(), protocol.Trial{Release: b.Release, Patience: patience}) }
}

// homeThatTrusts has a holder and a display, which take the signer's releases.
func homeThatTrusts(t *testing.T) (server, display *device, maker signer) {
	t.Parallel()
	server, maker = newDevice(t, "server").found("storage"), newSigner(t)
	display = newDevice(t, "display").join(server, "display")
	server.awaitUp("display")
	server.do("upgrade", "trust", maker.key)
	display.do("upgrade", "trust", maker.key)
	return server, display, maker
}

func TestAnUpgradeThatIsRunAgainCountsAFailureThatItMissed(t *testing.T) {
	server, display, maker := homeThatTrusts(t)
	once := maker.release("v1.1.0", fmt.Sprintf("mkdir '%s/crashed' && exit 3; exec BODYLINE", t.TempDir()))
	try := display.deliver(once)
	eventually(t, "a trial", func() bool { return try() == nil })
	display.awaitBinary(protocol.BuildVersion(), protocol.Steady)

	upgrade := []string{"upgrade", once, "--dir", server.dir, "--soak", "0s"}
	expect(t, 1, "v1.1.0 failed on display", "", upgrade...)
	server.awaitBinary(protocol.BuildVersion(), protocol.Steady)
	expect(t, 0, "display: done", "", append(upgrade, "--retry")...)
}

func TestAnUpgradeSaysThatHostsHaveKeptABinaryThatFailsLater(t *testing.T) {
	server, display, maker := homeThatTrusts(t)
	display.host.stop()
	upgrade := []string{
		"upgrade", maker.release("v1.1.0", fmt.Sprintf(`case "$*" in *'%s'*) exit 3; esac; exec BODYLINE`, display.dir)), "--dir", server.dir, "--soak", "0s", "--wait", "0s",
	}
	expect(t, 1, "1 of 2 hosts are left", "", upgrade...)
	display.run().await("its Body", settled)
	if r := attempt(t, "", upgrade...); r.status != 1 || strings.Contains(r.stderr, "stopped and went back") || !strings.Contains(r.stderr, "1 of 2 hosts had kept it") {
		t.Errorf("the command gave %+v", r)
	}
}

func TestAnUpgradeTakesInAMemberThatJoinsMeanwhile(t *testing.T) {
	for _, by := range []string{"owner", "co-op"} {
		t.Run(by, func(t *testing.T) {
			server, _, maker := homeThatTrusts(t)
			proceed := filepath.Join(t.TempDir(), "proceed")
			good := maker.release("v1.1.0", fmt.Sprintf("until [ -e '%s' ]; do sleep 0.01; done; exec BODYLINE", proceed))
			upgrade := []string{"upgrade", good, "--dir", server.dir}
			if by == "co-op" {
				operator := filepath.Join(t.TempDir(), "operator")
				admitted := fetch[struct{ Addr, Key string }](t, "coop", "admit", fetch[struct{ Key string }](t, "coop", "init", "--operator", operator).Key, "--dir", server.dir)
				succeed(t, "coop", "add", admitted.Addr, admitted.Key, "--operator", operator)
				upgrade = []string{"coop", "upgrade", good, "--all", "--operator", operator}
			}
			rollout := start(t, append(upgrade, "--soak", "0s")...)
			rollout.lineWith("trying")
			must(t, rollout.cmd.Process.Signal(syscall.SIGSTOP))
			must(t, os.WriteFile(proceed, nil, 0o600))
			server.awaitBinary("v1.1.0", protocol.OnTrial)
			late := newDevice(t, "late").join(server, "display")
			late.do("upgrade", "trust", maker.key)
			must(t, rollout.cmd.Process.Signal(syscall.SIGCONT))
			status := rollout.wait()
			if found, err := late.ask().Installation(t.Context()); status != 0 || err != nil || found.Release != "v1.1.0" {
				t.Fatalf("the command exited with %d, and the newcomer says %+v, %v", status, found, err)
			}
		})
	}
}
