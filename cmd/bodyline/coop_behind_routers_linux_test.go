package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/lab"
)

// rebootable gives a machine a memory that reboot can empty.
func (m machine) rebootable() machine {
	launchers.Store(m.dir, slices.Concat([]string(m.namespace), []string{"env", "BODYLINE_CONDITIONS=" + lab.ConditionsFile(m.dir), os.Args[0]}))
	m.conditions = map[string]any{}
	m.onBoard("")
	return m
}

// servedHome is a server, a Pi and a laptop that sleeps, with the co-op as relay, operator and third holder.
type servedHome struct {
	server, pi, laptop machine
	// values go from a device that is no member to another.
	values *flow
}

func hasMargin(s bodyline.Status) bool { return s.Settled && s.Survives == 1 }

func (h house) servedBy(coop machine, relay, operator, signingKey string) servedHome {
	const all = "storage,sensor,display"
	t := h.t
	server, pi, laptop, gadget := h.plug("server", 2).rebootable(), h.plug("pi", 3).rebootable(), h.plug("laptop", 4).rebootable(), h.plug("gadget", 5)
	server.found(all).do("set", "relay", relay)
	pi.join(server.device, all)
	server.awaitRelays()
	coop.do("join", strings.TrimSpace(server.do("invite", "--remote")), "--name", "coop", "--offer", "storage")
	server.heldBy("server", "pi", "coop")
	laptop.withBattery().join(server.device, all)
	server.do("deploy", sums)
	for _, m := range []machine{server, pi, laptop} {
		m.awaitRelays()
		m.do("upgrade", "trust", signingKey)
	}
	laptop.host.stop()
	server.await("a margin", hasMargin)
	admitted := fetch[struct{ Addr, Key string }](t, "coop", "admit", operator, "--dir", server.dir)
	succeed(t, "coop", "add", admitted.Addr, admitted.Key, "--operator", coop.dir+"/operator", "--dir", coop.dir)

	device := []string{"--dir", gadget.dir, "--addr", h.network + ".2:7447", "--token", fetch[protocol.Token](t, "token", "issue", "gadget", "--dir", server.dir).Token}
	values := startFlow(t, 20*time.Millisecond, device, device)
	values.catchUp()
	return servedHome{server, pi, laptop, values}
}

func TestACoopHoldsUpgradesAndBacksUpHomesBehindTheirRouters(t *testing.T) {
	t.Parallel()
	internet, maker := newLAN(t), newSigner(t)
	maple, birch := internet.house("maple", "203.0.113.10", "192.168.1"), internet.house("birch", "203.0.113.20", "192.168.1")
	coop, relay := internet.plug("coop", "203.0.113.1"), relayOn(internet.plug("relay", "203.0.113.2").device, "--open").Relay
	coop.run("--listen", coop.listen).do("upgrade", "trust", maker.key)
	operator := []string{"--operator", coop.dir + "/operator", "--dir", coop.dir}
	key := fetch[struct{ Key string }](t, append([]string{"coop", "init"}, operator...)...).Key
	home, neighbour := maple.servedBy(coop, relay, key, maker.key), birch.servedBy(coop, relay, key, maker.key)
	server, pi, values := home.server, home.pi, home.values

	// While the laptop sleeps, the home outlives the death of either host, and a power cut.
	for _, m := range []machine{server, pi} {
		m.kill()
		values.catchUp()
		eventually(t, "the operator's list to miss "+m.name, func() bool {
			listed := strings.Fields(attempt(t, "", append([]string{"coop", "list"}, operator...)...).stdout)
			return slices.Contains(listed, "2/4") && !slices.Contains(listed, "ok")
		})
		m.reboot().await("its return", hasMargin)
	}
	killTogether(server.device, pi.device)
	server.reboot()
	pi.reboot().await("the end of the power cut", hasMargin)
	values.catchUp()

	// Every host takes the release, the co-op's own too, and the laptops when they wake.
	release := maker.release("v1.1.0", "exec BODYLINE")
	rollout := start(t, append([]string{"coop", "upgrade", release, "--all", "--soak", "0s", "--patience", patience.String()}, operator...)...)
	if line := rollout.lineWith("waiting"); !strings.Contains(line, "laptop") {
		t.Fatalf("the rollout said %q", line)
	}
	home.laptop.run()
	neighbour.laptop.run()
	if rollout.lineWith("6/6"); rollout.wait() != 0 {
		t.Fatalf("the rollout failed: %s", &rollout.stderr)
	}
	for _, m := range []machine{server, neighbour.server} {
		if said := m.do("upgrade", release); strings.Count(said, "unchanged") != 3 {
			t.Errorf("%s finds hosts without the release: %s", m.name, said)
		}
	}
	expect(t, 0, "done v1.1.0", "", "upgrade", release, "--soak", "0s", "--dir", coop.dir)
	server.await("its remote holder's return", hasMargin)
	values.catchUp()

	// A backup that was taken under traffic outlives the whole home.
	place := t.TempDir()
	identity, recipient := backupKey(t)
	for _, m := range []machine{server, pi, home.laptop} {
		m.do("folder", "add", place)
	}
	least := values.saved
	server.do("backup", "schedule", place, "--recipient", recipient)
	values.finish()
	for _, m := range []machine{server, pi, home.laptop} {
		m.kill()
	}
	heir := maple.plug("heir", 6)
	heir.do("recover", place, "--identity", identity, "--offer", "storage,sensor,display")
	const mark = -1_000_000_000
	heir.run().send("numbers", fmt.Sprint(mark))
	for screen := start(t, "recv", "screen", "--json", "--dir", heir.dir); ; {
		if d := decode[bodyline.Delivery](t, screen.line())[0]; d.Value[0] == '-' {
			if kept := d.Seq - 1; kept < least || string(d.Value) != fmt.Sprint(values.sums[kept-1]+mark) {
				t.Errorf("%d values were saved before the backup; it has %d, and goes on with %s", least, kept, d.Value)
			}
			break
		}
	}
	neighbour.values.catchUp()
	neighbour.values.finish()
}
