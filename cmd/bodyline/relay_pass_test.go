package main

import (
	"crypto/tls"
	"encoding/binary"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// relayedHome is a hub whose relay has admitted it under the name first.
type relayedHome struct {
	operator, hub *device
	first         string
}

func newRelayedHome(t *testing.T) relayedHome {
	h := relayedHome{operator: newDevice(t, "relay"), hub: newDevice(t, "hub").found("storage")}
	h.first = fetch[bodyline.Relays](t, "set", "relay", relayOn(h.operator).Relay, "--dir", h.hub.dir).Relays[0].Home
	h.operator.do("relay", "admit", h.first, "maple 3")
	h.hub.awaitRelays()
	return h
}

// comesAndGoes has a member join and be removed. What it returns reports whether the relay takes that member's pass.
func (h relayedHome) comesAndGoes(name string, flags ...string) (served func() bool) {
	t := h.hub.t
	member := newDevice(t, name)
	member.enrol(h.hub.invite(), "")
	identity, err := client.Inspect(member.dir)
	must(t, err)
	h.hub.do(append([]string{"remove", name, "--shrink"}, flags...)...)
	last := identity.Views[0]
	at := relay.Of(last)[0]
	return func() bool {
		line, err := tls.Dial("tcp", at.Addr, &tls.Config{Certificates: []tls.Certificate{identity.Certificate}, NextProtos: []string{relay.Protocol}, InsecureSkipVerify: true})
		must(t, err)
		defer line.Close()
		must(t, binary.Write(line, binary.BigEndian, relay.Hello{Body: last.Body, Pass: relay.Pass(last.Settings.RelaySecret, at)}))
		signal, err := relay.ReadSignal(line)
		must(t, err)
		return signal.Kind == relay.Welcome
	}
}

// awaitPass returns the home's name, once the host is connected with a pass that no removed member has.
func (d *device) awaitPass() string {
	d.t.Helper()
	eventually(d.t, "a new pass", func() bool { return !fetch[bodyline.Relays](d.t, "set", "relay", "--dir", d.dir).Exposed })
	return d.awaitRelays()[0].Home
}

func TestARemovedMemberLosesItsHomesRelay(t *testing.T) {
	t.Parallel()
	h := newRelayedHome(t)
	sleeper := newDevice(t, "sleeper").join(h.hub, "", "--hold=false")
	sleeper.kill()
	served := h.comesAndGoes("phone")
	name := h.hub.awaitPass()
	if served() {
		t.Error("the relay still serves the removed member")
	}
	if got := sleeper.run().awaitRelays()[0].Home; got != name {
		t.Errorf("a member that slept through it is served as %s, and the hub as %s", got, name)
	}

	expect(t, 0, "admitted as "+h.first, "", "relay", "list", "--dir", h.operator.dir)
	h.operator.do("relay", "revoke", h.first)
	expect(t, 1, "no admitted home", "", "relay", "revoke", name, "--dir", h.operator.dir)
}

func TestARelayThatWasDownDuringRemovalsServesOnlyTheHome(t *testing.T) {
	t.Parallel()
	h := newRelayedHome(t)
	h.operator.kill()
	phone, tablet := h.comesAndGoes("phone"), h.comesAndGoes("tablet")
	h.hub.do("set", "limit", "1GiB")
	expect(t, 0, "A removed member still has", "", "set", "relay", "--dir", h.hub.dir)
	h.hub.host.stop()
	h.hub.run()
	relayOn(h.operator)
	if h.hub.awaitPass(); phone() || tablet() {
		t.Error("the relay still serves a removed member")
	}
}

func TestNeitherADrillNorATrustedRemovalChangesTheHomesPass(t *testing.T) {
	t.Parallel()
	h := newRelayedHome(t)
	backup := t.TempDir() + "/backup"
	h.hub.do("backup", backup)
	drill := relayedHome{hub: newDevice(t, "drill")}
	drill.hub.do("recover", backup, "--yes", "--name", "drill", "--listen", drill.hub.listen)
	drill.hub.run().awaitRelays()
	drill.comesAndGoes("phone")
	if served := h.comesAndGoes("broken", "--keep-tokens"); h.hub.awaitPass() != h.first || !served() {
		t.Error("the home's pass has changed")
	}

	h.hub.kill()
	if drill.hub.do("release", "--yes"); drill.hub.awaitPass() == h.first {
		t.Error("the released Body has kept a pass that its removed member has")
	}
}
