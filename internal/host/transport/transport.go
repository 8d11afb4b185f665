// Package transport connects hosts, over TCP with mutual TLS 1.3.
//
// Two hosts that share any Bodies keep one session, whichever of them dialled. Each Body that
// both are running has a Channel within it. A Channel delivers messages reliably and in order
// until it goes down, and never comes up again: nothing is retransmitted, and nothing is dropped
// without the Channel ending. Peers are known by key alone.
//
// Locks are taken in the order Transport.mu, session.mu, then whatever a Handler takes.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/liveness"
	"github.com/hearthnet/bodyline/internal/host/loop"
)

// Config is what a Transport starts from.
type Config struct {
	// Certificate and Key come from the function Certificate.
	Certificate tls.Certificate
	Key         ident.Key
	// Listener takes connections and datagrams. The Transport closes it.
	Listener *Port
	Logger   *slog.Logger
	// Loop reads the sockets and times the beats. It must outlast the Transport.
	Loop *loop.Loop
	// Wrap, if set, is put around each wire once its peer is known.
	Wrap func(peer ident.Key, wire Wire) Wire
	// Prover, if set, lets this host show and take proofs of membership.
	Prover Prover
	// MayDial, if set, judges an address that a Body has for a peer, and the name that it was found under.
	MayDial func(body ident.Body, name string, addr netip.AddrPort) bool
	// WebCertificate, if set, may return one that browsers accept, for a client that asks for a name.
	WebCertificate func(name string) *tls.Certificate
}

// Handler hears what happens to one Endpoint's channels. Its methods are called from any
// goroutine, and neither block nor call the Transport. For each Channel, Up comes first and
// Down last, and a peer's next Channel comes up only after that.
type Handler interface {
	Up(*Channel)
	Down(*Channel)
	// Receive hands over a message. Its receiver calls Channel.Done when it has dealt with it.
	Receive(channel *Channel, message []byte, control bool)
}

// Transport is one host's connections.
type Transport struct {
	config Config
	// process tells this run of the host from another with the same key.
	process uint64
	started time.Duration
	clients *clientListener
	// Handshakes in each direction are bounded apart, so that neither can starve the other.
	inbound, outbound   turnstile
	watcher             watcher
	dozing              atomic.Bool
	slack, sessionCount atomic.Int64
	board               switchboard
	// expected has, by key, the channel that is closed once the peer's Body has started.
	expected sync.Map

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mu    sync.Mutex
	peers map[ident.Key]*peer
	lines map[lineKey]*line

	twinsMu sync.Mutex
	twins   map[Twin]time.Duration
}

// peer is another host. Transport.mu guards it.
type peer struct {
	key ident.Key
	// wanted has the endpoints that name this peer, each with the addresses that it knows.
	wanted map[*Endpoint][]string
	// suggested comes from Suggest, and introduced from other peers, newest first.
	suggested, introduced []string
	// seen is the IP address that the last session came from or went to.
	seen string
	// met is set once there has been a session, far if the last was relayed, and called if the peer dialled that directly.
	met, far, called bool
	session          *session
	// link holds the evidence of earlier sessions.
	link liveness.Link
	// lostAt is when the last session ended, or the peer was first wanted.
	lostAt time.Duration
	// strays counts sessions in a row that ended young, and slows the next dial.
	strays int
	// relapses counts direct sessions in a row that did not last, and slows the return from a relay.
	relapses int
	dialling bool
	nudge    chan struct{}
	// hangUp abandons the dials under way.
	hangUp context.CancelFunc
	// refusedAt is the address at which the peer is running but grants no session, if any.
	refusedAt string
	proving   bool
	// endSearch ends the search that Locate began, if any.
	endSearch context.CancelFunc
	// unwantedAt is when wanted became empty.
	unwantedAt time.Duration
	// problem is why the last attempt to connect failed.
	problem string
	// barred is set if the last round of dials was allowed none of its addresses.
	barred bool
	absences
}

// shares reports whether some Body has both this peer and another.
func (p *peer) shares(other ident.Key) bool {
	for e := range p.wanted {
		if _, shared := e.peers[other]; shared {
			return true
		}
	}
	return false
}

// New makes a Transport. It accepts no connection until Start.
func New(config Config) *Transport {
	t := &Transport{
		config:   config,
		process:  rand.Uint64(),
		started:  now(),
		inbound:  make(turnstile, 32),
		outbound: make(turnstile, 8),
		peers:    map[ident.Key]*peer{},
		lines:    map[lineKey]*line{},
		twins:    map[Twin]time.Duration{},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.clients = newClientListener(t.ctx, config.Listener.Addr())
	t.watcher.job = config.Loop.NewJob(t.watch, nil)
	t.listenForDatagrams()
	return t
}

// Start begins accepting connections and watching sessions.
func (t *Transport) Start() {
	t.tasks.Go(t.accept)
	t.watcher.wake = now()
	t.watcher.job.Wake()
}

// Clients yields the TLS connections that did not ask for the peer protocol.
func (t *Transport) Clients() net.Listener { return t.clients }

// Close ends every session. Connections that Clients has yielded are left to their owner.
func (t *Transport) Close() {
	t.mu.Lock()
	t.cancel()
	t.mu.Unlock()
	_ = t.config.Listener.Close() // nothing is lost if it fails
	for _, s := range t.sessions(nil) {
		s.end(errClosed)
	}
	t.tasks.Wait()
}

var errClosed = errors.New("this host is stopping")

// sessions appends the current sessions to list.
func (t *Transport) sessions(list []*session) []*session {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.peers {
		if p.session != nil {
			list = append(list, p.session)
		}
	}
	return list
}

func (t *Transport) wants(key ident.Key) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[key]
	return p != nil && len(p.wanted) > 0
}

// Suggest gives more addresses at which a peer may be found, which is wanted or about to be.
func (t *Transport) Suggest(key ident.Key, addrs []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peer(key); !slices.Equal(p.suggested, addrs) {
		p.suggested = slices.Clone(addrs)
		t.dialSoon(p)
	}
}

// Locate is Suggest for the owner's word, which may be of a newcomer that has taken the peer's place.
func (t *Transport) Locate(key ident.Key, addr string) {
	t.Suggest(key, []string{addr})
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(key)
	if p.endSearch != nil {
		p.endSearch()
	}
	ctx, cancel := context.WithCancel(t.ctx)
	if p.endSearch = cancel; ctx.Err() == nil {
		t.tasks.Go(func() { t.search(ctx, p, addr) })
	}
}

// Link describes the state of the connection to one peer.
type Link struct {
	Key ident.Key
	Up  bool
	// Seen is the IP address at which the peer was last met.
	Seen string
	// Tolerance is the silence that would now count as loss, if the link is up.
	Tolerance time.Duration
	// Datagrams is set while the peer gets this host's.
	Datagrams bool
	// Relayed is set while the link crosses a relay.
	Relayed bool
	// Problem is why the last attempt to connect failed, if the link is down.
	Problem string
	// Barred says that the link is down, and that MayDial has refused every address of the peer.
	Barred bool
}

// Links describes every wanted peer, in no particular order.
func (t *Transport) Links() []Link {
	t.mu.Lock()
	defer t.mu.Unlock()
	var links []Link
	for _, p := range t.peers {
		link := Link{Key: p.key, Seen: p.seen, Problem: p.problem, Barred: p.barred}
		if p.session != nil {
			link.Up, link.Tolerance = true, p.session.tolerance()
			link.Datagrams, link.Relayed = p.session.reaches(), p.session.socket.relayed
		}
		if len(p.wanted) > 0 {
			links = append(links, link)
		}
	}
	return links
}
