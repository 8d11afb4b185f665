package transport_test

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/relay/server"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func startRelay(t *testing.T) (_ relay.Relay, stop func()) {
	s, err := server.New(server.Config{Folder: server.Folder(t.TempDir()), Open: true})
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { s.Serve(ctx, listener.(*net.TCPListener)) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return relay.Relay{Addr: listener.Addr().String(), Key: s.Key()}, stop
}

// apart starts two nodes that can dial nothing but the relay, until open is set.
func apart(t *testing.T, at relay.Relay) (a, b *node, open *atomic.Bool) {
	open = new(atomic.Bool)
	walled := func(config *transport.Config) {
		config.MayDial = func(_ ident.Body, _ string, addr netip.AddrPort) bool { return open.Load() || addr.String() == at.Addr }
	}
	return startWith(t, nil, walled), startWith(t, nil, walled), open
}

func (n *node) runBehind(t *testing.T, body ident.Body, at relay.Relay, peer *node) *member {
	m := n.run(t, body, false)
	m.SetRelays([]relay.Relay{at}, ident.Hash{1})
	m.SetPeers(map[ident.Key][]string{peer.key: {peer.addr, relay.Label(body, peer.key) + "@" + at.Addr}})
	return m
}

func TestARelayedSessionGivesWayToADirectOne(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	at, stopRelay := startRelay(t)
	a, b, open := apart(t, at)
	onA, onB := a.runBehind(t, kitchen, at, b), b.runBehind(t, kitchen, at, a)
	toB, toA := onA.expect("up").channel, onB.expect("up").channel
	if !toB.Relayed() || !toA.Relayed() || toA.IP() != "" || a.Links()[0].Seen != "" {
		t.Fatalf("the relay's address passes for the peer's: %+v", a.Links())
	}
	send(toB, "from afar")
	onB.expectText("from afar")

	open.Store(true)
	onA.expect("down")
	onB.expect("down")
	toB, toA = onA.expect("up").channel, onB.expect("up").channel
	if toB.Relayed() || toA.Relayed() {
		t.Fatal("the new session is relayed too")
	}
	stopRelay()
	send(toB, "from next door")
	onB.expectText("from next door")
}

func TestABodyThatNamesNoRelayCrossesNone(t *testing.T) {
	t.Parallel()
	at, _ := startRelay(t)
	a, b, _ := apart(t, at)
	gardenA, _ := a.run(t, garden, true, b), b.run(t, garden, true, a)
	onA, _ := a.runBehind(t, kitchen, at, b), b.runBehind(t, kitchen, at, a)
	onA.expect("up")
	gardenA.expectNothing(300 * time.Millisecond)

	// Nor does a member of that Body alone get a session, though it has learnt the other's address.
	c := start(t)
	b.run(t, ident.Body{3}, false, c)
	c.run(t, ident.Body{3}, false).SetPeers(map[ident.Key][]string{b.key: {relay.Label(kitchen, b.key) + "@" + at.Addr}})
	eventually(t, "a refusal", func() bool {
		link := c.Links()[0]
		if link.Up {
			t.Fatal("it has a session")
		}
		return link.Problem != ""
	})
}
