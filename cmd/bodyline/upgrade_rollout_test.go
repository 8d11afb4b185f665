package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/coop"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/client/signed"
)

// signer makes releases. Each is a script, which is quick to make and to send; a good one runs this binary.
type signer struct {
	t         *testing.T
	file, key string
}

func newSigner(t *testing.T) signer {
	file := filepath.Join(t.TempDir(), "signing.pem")
	return signer{t, file, fetch[struct{ Key string }](t, "upgrade", "key", file).Key}
}

func (s signer) release(name, script string) string {
	self, err := os.Executable()
	must(s.t, err)
	path := write(s.t, "bodyline", "#!/bin/sh\n"+strings.ReplaceAll(script, "BODYLINE", "'"+self+`' "$@"`)+"\n# "+name+"\n")
	succeed(s.t, "upgrade", "sign", s.file, path, "--release", name, "--platform", signed.Platform)
	return path
}

// ask returns a client for the host alone.
func (d *device) ask() *client.Client {
	identity, err := client.Inspect(d.dir)
	must(d.t, err)
	c := client.AsHost(identity, "")
	d.t.Cleanup(func() { c.Close() })
	return c
}

func (d *device) awaitBinary(release string, stage protocol.Stage) {
	d.t.Helper()
	c := d.ask()
	eventually(d.t, fmt.Sprint(d.name, " ", stage, " at ", release), func() bool {
		found, err := c.Installation(d.t.Context())
		return err == nil && found.Release == release && found.Stage == stage
	})
}

// trickle sends 1, 2, 3 and so on until the function that it returns, which checks their sums.
func trickle(t *testing.T, dir string) (finish func()) {
	sender, stop, sent := start(t, "send", "numbers", "--dir", dir, "--timeout", patience.String()), make(chan struct{}), 0
	var sending sync.WaitGroup
	sending.Go(func() {
		for beat := time.Tick(20 * time.Millisecond); ; <-beat {
			select {
			case <-stop:
				return
			default:
				sent++
				fmt.Fprintln(sender.stdin, sent)
			}
		}
	})
	end := sync.OnceFunc(func() { close(stop); sending.Wait() })
	t.Cleanup(end)
	return func() {
		t.Helper()
		end()
		if sender.stdin.Close(); sender.wait() != 0 {
			t.Fatalf("not every value was saved: %s", &sender.stderr)
		}
		receiveSums(t, dir, 1, sent)
	}
}

