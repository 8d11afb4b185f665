package relay

import (
	"crypto/tls"
	"encoding/binary"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// relayedHome is a hub whose relay has admitted it under the name first.
type relayedHome struct {
	operator, hub *Device
	first         string
}

func newRelayedHome(t *testing.T) relayedHome {
	h := relayedHome{operator: NewDevice(t, "relay"), hub: NewDevice(t, "hub").Found("storage")}
	h.first = Fetch[bodyline.Relays](t, "set", "relay", RelayOn(h.operator).Relay, "--dir", h.hub.Dir).Relays[0].Home
	h.operator.Do("relay", "admit", h.first, "maple 3")
	h.hub.AwaitRelays()
	return h
}

// comesAndGoes has a member join and be removed. What it returns reports whether the relay takes that member's pass.
func (h relayedHome) comesAndGoes(name string, flags ...string) (served func() bool) {
	t := h.hub.T
	member := NewDevice(t, name)
	member.Enrol(h.hub.Invite(), "")
	identity, err := hostdir.Require(member.Dir)
	Must(t, err)
	h.hub.Do(append([]string{"remove", name, "--shrink"}, flags...)...)
	last := identity.Views[0]
	at := relay.Of(last)[0]
	return func() bool {
		line, err := tls.Dial("tcp", at.Addr, &tls.Config{Certificates: []tls.Certificate{identity.Certificate}, NextProtos: []string{relay.Protocol}, InsecureSkipVerify: true})
		Must(t, err)
		defer line.Close()
		Must(t, binary.Write(line, binary.BigEndian, relay.Hello{Body: last.Body, Pass: relay.Pass(last.Settings.RelaySecret, at)}))
		signal, err := relay.ReadSignal(line)
		Must(t, err)
		return signal.Kind == relay.Welcome
	}
}

// awaitPass returns the home's name, once the host is connected with a pass that no removed member has.
func awaitPass(d *Device) string {
	d.T.Helper()
	Eventually(d.T, "a new pass", func() bool { return !Fetch[bodyline.Relays](d.T, "set", "relay", "--dir", d.Dir).Exposed })
	return d.AwaitRelays()[0].Home
}

func TestARemovedMemberLosesItsHomesRelay(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := newRelayedHome(t)
	sleeper := NewDevice(t, "sleeper").Join(h.hub, "", "--hold=false")
	sleeper.Kill()
	served := h.comesAndGoes("phone")
	name := awaitPass(h.hub)
	Eventually(t, "the relay refuses the removed member", func() bool { return !served() })
	if got := sleeper.Run().AwaitRelays()[0].Home; got != name {
		t.Errorf("a member that slept through it is served as %s, and the hub as %s", got, name)
	}

	Expect(t, 0, "admitted as "+h.first, "", "relay", "list", "--dir", h.operator.Dir)
	h.operator.Do("relay", "revoke", h.first)
	Expect(t, 1, "no admitted home", "", "relay", "revoke", name, "--dir", h.operator.Dir)
}

func TestARelayThatWasDownDuringRemovalsServesOnlyTheHome(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := newRelayedHome(t)
	h.operator.Kill()
	phone, tablet := h.comesAndGoes("phone"), h.comesAndGoes("tablet")
	h.hub.Do("set", "limit", "1GiB")
	Expect(t, 0, "A removed member still has", "", "set", "relay", "--dir", h.hub.Dir)
	h.hub.Host.Stop()
	h.hub.Run()
	RelayOn(h.operator)
	awaitPass(h.hub)
	Eventually(t, "the relay refuses both removed members", func() bool { return !phone() && !tablet() })
}

// The holders meet only through the relay, so one that it refused could be lost to the others.
func TestTheOldPassLastsUntilEveryHolderHasTheNewOne(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := newRelayedHome(t)
	b, c := DialOnly(t, "b").Join(h.hub, "storage"), DialOnly(t, "c").Join(h.hub, "storage")
	h.hub.HeldBy("hub", "b", "c")
	c.AwaitRelays()
	c.Kill()
	served := h.comesAndGoes("phone")
	Eventually(t, "a new pass", func() bool { return b.AwaitRelays()[0].Home != h.first })
	KillTogether(h.hub, b, h.operator)
	RelayOn(h.operator)
	b.Run().AwaitRelays()
	if !served() {
		t.Fatal("the old pass has ended while a holder has no other")
	}
	Expect(t, 0, "A removed member still has", "", "set", "relay", "--dir", b.Dir)

	c.Run().Await("a majority", HasMajority)
	h.hub.Run()
	awaitPass(c)
	Eventually(t, "the relay refuses the removed member", func() bool { return !served() })
}

func TestNeitherADrillNorATrustedRemovalChangesTheHomesPass(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := newRelayedHome(t)
	backup := t.TempDir() + "/backup"
	h.hub.Do("backup", backup)
	drill := relayedHome{hub: NewDevice(t, "drill")}
	drill.hub.Do("recover", backup, "--yes", "--name", "drill", "--listen", drill.hub.Listen)
	drill.hub.Run().AwaitRelays()
	drill.comesAndGoes("phone")
	if served := h.comesAndGoes("broken", "--keep-tokens"); awaitPass(h.hub) != h.first || !served() {
		t.Error("the home's pass has changed")
	}

	h.hub.Kill()
	if drill.hub.Do("release", "--yes"); awaitPass(drill.hub) == h.first {
		t.Error("the released Body has kept a pass that its removed member has")
	}
}
