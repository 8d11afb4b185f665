package main

import (
	"crypto/tls"
	"encoding/binary"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

func TestAnUnconfirmedMemberHasNoRightsUntilItIsKept(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	laptop := newDevice(t, "laptop").join(pi, "", "--hold=false")
	laptop.awaitUp("pi")
	stranger := newDevice(t, "stranger").join(laptop, "", "--hold=false")
	stranger.awaitUp("pi")
	program := write(t, "program.hcl", "input \"in\" { type = int }\noutput \"out\" { from = in }\n")
	pi.do("deploy", program)
	token := issue(t, stranger.dir, "owner").token
	laptop.kill()
	pi.do("remove", "laptop", "--shrink")
	stranger.await("the question", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && len(s.Members) == 2 })

	identity, err := client.Inspect(pi.dir)
	must(t, err)
	for _, as := range [][]string{{"--dir", stranger.dir}, {"--token", token, "--addr", pi.listen, "--key", identity.Key.String()}} {
		for _, command := range [][]string{{"invite"}, {"token", "issue", "mine"}, {"deploy", program}, {"send", "in"}, {"recv", "out"}, {"backup", "-"}, {"remove", "pi"}} {
			expect(t, 1, "bodyline keep", "1", append(command, as...)...)
		}
	}
	pi.do("keep", "stranger")
	stranger.await("the answer", func(s bodyline.Status) bool { return len(s.Troubles) == 0 })
	stranger.send("in", "2")
	values(t, stranger.dir, "out", "2")
}

func TestARemovedMemberLosesItsHomesRelay(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the relay still serves the removed member") {
		return
	}
	operator, hub := newDevice(t, "relay"), newDevice(t, "hub").found("storage")
	at := relayOn(operator)
	operator.do("relay", "admit", fetch[bodyline.Relays](t, "set", "relay", at.Relay, "--dir", hub.dir).Relays[0].Home)
	phone := newDevice(t, "phone")
	phone.enrol(hub.invite(), "")
	identity, err := client.Inspect(phone.dir)
	must(t, err)
	hub.do("remove", "phone", "--shrink")
	hub.awaitRelays()

	last := identity.Views[0]
	line, err := tls.Dial("tcp", at.Listen, &tls.Config{Certificates: []tls.Certificate{identity.Certificate}, NextProtos: []string{relay.Protocol}, InsecureSkipVerify: true})
	must(t, err)
	defer line.Close()
	must(t, binary.Write(line, binary.BigEndian, relay.Hello{Body: last.Body, Pass: relay.Pass(last.Settings.RelaySecret, relay.Of(last)[0])}))
	if signal, err := relay.ReadSignal(line); err == nil && signal.Kind == relay.Welcome {
		t.Error("the relay still serves the removed member")
	}
}

func TestAStolenHubLosesItsRightsWhileNoOtherMemberListens(t *testing.T) {
	t.Parallel()
	hub := newDevice(t, "hub").found("storage")
	p := dialOnly(t, "p").join(hub, "storage")
	q := dialOnly(t, "q").join(hub, "storage")
	hub.heldBy("hub", "p", "q")
	p.awaitUp("q")
	p.deploy("input \"in\" { type = int }\noutput \"out\" { from = in }\n")
	p.send("in", "1")
	expect(t, 1, "--strand", "", "remove", "hub", "--shrink", "--dir", p.dir)
	p.do("remove", "hub", "--shrink", "--strand", "--keep", "q")
	if attempt(t, "", "invite", "--dir", hub.dir, "--timeout", "20s").status == 0 {
		t.Error("the hub is still an owner")
	}

	hub.kill()
	p.host.stop()
	addr := vacantAddr(t)
	p.run("--listen", addr)
	q.do("locate", "p", addr)
	q.awaitUp("p")
	q.send("in", "2")
	values(t, p.dir, "out", "1", "2")
}
