package coop

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

// servedHome is a server, a Pi and a laptop that sleeps, with the co-op as relay, operator and third holder.
type servedHome struct {
	server, pi, laptop Machine
	// values go from a device that is no member to another.
	values *Flow
}

func hasMargin(s bodyline.Status) bool { return s.Settled && s.Survives == 1 }

func servedBy(h *house, o *office, name, signingKey string) servedHome {
	t := h.T
	server, pi, laptop, gadget := h.mains("server"), h.mains("pi"), h.mains("laptop"), h.mains("gadget")
	pi.Join(server.Found(everything), everything)
	o.enrol(name, server.Device)
	server.HeldBy("server", "pi", "coop")
	laptop.WithBattery().Join(server.Device, everything)
	server.Do("deploy", Sums)
	for _, m := range []Machine{server, pi, laptop} {
		m.AwaitRelays()
		m.Do("upgrade", "trust", signingKey)
	}
	laptop.Host.Stop()
	server.Await("a margin", hasMargin)
	server.Do("coop", "admit", o.operator)

	device := []string{"--dir", gadget.Dir, "--addr", h.Network + ".2:7447", "--token", Fetch[api.Token](t, "token", "issue", "gadget", "--dir", server.Dir).Token}
	values := StartFlow(t, 20*time.Millisecond, device, device)
	values.CatchUp()
	return servedHome{server, pi, laptop, values}
}

func TestACoopHoldsUpgradesAndBacksUpHomesBehindTheirRouters(t *testing.T) {
	town, maker := newTown(t), NewSigner(t)
	maple, coop, operator := town.house("maple"), town.office, town.with()
	coop.Do("upgrade", "trust", maker.Key)
	home, neighbour := servedBy(maple, coop, "maple", maker.Key), servedBy(town.house("birch"), coop, "birch", maker.Key)
	server, pi, values := home.server, home.pi, home.values

	// While the laptop sleeps, the home outlives the death of either host, and a power cut.
	answersAfter := func(fault string, cause func()) {
		began := time.Now()
		cause()
		values.CatchUp()
		took := time.Since(began)
		if t.Log("the lamp answered", took, "after", fault); took > 10*time.Second {
			t.Errorf("that is over 10 s")
		}
	}
	answersAfter("a pulled plug", func() { server.Kill(); server.Reboot() })
	server.Await("its return", hasMargin)
	for _, m := range []Machine{server, pi} {
		answersAfter("the death of "+m.Name, m.Kill)
		Eventually(t, "the operator's list to miss "+m.Name, func() bool {
			listed := strings.Fields(Attempt(t, "", append([]string{"coop", "list"}, operator...)...).Stdout)
			return slices.Contains(listed, "2/4") && !slices.Contains(listed, "ok")
		})
		m.Reboot().Await("its return", hasMargin)
	}
	answersAfter("a power cut", func() {
		KillTogether(server.Device, pi.Device)
		server.Reboot()
		pi.Reboot()
	})
	pi.Await("the end of the power cut", hasMargin)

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
	heir := maple.mains("heir")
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
