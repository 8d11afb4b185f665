package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/client/ashost"
	"github.com/hearthnet/bodyline/internal/client/coop"
	"github.com/hearthnet/bodyline/internal/client/signed"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// ask returns a client for the host alone.
func ask(d *Device) *client.Client {
	identity, err := hostdir.Require(d.Dir)
	Must(d.T, err)
	c := ashost.Connect(identity, "")
	d.T.Cleanup(func() { c.Close() })
	return c
}

func awaitBinary(d *Device, release string, stage api.Stage) {
	d.T.Helper()
	c := ask(d)
	Eventually(d.T, fmt.Sprint(d.Name, " ", stage, " at ", release), func() bool {
		found, err := c.Installation(d.T.Context())
		return err == nil && found.Release == release && found.Stage == stage
	})
}

// trickle sends 1, 2, 3 and so on until the function that it returns, which checks their sums.
func trickle(t *testing.T, dir string) (finish func()) {
	sender, stop, sent := Start(t, "send", "numbers", "--dir", dir, "--timeout", Patience.String()), make(chan struct{}), 0
	var sending sync.WaitGroup
	sending.Go(func() {
		for beat := time.Tick(20 * time.Millisecond); ; <-beat {
			select {
			case <-stop:
				return
			default:
				sent++
				fmt.Fprintln(sender.Stdin, sent)
			}
		}
	})
	end := sync.OnceFunc(func() { close(stop); sending.Wait() })
	t.Cleanup(end)
	return func() {
		t.Helper()
		end()
		if sender.Stdin.Close(); sender.Wait() != 0 {
			t.Fatalf("not every value was saved: %s", &sender.Stderr)
		}
		ReceiveSums(t, dir, 1, sent)
	}
}

func TestACoopUpgradesAHomeThroughItsRelay(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const all = "storage,sensor,display"
	at := RelayOn(NewDevice(t, "relay"), "--open")
	server := NewDevice(t, "server").Found(all)
	server.Do("set", "relay", at.Relay)
	pi, nas, laptop := NewDevice(t, "pi").Join(server, all), NewDevice(t, "nas").Join(server, all), NewDevice(t, "laptop")
	laptop.Do("join", server.Invite(), "--name", "laptop", "--offer", "display", "--listen", "none") // so only the relay reaches it
	laptop.Run().AwaitRelays()
	server.AwaitUp("pi", "nas", "laptop")
	server.Do("deploy", Sums)

	operator, maker := filepath.Join(t.TempDir(), "operator"), NewSigner(t)
	admitted := Fetch[struct{ Addr, Key string }](t, "coop", "admit", Fetch[struct{ Key string }](t, "coop", "init", "--operator", operator).Key, "--dir", server.Dir)
	Succeed(t, "coop", "add", admitted.Addr, admitted.Key, "--operator", operator)
	for _, d := range []*Device{server, pi, nas, laptop} {
		d.Do("upgrade", "trust", maker.Key)
	}
	upgrade := func(binary, soak string) []string {
		return []string{"coop", "upgrade", binary, "--all", "--operator", operator, "--soak", soak, "--patience", Patience.String()}
	}
	finish := trickle(t, server.Dir)

	// A binary that works on all but the third host is taken back from the first two.
	fickle := maker.Release("v1.1.0", fmt.Sprintf("mkdir '%s/1' || mkdir '%[1]s/2' || exit 3; exec BODYLINE", t.TempDir()))
	out := Expect(t, 1, "stopped and went back, because v1.1.0 failed", "", upgrade(fickle, "1s")...)
	if !strings.Contains(out, "exit status 3") || strings.Count(out, ": went back") != 2 {
		t.Fatalf("the rollout said:\n%s", out)
	}
	for _, d := range []*Device{server, pi, nas, laptop} {
		awaitBinary(d, api.BuildVersion(), api.Steady)
	}

	// A good one goes on past a host that is killed on trial, and waits for the sleeper.
	laptop.Host.Stop()
	// The rollout is held from pi's restart until its death. Otherwise it may have gone on to nas, and two holders would be down.
	marks := t.TempDir()
	good := maker.Release("v1.2.0", fmt.Sprintf(`case "$*" in *'%s'*) touch '%s/began'; until [ -e '%[2]s/go' ]; do sleep 0.01; done; esac; exec BODYLINE`, pi.Dir, marks))
	rollout := Start(t, upgrade(good, "2s")...)
	Eventually(t, "pi's restart", func() bool {
		_, err := os.Stat(filepath.Join(marks, "began"))
		return err == nil
	})
	Must(t, rollout.Cmd.Process.Signal(syscall.SIGSTOP))
	Must(t, os.WriteFile(filepath.Join(marks, "go"), nil, 0o600))
	awaitBinary(pi, "v1.2.0", api.OnTrial)
	pi.Kill()
	Must(t, rollout.Cmd.Process.Signal(syscall.SIGCONT))
	pi.Run()
	if line := rollout.LineWith("waiting"); !strings.Contains(line, "laptop") {
		t.Fatalf("the rollout said %q", line)
	}
	laptop.Run()
	if rollout.LineWith("4/4 laptop"); rollout.Wait() != 0 {
		t.Fatalf("the rollout failed: %s", &rollout.Stderr)
	}
	if listed := Fetch[coop.Body](t, "coop", "list", "--operator", operator); strings.Count(fmt.Sprint(listed.Versions), "v1.2.0") != 4 {
		t.Errorf("the hosts run %v", listed.Versions)
	}
	Expect(t, 0, "unchanged", "", upgrade(good, "0s")...)
	finish()
	if status := nas.Host.Stop(); status != 0 {
		t.Errorf("a host that had been upgraded stopped with %d", status)
	}
	awaitBinary(nas.Run(), "v1.2.0", api.Steady)
}