func TestACoopUpgradesAHomeThroughItsRelay(t *testing.T) {
	t.Parallel()
	const all = "storage,sensor,display"
	at := relayOn(newDevice(t, "relay"), "--open")
	server := newDevice(t, "server").found(all)
	server.do("set", "relay", at.Relay)
	pi, nas, laptop := newDevice(t, "pi").join(server, all), newDevice(t, "nas").join(server, all), newDevice(t, "laptop")
	laptop.do("join", server.invite(), "--name", "laptop", "--offer", "display", "--listen", "none") // so only the relay reaches it
	laptop.run().awaitRelays()
	server.awaitUp("pi", "nas", "laptop")
	server.do("deploy", sums)

	operator, maker := filepath.Join(t.TempDir(), "operator"), newSigner(t)
	admitted := fetch[struct{ Addr, Key string }](t, "coop", "admit", fetch[struct{ Key string }](t, "coop", "init", "--operator", operator).Key, "--dir", server.dir)
	succeed(t, "coop", "add", admitted.Addr, admitted.Key, "--operator", operator)
	for _, d := range []*device{server, pi, nas, laptop} {
		d.do("upgrade", "trust", maker.key)
	}
	upgrade := func(binary, soak string) []string {
		return []string{"coop", "upgrade", binary, "--all", "--operator", operator, "--soak", soak, "--patience", patience.String()}
	}
	finish := trickle(t, server.dir)

	// A binary that works on all but the third host is taken back from the first two.
	fickle := maker.release("v1.1.0", fmt.Sprintf("mkdir '%s/1' || mkdir '%[1]s/2' || exit 3; exec BODYLINE", t.TempDir()))
	out := expect(t, 1, "stopped and went back, because v1.1.0 failed", "", upgrade(fickle, "1s")...)
	if !strings.Contains(out, "exit status 3") || strings.Count(out, ": went back") != 2 {
		t.Fatalf("the rollout said:\n%s", out)
	}
	for _, d := range []*device{server, pi, nas, laptop} {
		d.awaitBinary(protocol.BuildVersion(), protocol.Steady)
	}

	// A good one goes on past a host that is killed on trial, and waits for the sleeper.
	laptop.host.stop()
	// The rollout is held from pi's restart until its death. Otherwise it may have gone on to nas, and two holders would be down.
	marks := t.TempDir()
	good := maker.release("v1.2.0", fmt.Sprintf(`case "$*" in *'%s'*) touch '%s/began'; until [ -e '%[2]s/go' ]; do sleep 0.01; done; esac; exec BODYLINE`, pi.dir, marks))
	rollout := start(t, upgrade(good, "2s")...)
	eventually(t, "pi's restart", func() bool {
		_, err := os.Stat(filepath.Join(marks, "began"))
		return err == nil
	})
	must(t, rollout.cmd.Process.Signal(syscall.SIGSTOP))
	must(t, os.WriteFile(filepath.Join(marks, "go"), nil, 0o600))
	pi.awaitBinary("v1.2.0", protocol.OnTrial)
	pi.kill()
	must(t, rollout.cmd.Process.Signal(syscall.SIGCONT))
	pi.run()
	if line := rollout.lineWith("waiting"); !strings.Contains(line, "laptop") {
		t.Fatalf("the rollout said %q", line)
	}
	laptop.run()
	if rollout.lineWith("4/4 laptop"); rollout.wait() != 0 {
		t.Fatalf("the rollout failed: %s", &rollout.stderr)
	}
	if listed := fetch[coop.Body](t, "coop", "list", "--operator", operator); strings.Count(fmt.Sprint(listed.Versions), "v1.2.0") != 4 {
		t.Errorf("the hosts run %v", listed.Versions)
	}
	expect(t, 0, "unchanged", "", upgrade(good, "0s")...)
	finish()
	if status := nas.host.stop(); status != 0 {
		t.Errorf("a host that had been upgraded stopped with %d", status)
	}
	nas.run().awaitBinary("v1.2.0", protocol.Steady)
}

func TestAHostTakesOnlyWhatItsOperatorTrusts(t *testing.T) {
	t.Parallel()
	d, maker := newDevice(t, "one").found("storage"), newSigner(t)
	old, good := maker.release("v1.0.0", "exec BODYLINE"), maker.release("v1.1.0", "exec BODYLINE")
	expect(t, 1, "signing key is not trusted", "", "upgrade", good, "--dir", d.dir)
	d.do("upgrade", "trust", maker.key)
	expect(t, 1, "signing key is not trusted", "", "upgrade", newSigner(t).release("v1.1.0", "exec BODYLINE"), "--dir", d.dir)
	expect(t, 0, "done v1.1.0", "", "upgrade", good, "--dir", d.dir, "--soak", "0s")

	// The command makes the same checks, so these go to the host directly.
	c := d.ask()
	refused := func(saying string, b signed.Binary, content string) {
		t.Helper()
		err := c.Deliver(t.Context(), b, strings.NewReader(content), patience)
		if err == nil {
			err = c.Try(t.Context(), protocol.Trial{Release: b.Release, Patience: time.Minute})
		}
		if err == nil || !strings.Contains(err.Error(), saying) {
			t.Errorf("want %q, got %v", saying, err)
		}
	}
	signature := func(path string) signed.Binary {
		b, err := signed.Read(path)
		must(t, err)
		return b
	}
	refused("only a newer release", signature(old), read(t, old))
	relabelled := signature(old)
	relabelled.Release = "v2.0.0"
	refused("signature is wrong", relabelled, read(t, old))
	next := maker.release("v1.2.0", "exec BODYLINE")
	refused("not the binary that was signed", signature(next), read(t, old))
	succeed(t, "upgrade", "sign", maker.file, next, "--release", "v1.2.0", "--platform", "plan9/mips")
	foreign := signature(next)
	refused("is for plan9/mips", foreign, read(t, next))
	foreign.Platform = signed.Platform
	refused("signature is wrong", foreign, read(t, next))

	token := fetch[struct{ Token string }](t, "token", "issue", "guest", "--role", "use", "--dir", d.dir).Token
	guest, err := client.Connect(client.Options{Addr: d.listen, Token: token})
	must(t, err)
	defer guest.Close()
	if _, err := guest.Installation(t.Context()); err == nil || !strings.Contains(err.Error(), "takes owner") {
		t.Errorf("a token for use got %v", err)
	}
	d.do("upgrade", "distrust", maker.key)
	expect(t, 1, "signing key is not trusted", "", "upgrade", maker.release("v1.3.0", "exec BODYLINE"), "--dir", d.dir)
}

