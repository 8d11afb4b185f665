package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// A call through a relay is a TCP connection like any other, with three differences. It opens only the Body that named
// the relay. Its address is the relay's, and says nothing about the peer. And it has no datagrams, so the stream carries the beats.

const (
	// RelayLag is the head start that direct addresses have over a relay's, unless they all fail sooner.
	RelayLag = 200 * time.Millisecond
	// The direct addresses of a relayed peer are tried every seekPause. That doubles, up to maxRelapses times,
	// for each direct session in a row that ended within steadyAge, so that a bad way is not taken again and again.
	seekPause   = time.Second
	maxRelapses = 6
	steadyAge   = 30 * time.Second
)

var (
	errNearer    = errors.New("a direct way takes the place of the relay")
	errOtherBody = errors.New("the call came through another Body's relay")
	// ErrNotAtRelay means that a relay has no line to the host that was asked for.
	ErrNotAtRelay = errors.New("the host is not connected to this relay")
)

// Explain replaces a failed handshake's error if it has a plainer meaning. crypto/tls has no values for a peer's alerts.
func Explain(err error) error {
	switch {
	case strings.HasSuffix(err.Error(), "no application protocol"):
		return ErrOtherVersion
	case strings.HasSuffix(err.Error(), "unrecognized name"):
		return ErrNotAtRelay
	}
	return err
}

// lineKey tells lines apart. A new pass takes a new line.
type lineKey struct {
	relay relay.Relay
	hello relay.Hello
}

// line is a Body's way in through one relay. It outlasts its Endpoint by linger, as a session does. Transport.mu guards it.
type line struct {
	*relay.Line
	close context.CancelFunc
	// user is the Endpoint that names it. If there is none, that has been so since unwantedAt.
	user       *Endpoint
	unwantedAt time.Duration
}

// SetRelays says through which relays the Body is reached on this host. The passes are made from secret.
func (e *Endpoint) SetRelays(relays []relay.Relay, secret ident.Hash) {
	e.update(func() {
		if !e.closed {
			e.setRelays(relays, secret)
		}
	})
}

// DisownPasses tells the Body's relays that its present passes are the only ones, now and whenever their lines open.
func (e *Endpoint) DisownPasses() {
	e.transport.mu.Lock()
	defer e.transport.mu.Unlock()
	for _, l := range e.lines {
		l.Disown()
	}
}

func (e *Endpoint) setRelays(relays []relay.Relay, secret ident.Hash) {
	t := e.transport
	for _, l := range e.lines {
		if l.user == e {
			l.user, l.unwantedAt = nil, now()
		}
	}
	e.lines = nil
	for _, r := range relays {
		key := lineKey{r, relay.Hello{Body: e.body, Pass: relay.Pass(secret, r)}}
		if t.lines[key] == nil {
			t.lines[key] = t.openLine(key)
		}
		t.lines[key].user, e.lines = e, append(e.lines, t.lines[key])
	}
}

func (t *Transport) openLine(key lineKey) *line {
	ctx, cancel := context.WithCancel(t.ctx)
	config := ClientConfig(&t.config.Certificate, func(found ident.Key) bool { return found == key.relay.Key })
	config.NextProtos = []string{relay.Protocol}
	check := t.checkFor([]ident.Body{key.hello.Body}, key.relay.Addr)
	l := &line{close: cancel, Line: &relay.Line{
		Hello: key.hello, TLS: config,
		Dial: func(ctx context.Context) (net.Conn, error) {
			if t.superseded(key) {
				return nil, relay.ErrDialling
			}
			return dialTCP(ctx, key.relay.Addr, check, false)
		},
		Serve:  func(call *relay.Call) { t.serveCall(ctx, key.hello.Body, call) },
		Opened: func() { t.lineOpened(key) },
	}}
	if ctx.Err() == nil {
		t.tasks.Go(func() { l.Keep(ctx) })
	}
	return l
}

// superseded reports whether a Body has come to use another pass at a relay. A line that lingers must not displace that one's there.
func (t *Transport) superseded(old lineKey) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.lines[old]; l != nil && l.user != nil {
		return false
	}
	for key, l := range t.lines {
		if l.user != nil && key.relay == old.relay && key.hello.Body == old.hello.Body {
			return true
		}
	}
	return false
}

// NameHeir returns nil once a Body would lose nothing at a relay by taking heir as its secret.
func (t *Transport) NameHeir(ctx context.Context, body ident.Body, r relay.Relay, secret, heir ident.Hash) error {
	t.mu.Lock()
	l := t.lines[lineKey{r, relay.Hello{Body: body, Pass: relay.Pass(secret, r)}}]
	t.mu.Unlock()
	if l == nil {
		return relay.ErrDialling
	}
	return l.NameHeir(ctx, relay.Pass(heir, r))
}

