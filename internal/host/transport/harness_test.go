package transport_test

import (
	"crypto/tls"
	"log/slog"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/loop"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/host/transport/impair"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// patience bounds every wait, and is far more than any needs on an idle machine.
const patience = 30 * time.Second

var kitchen, garden = ident.Body{1}, ident.Body{2}

// node is one host.
type node struct {
	*transport.Transport
	private     []byte
	certificate tls.Certificate
	key         ident.Key
	addr        string
	// network is set only on a node from startImpaired.
	network *impair.Network
}

func start(t testing.TB) *node { return startAs(t, nil, nil) }

func startImpaired(t testing.TB) *node { return startAs(t, nil, impair.NewNetwork()) }

func startAs(t testing.TB, private []byte, network *impair.Network) *node {
	n := startWith(t, private, func(config *transport.Config) {
		if network != nil {
			config.Wrap = network.Wrap
		}
	})
	if n.network = network; network != nil {
		t.Cleanup(func() { n.impair(impair.Rule{}) })
	}
	return n
}

func startWith(t testing.TB, private []byte, adjust func(*transport.Config)) *node {
	t.Helper()
	var err error
	if private == nil {
		private, err = transport.NewPrivateKey()
		must(t, err)
	}
	n := &node{private: private}
	n.certificate, n.key, err = transport.Certificate(private)
	must(t, err)
	listener, err := transport.Listen("127.0.0.1:0")
	must(t, err)
	n.addr = listener.Addr().String()
	turns := loop.New()
	t.Cleanup(turns.Close)
	config := transport.Config{Loop: turns, Certificate: n.certificate, Key: n.key, Listener: listener, Logger: slog.New(slog.DiscardHandler)}
	adjust(&config)
	n.Transport = transport.New(config)
	n.Start()
	t.Cleanup(n.Close)
	return n
}

func (n *node) impair(rule impair.Rule) { n.network.Set(func(ident.Key) impair.Rule { return rule }) }

// member is one Body on a node, and records what happens to it.
type member struct {
	*transport.Endpoint
	t      testing.TB
	events chan event
}

type event struct {
	kind    string
	channel *transport.Channel
	message []byte
}

// run opens a Body that lets the peers in, and dials them if dial is set.
func (n *node) run(t testing.TB, body ident.Body, dial bool, peers ...*node) *member {
	m := &member{t: t, events: make(chan event, 1<<14)}
	m.Endpoint = n.Open(body, m)
	addrs := map[ident.Key][]string{}
	for _, p := range peers {
		if addrs[p.key] = nil; dial {
			addrs[p.key] = []string{p.addr}
		}
	}
	m.SetPeers(addrs)
	return m
}

// pair runs a Body on two nodes, and waits until each sees the other.
func pair(t testing.TB, body ident.Body, a, b *node) (onA, onB *member, toB, toA *transport.Channel) {
	t.Helper()
	onA, onB = a.run(t, body, true, b), b.run(t, body, true, a)
	return onA, onB, onA.expect("up").channel, onB.expect("up").channel
}

func (m *member) Up(c *transport.Channel)   { m.events <- event{kind: "up", channel: c} }
func (m *member) Down(c *transport.Channel) { m.events <- event{kind: "down", channel: c} }

func (m *member) Receive(c *transport.Channel, message []byte, _ bool) {
	m.events <- event{kind: "message", channel: c, message: message}
}

func (m *member) expect(kind string) event {
	select {
	case e := <-m.events:
		if e.kind != kind {
			m.t.Helper()
			m.t.Fatalf("got %s %.20q, want %s", e.kind, e.message, kind)
		}
		if kind == "message" {
			e.channel.Done(len(e.message))
		}
		return e
	case <-time.After(patience):
		m.t.Helper()
		m.t.Fatalf("no %s", kind)
		return event{}
	}
}

func (m *member) expectText(text string) {
	m.t.Helper()
	if got := m.expect("message").message; string(got) != text {
		m.t.Fatalf("got %.20q, want %q", got, text)
	}
}

func (m *member) expectNothing(quiet time.Duration) {
	m.t.Helper()
	select {
	case e := <-m.events:
		m.t.Fatalf("got %s %.20q, want nothing", e.kind, e.message)
	case <-time.After(quiet):
	}
}

func send(c *transport.Channel, text string) {
	var round transport.Round
	round.Send(c, []byte(text), wire.Ordinary)
	round.Flush()
}

var must = testkit.Must

var eventually = testkit.Poller(5*time.Millisecond, patience)
