package transport_test

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// expectBackInTime allows a member the time that a recovery may take.
func (m *member) expectBackInTime() {
	select {
	case e := <-m.events:
		if e.kind != "up" {
			m.t.Fatalf("got %s, want up", e.kind)
		}
	case <-time.After(5 * time.Second):
		m.t.Fatal(stillApart)
	}
}

const stillApart = "they are still apart 5 s after the direct way opened"

// See journal/bugs/silent-relay-delays-home.md.
func TestARelayThatHangsDelaysNoDirectSession(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer silent.Close()
	at := relay.Relay{Addr: silent.Addr().String()}
	phone, server, open := apart(t, at)
	server.run(t, kitchen, false, phone)
	onPhone := phone.run(t, kitchen, false)
	onPhone.SetPeers(map[ident.Key][]string{server.key: {server.addr, relay.Label(kitchen, server.key) + "@" + at.Addr}})
	eventually(t, "the direct dial has failed", func() bool { return strings.HasPrefix(phone.Links()[0].Problem, server.addr) })
	open.Store(true)
	onPhone.expectBackInTime()
}

// See journal/bugs/relayed-session-strands-other-body.md.
func TestABodyWithoutARelayIsBackSoonAfterItsLinkHasDroppedFiveTimes(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	at, _ := startRelay(t)
	a, b, open := apart(t, at)
	inGarden, _ := a.run(t, garden, true, b), b.run(t, garden, true, a)
	a.CountRelapses(5)
	b.CountRelapses(5)
	onA, onB := a.runBehind(t, kitchen, at, b), b.runBehind(t, kitchen, at, a)
	onA.expect("up")
	onB.expect("up")
	open.Store(true)
	inGarden.expectBackInTime()
}