// sweepLines needs t.mu.
func (t *Transport) sweepLines(at time.Duration) {
	for key, l := range t.lines {
		if l.user == nil && at-l.unwantedAt >= linger {
			l.close()
			delete(t.lines, key)
		}
	}
}

// LineProblem says why a Body cannot be reached on this host through a relay, or is nil.
func (t *Transport) LineProblem(body ident.Body, r relay.Relay, secret ident.Hash) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.lines[lineKey{r, relay.Hello{Body: body, Pass: relay.Pass(secret, r)}}]; l != nil {
		return l.Problem()
	}
	return relay.ErrDialling
}

// incoming is a call that a line has brought.
type incoming struct {
	*relay.Call
	body ident.Body
	// forget stops the call from being closed with its line.
	forget func() bool
}

// serveCall needs no lobby, since a line bounds its own strangers. The call lasts no longer than the Body names the relay.
func (t *Transport) serveCall(ctx context.Context, body ident.Body, call *relay.Call) {
	socket, err := newSocket(call.Conn)
	socket.relayed, socket.call = true, &incoming{Call: call, body: body, forget: context.AfterFunc(ctx, func() { socket.tcp.Close() })}
	if err == nil {
		err = t.serve(socket, t.serverConfig(func(key ident.Key) bool { return t.wantedBy(body, key) }), call.Vouch)
	}
	if err != nil {
		socket.Close()
		t.config.Logger.Debug("relayed connection refused", "body", body.Short(), "error", err)
	}
}

func (t *Transport) wantedBy(body ident.Body, key ident.Key) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peers[key]; p != nil {
		for e := range p.wanted {
			if e.body == body {
				return true
			}
		}
	}
	return false
}

func callOf(conn net.Conn) *incoming {
	if secure, ok := conn.(*tls.Conn); ok {
		if s, ok := secure.NetConn().(*socket); ok {
			return s.call
		}
	}
	return nil
}

// RelayedFor returns the one Body that a client's connection may be about, if it came through a relay.
func RelayedFor(conn net.Conn) (ident.Body, bool) {
	if call := callOf(conn); call != nil {
		return call.body, true
	}
	return ident.Body{}, false
}

// Vouch says that a client has shown a credential, which matters if it came through a relay.
func Vouch(conn net.Conn) {
	if call := callOf(conn); call != nil {
		call.Vouch()
	}
}

// doorman takes knocks for one Body only.
type doorman struct {
	Prover
	body ident.Body
}

func (d doorman) Judge(ctx context.Context, body ident.Body, caller ident.Key, proof []byte, ask Ask) ([]byte, func([]byte) error, error) {
	if body != d.body {
		return nil, nil, errOtherBody
	}
	return d.Prover.Judge(ctx, body, caller, proof, ask)
}

// carries reports whether a session may have a Body's channel. One that names no relay never crosses one. It needs t.mu.
func (s *session) carries(e *Endpoint) bool {
	return !e.hidden && (!s.socket.relayed || len(e.lines) > 0)
}

// Relayed reports whether the channel crosses a relay.
func (c *Channel) Relayed() bool { return c.session.socket.relayed }

// pauseBeforeSeeking is the shortest while the session leaves out a Body, to which a bad way is better than none.
func (t *Transport) pauseBeforeSeeking(p *peer, s *session, round int) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	for e := range p.wanted {
		if !e.hidden && !s.carries(e) {
			return seekPause
		}
	}
	return seekPause << max(p.relapses, min(round/briskAttempts, 2))
}

// seekDirect dials a peer's own addresses for as long as its session is relayed. One that answers replaces the session.
func (t *Transport) seekDirect(p *peer, s *session) {
	addrs := func() []string {
		t.mu.Lock()
		defer t.mu.Unlock()
		if p.session != s {
			return nil
		}
		return slices.DeleteFunc(p.addresses(), relay.IsAddr)
	}
	for round := 0; ; round++ {
		for waited := time.Duration(0); waited < t.pauseBeforeSeeking(p, s, round); waited += seekPause {
			select {
			case <-s.ended:
				return
			case <-time.After(seekPause):
			}
		}
		ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
		dialRound(ctx, addrs, true, 0, func(addr string) {
			if reached, err := t.dial(ctx, p, addr); reached && err == nil {
				cancel()
			}
		})
		cancel()
	}
}
