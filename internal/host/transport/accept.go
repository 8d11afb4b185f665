package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/host/lobby"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

const handshakeTimeout = 10 * time.Second

// turnstile bounds the handshakes under way. A place is given back after a moment even if its
// handshake hangs, so peers that are asleep and strangers that dawdle cannot keep others out.
type turnstile chan struct{}

func (t turnstile) enter(ctx context.Context) (leave func(), err error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case t <- struct{}{}:
	}
	release := sync.OnceFunc(func() { <-t })
	timer := time.AfterFunc(100*time.Millisecond, release)
	return func() {
		timer.Stop()
		release()
	}, nil
}

func (t *Transport) accept() {
	config := t.serverConfig(t.expectsOrWants)
	strangers := lobby.New()
	for {
		conn, err := t.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of file descriptors, most likely
			t.config.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(250 * time.Millisecond)
			continue
		}
		// A host that wakes finds every call that was given up meanwhile, and each handshake would take a millisecond.
		if gone, _ := nonblock.HungUp(conn); gone {
			conn.Close()
			continue
		}
		strangers.Enter(conn)
		t.tasks.Go(func() {
			defer strangers.Leave(conn)
			socket, err := newSocket(conn)
			if err == nil {
				err = t.serve(socket, config, func() { strangers.Leave(conn) })
			}
			if err != nil {
				conn.Close()
				t.config.Logger.Debug("connection refused", "from", conn.RemoteAddr(), "error", err)
			}
		})
	}
}

// serve passes an accepted connection on, as a peer's, a knock or a client's. It calls known if that is a peer's.
func (t *Transport) serve(socket *socket, config *tls.Config, known func()) error {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	// A connection takes a place only once it has spoken, so idle ones keep nobody waiting.
	shaken := func() {}
	defer func() { shaken() }()
	secure := tls.Server(socket, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		leave, err := t.inbound.enter(ctx)
		if err == nil {
			shaken = leave
		}
		return config, err
	}})
	if err := secure.HandshakeContext(ctx); err != nil {
		var plain tls.RecordHeaderError
		if errors.As(err, &plain) && plain.Conn != nil {
			_, _ = io.WriteString(socket, plainHTTPReply) // only a courtesy
		}
		return err
	}
	shaken()
	state := secure.ConnectionState()
	caller, proved := KeyOf(&state)
	if protocol := state.NegotiatedProtocol; protocol == proofProtocol || protocol == inquiryProtocol {
		if !proved || t.config.Prover == nil {
			return errUnwanted
		}
		defer t.visit(ctx, caller, socket)()
		var err error
		switch {
		case socket.relayed && protocol == inquiryProtocol: // A Label never leads to a stranger.
			err = errOtherBody
		case socket.relayed:
			err = answer(ctx, doorman{t.config.Prover, socket.call.body}, secure, caller)
		case protocol == inquiryProtocol:
			err = t.oblige(secure, caller)
		default:
			err = answer(ctx, t.config.Prover, secure, caller)
		}
		if err != nil {
			t.config.Logger.Debug("knock declined", "from", socket.RemoteAddr(), "error", err)
		}
		return nil
	}
	if !isPeerProtocol(state.NegotiatedProtocol) {
		return t.clients.offer(ctx, secure)
	}
	known() // The handshake has shown a key that is wanted, or about to be.
	t.awaitStart(ctx, caller)
	if err := t.establish(ctx, socket, secure); err != nil {
		// establish has closed the connection, through whatever wraps it.
		t.config.Logger.Debug("peer not admitted", "from", socket.RemoteAddr(), "error", err)
	}
	return nil
}

const plainHTTPReply = "HTTP/1.0 400 Bad Request\r\nContent-Type: text/plain\r\n\r\nThis is a Bodyline host. Use https://, not http://.\n"

// clientListener is a net.Listener for the connections that are not peers'.
type clientListener struct {
	addr   net.Addr
	conns  chan net.Conn
	open   context.Context
	cancel context.CancelFunc
}

func newClientListener(ctx context.Context, addr net.Addr) *clientListener {
	open, cancel := context.WithCancel(ctx)
	return &clientListener{addr: addr, conns: make(chan net.Conn), open: open, cancel: cancel}
}

func (l *clientListener) offer(ctx context.Context, conn net.Conn) error {
	select {
	case l.conns <- conn:
		return nil
	case <-l.open.Done():
		return net.ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *clientListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *clientListener) Close() error {
	l.cancel()
	return nil
}

func (l *clientListener) Addr() net.Addr { return l.addr }