func TestAHostGoesBackWithNobodyToReachIt(t *testing.T) {
	t.Parallel()
	d, maker := newDevice(t, "one").found("storage"), newSigner(t)
	d.do("upgrade", "trust", maker.key)
	d.do("upgrade", maker.release("v1.1.0", "exec BODYLINE"), "--soak", "0s")
	c := d.ask()
	try := func(script string, wait time.Duration) {
		t.Helper()
		path := maker.release("v1.2.0", script)
		b, err := signed.Read(path)
		must(t, err)
		must(t, c.Deliver(t.Context(), b, strings.NewReader(read(t, path)), patience))
		eventually(t, "a trial", func() bool { return c.Try(t.Context(), protocol.Trial{Release: b.Release, Patience: wait}) == nil })
	}
	wentBack := func(because string) {
		t.Helper()
		d.awaitBinary("v1.1.0", protocol.Steady)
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
	d.host.wait()
	for range 2 {
		start(t, "run", "--dir", d.dir, "--tethered").wait()
	}
	d.run()
	wentBack("started 3 times")

	// A trial outlasts a second `run` and a stop, and can be undone.
	try("exec BODYLINE", patience)
	d.awaitBinary("v1.2.0", protocol.OnTrial)
	expect(t, 1, "already running", "", "run", "--dir", d.dir)
	if status := d.host.stop(); status != 0 {
		t.Errorf("a host on trial stopped with %d", status)
	}
	d.run().awaitBinary("v1.2.0", protocol.OnTrial)
	expect(t, 0, "went back", "", "upgrade", "--back", "--dir", d.dir)
	wentBack("")

	// The installed binary stands in for one that was damaged.
	d.kill()
	kept, _ := filepath.Glob(filepath.Join(d.dir, "binaries", "bodyline-*"))
	for _, path := range kept {
		must(t, os.Truncate(path, 5))
	}
	d.run().awaitBinary(protocol.BuildVersion(), protocol.Steady)
}

func TestAnUpgradeWaitsWhileABodyNeedsTheHolder(t *testing.T) {
	t.Parallel()
	server, maker := newDevice(t, "server").found("storage"), newSigner(t)
	pi, laptop := newDevice(t, "pi").join(server, "storage"), newDevice(t, "laptop").join(server, "storage")
	server.await("three holders", func(s protocol.Status) bool { return s.Settled && s.Survives == 1 })
	laptop.kill()
	server.await("two holders", func(s protocol.Status) bool { return s.Majority && s.Survives == 0 })
	pi.await("two holders", func(s protocol.Status) bool { return s.Majority && s.Survives == 0 })
	server.do("upgrade", "trust", maker.key)
	pi.do("upgrade", "trust", maker.key)
	upgrade := []string{"upgrade", maker.release("v1.1.0", "exec BODYLINE"), "--dir", server.dir, "--soak", "0s", "--wait", "0s"}
	if out := expect(t, 1, "no majority without it", "", append(upgrade, "--patience", "1s")...); strings.Contains(out, "trying") {
		t.Fatalf("the rollout said:\n%s", out)
	}
	// Neither restart counts as a reboot, after which the two would wait for the laptop.
	expect(t, 1, "1 of 3 hosts are left", "", append(upgrade, "--pause")...)
	pi.awaitBinary("v1.1.0", protocol.Steady)
	server.await("a majority", func(s protocol.Status) bool { return s.Majority })
}
