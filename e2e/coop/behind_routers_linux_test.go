package coop

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// rebootable gives a machine a memory that reboot can empty.
func rebootable(m Machine) Machine {
	Launchers.Store(m.Dir, slices.Concat([]string(m.Namespace), []string{"env", "BODYLINE_CONDITIONS=" + lab.ConditionsFile(m.Dir), os.Args[0]}))
	m.Conditions = map[string]any{}
	m.OnBoard("")
	return m
}

// servedHome is a server, a Pi and a laptop that sleeps, with the co-op as relay, operator and third holder.
type servedHome struct {
	server, pi, laptop Machine
	// values go from a device that is no member to another.
	values *Flow
}

func hasMargin(s bodyline.Status) bool { return s.Settled && s.Survives == 1 }

func servedBy(h House, coop Machine, relay, operator, signingKey string) servedHome {
	const all = "storage,sensor,display"
	t := h.T
	server, pi, laptop, gadget := rebootable(h.Plug("server", 2)), rebootable(h.Plug("pi", 3)), rebootable(h.Plug("laptop", 4)), h.Plug("gadget", 5)
	server.Found(all).Do("set", "relay", relay)
	pi.Join(server.Device, all)
	server.AwaitRelays()
	coop.Do("join", strings.TrimSpace(server.Do("invite", "--remote")), "--name", "coop", "--offer", "storage")
	server.HeldBy("server", "pi", "coop")
	laptop.WithBattery().Join(server.Device, all)
	server.Do("deploy", Sums)
	for _, m := range []Machine{server, pi, laptop} {
		m.AwaitRelays()
		m.Do("upgrade", "trust", signingKey)
	}
	laptop.Host.Stop()
	server.Await("a margin", hasMargin)
	admitted := Fetch[struct{ Addr, Key string }](t, "coop", "admit", operator, "--dir", server.Dir)
	Succeed(t, "coop", "add", admitted.Addr, admitted.Key, "--operator", coop.Dir+"/operator", "--dir", coop.Dir)

	device := []string{"--dir", gadget.Dir, "--addr", h.Network + ".2:7447", "--token", Fetch[api.Token](t, "token", "issue", "gadget", "--dir", server.Dir).Token}
	values := StartFlow(t, 20*time.Millisecond, device, device)
	values.CatchUp()
	return servedHome{server, pi, laptop, values}
}

func TestACoopHoldsUpgradesAndBacksUpHomesBehindTheirRouters(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	internet, maker := NewLAN(t), NewSigner(t)
	maple, birch := internet.House("maple", "203.0.113.10", "192.168.1"), internet.House("birch", "203.0.113.20", "192.168.1")
	coop, relay := internet.Plug("coop", "203.0.113.1"), RelayOn(internet.Plug("relay", "203.0.113.2").Device, "--open").Relay
	coop.Run("--listen", coop.Listen).Do("upgrade", "trust", maker.Key)
	operator := []string{"--operator", coop.Dir + "/operator", "--dir", coop.Dir}
	key := Fetch[struct{ Key string }](t, append([]string{"coop", "init"}, operator...)...).Key
	home, neighbour := servedBy(maple, coop, relay, key, maker.Key), servedBy(birch, coop, relay, key, maker.Key)
	server, pi, values := home.server, home.pi, home.values

	// While the laptop sleeps, the home outlives the death of either host, and a power cut.
	for _, m := range []Machine{server, pi} {
		m.Kill()
		values.CatchUp()
		Eventually(t, "the operator's list to miss "+m.Name, func() bool {
			listed := strings.Fields(Attempt(t, "", append([]string{"coop", "list"}, operator...)...).Stdout)
			return slices.Contains(listed, "2/4") && !slices.Contains(listed, "ok")
		})
		m.Reboot().Await("its return", hasMargin)
	}
	KillTogether(server.Device, pi.Device)
	server.Reboot()
	pi.Reboot().Await("the end of the power cut", hasMargin)
	values.CatchUp()

	// Every host takes the release, the co-op's own too, and the laptops when they wake.
	release := maker.Release("v1.1.0", "exec BODYLINE")
	rollout := Start(t, append([]string{"coop", "upgrade", release, "--all", "--soak", "0s", "--patience", Patience.String()}, operator...)...)
	if line := rollout.LineWith("waiting"); !strings.Contains(line, "laptop") {
		t.Fatalf("the rollout said %q", line)
	}
	home.laptop.Run()
	neighbour.laptop.Run()
	if rollout.LineWith("6/6"); rollout.Wait() != 0 {
		t.Fatalf("the rollout failed: %s", &rollout.Stderr)
	}
	for _, m := range []Machine{server, neighbour.server} {
		if said := m.Do("upgrade", release); strings.Count(said, "unchanged") != 3 {
			t.Errorf("%s finds hosts without the release: %s", m.Name, said)
		}
	}
	Expect(t, 0, "done v1.1.0", "", "upgrade", release, "--soak", "0s", "--dir", coop.Dir)
	server.Await("its remote holder's return", hasMargin)
	values.CatchUp()

	// A backup that was taken under traffic outlives the whole home.
	place := t.TempDir()
	identity, recipient := BackupKey(t)
	for _, m := range []Machine{server, pi, home.laptop} {
		m.Do("folder", "add", place)
	}
	least := values.Saved
	server.Do("backup", "schedule", place, "--recipient", recipient)
	values.Finish()
	for _, m := range []Machine{server, pi, home.laptop} {
		m.Kill()
	}
	heir := maple.Plug("heir", 6)
	heir.Do("recover", place, "--identity", identity, "--offer", "storage,sensor,display")
	const mark = -1_000_000_000
	heir.Run().Send("numbers", fmt.Sprint(mark))
	for screen := Start(t, "recv", "screen", "--json", "--dir", heir.Dir); ; {
		if d := Decode[bodyline.Delivery](t, screen.Line())[0]; d.Value[0] == '-' {
			if kept := d.Seq - 1; kept < least || string(d.Value) != fmt.Sprint(values.Sums[kept-1]+mark) {
				t.Errorf("%d values were saved before the backup; it has %d, and goes on with %s", least, kept, d.Value)
			}
			break
		}
	}
	neighbour.values.CatchUp()
	neighbour.values.Finish()
}