func TestAHostTakesOnlyWhatItsOperatorTrusts(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d, maker := NewDevice(t, "one").Found("storage"), NewSigner(t)
	old, good := maker.Release("v1.0.0", "exec BODYLINE"), maker.Release("v1.1.0", "exec BODYLINE")
	Expect(t, 1, "signing key is not trusted", "", "upgrade", good, "--dir", d.Dir)
	d.Do("upgrade", "trust", maker.Key)
	Expect(t, 1, "signing key is not trusted", "", "upgrade", NewSigner(t).Release("v1.1.0", "exec BODYLINE"), "--dir", d.Dir)
	Expect(t, 0, "done v1.1.0", "", "upgrade", good, "--dir", d.Dir, "--soak", "0s")

	// The command makes the same checks, so these go to the host directly.
	c := ask(d)
	refused := func(saying string, b signed.Binary, content string) {
		t.Helper()
		err := c.Deliver(t.Context(), b, strings.NewReader(content), Patience)
		if err == nil {
			err = c.Try(t.Context(), api.Trial{Release: b.Release, Patience: time.Minute})
		}
		if err == nil || !strings.Contains(err.Error(), saying) {
			t.Errorf("want %q, got %v", saying, err)
		}
	}
	signature := func(path string) signed.Binary {
		b, err := signed.Read(path)
		Must(t, err)
		return b
	}
	refused("only a newer release", signature(old), Read(t, old))
	relabelled := signature(old)
	relabelled.Release = "v2.0.0"
	refused("signature is wrong", relabelled, Read(t, old))
	next := maker.Release("v1.2.0", "exec BODYLINE")
	refused("not the binary that was signed", signature(next), Read(t, old))
	Succeed(t, "upgrade", "sign", maker.File, next, "--release", "v1.2.0", "--platform", "plan9/mips")
	foreign := signature(next)
	refused("is for plan9/mips", foreign, Read(t, next))
	foreign.Platform = signed.Platform
	refused("signature is wrong", foreign, Read(t, next))

	token := Fetch[struct{ Token string }](t, "token", "issue", "guest", "--role", "use", "--dir", d.Dir).Token
	guest, err := client.Connect(client.Options{Addr: d.Listen, Token: token})
	Must(t, err)
	defer guest.Close()
	if _, err := guest.Installation(t.Context()); err == nil || !strings.Contains(err.Error(), "takes owner") {
		t.Errorf("a token for use got %v", err)
	}
	d.Do("upgrade", "distrust", maker.Key)
	Expect(t, 1, "signing key is not trusted", "", "upgrade", maker.Release("v1.3.0", "exec BODYLINE"), "--dir", d.Dir)
}

func TestAHostGoesBackWithNobodyToReachIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d, maker := NewDevice(t, "one").Found("storage"), NewSigner(t)
	d.Do("upgrade", "trust", maker.Key)
	d.Do("upgrade", maker.Release("v1.1.0", "exec BODYLINE"), "--soak", "0s")
	c := ask(d)
	try := func(script string, wait time.Duration) {
		t.Helper()
		path := maker.Release("v1.2.0", script)
		b, err := signed.Read(path)
		Must(t, err)
		Must(t, c.Deliver(t.Context(), b, strings.NewReader(Read(t, path)), Patience))
		Eventually(t, "a trial", func() bool { return c.Try(t.Context(), api.Trial{Release: b.Release, Patience: wait}) == nil })
	}
	wentBack := func(because string) {
		t.Helper()
		awaitBinary(d, "v1.1.0", api.Steady)
		if found, err := c.Installation(t.Context()); err != nil || !strings.Contains(found.Failure, because) {
			t.Fatalf("want %q, got %+v, %v", because, found, err)
		}
	}
	try("exit 0", time.Minute)
	wentBack("exit status 0")
	try("exec sleep 600", time.Second)
	wentBack("had not rejoined its Bodies after 1s")

	// A binary that takes the machine down gets three starts.
	try("kill -9 $PPID", time.Minute)
	d.Host.Wait()
	for range 2 {
		Start(t, "run", "--dir", d.Dir, "--tethered").Wait()
	}
	d.Run()
	wentBack("started 3 times")

	// A trial outlasts a second `run` and a stop, and can be undone.
	try("exec BODYLINE", Patience)
	awaitBinary(d, "v1.2.0", api.OnTrial)
	Expect(t, 1, "already running", "", "run", "--dir", d.Dir)
	if status := d.Host.Stop(); status != 0 {
		t.Errorf("a host on trial stopped with %d", status)
	}
	awaitBinary(d.Run(), "v1.2.0", api.OnTrial)
	Expect(t, 0, "went back", "", "upgrade", "--back", "--dir", d.Dir)
	wentBack("")

	// The installed binary stands in for one that was damaged.
	d.Kill()
	kept, _ := filepath.Glob(filepath.Join(d.Dir, "binaries", "bodyline-*"))
	for _, path := range kept {
		Must(t, os.Truncate(path, 5))
	}
	awaitBinary(d.Run(), api.BuildVersion(), api.Steady)
}

func TestAnUpgradeWaitsWhileABodyNeedsTheHolder(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server, maker := NewDevice(t, "server").Found("storage"), NewSigner(t)
	pi, laptop := NewDevice(t, "pi").Join(server, "storage"), NewDevice(t, "laptop").Join(server, "storage")
	server.Await("three holders", func(s api.Status) bool { return s.Settled && s.Survives == 1 })
	laptop.Kill()
	server.Await("two holders", func(s api.Status) bool { return s.Majority && s.Survives == 0 })
	pi.Await("two holders", func(s api.Status) bool { return s.Majority && s.Survives == 0 })
	server.Do("upgrade", "trust", maker.Key)
	pi.Do("upgrade", "trust", maker.Key)
	upgrade := []string{"upgrade", maker.Release("v1.1.0", "exec BODYLINE"), "--dir", server.Dir, "--soak", "0s", "--wait", "0s"}
	if out := Expect(t, 1, "no majority without it", "", append(upgrade, "--patience", "1s")...); strings.Contains(out, "trying") {
		t.Fatalf("the rollout said:\n%s", out)
	}
	// Neither restart counts as a reboot, after which the two would wait for the laptop.
	Expect(t, 1, "1 of 3 hosts are left", "", append(upgrade, "--pause")...)
	awaitBinary(pi, "v1.1.0", api.Steady)
	server.Await("a majority", func(s api.Status) bool { return s.Majority })
}
