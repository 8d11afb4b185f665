package server

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const patience = time.Minute

var (
	must       = testkit.Must
	eventually = testkit.Poller(5*time.Millisecond, patience)
)

// background runs f until the test ends.
func background(t testing.TB, f func(context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { f(t.Context()) })
	t.Cleanup(running.Wait)
}

func startRelay(t testing.TB, config Config) (*Server, relay.Relay) {
	config.Folder = Folder(t.TempDir())
	s, err := New(config)
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	background(t, func(ctx context.Context) { s.Serve(ctx, listener.(*net.TCPListener)) })
	return s, relay.Relay{Addr: listener.Addr().String(), Key: s.Key()}
}

// echoHost sends back what it gets. It vouches for a caller whose first byte is not 0.
type echoHost struct {
	*relay.Line
	at    relay.Relay
	key   ident.Key
	label string
}

func newHome() relay.Hello {
	return relay.Hello{Body: ident.Sum([]byte(rand.Text())), Pass: ident.Sum([]byte(rand.Text()))}
}

func startHost(t testing.TB, at relay.Relay, home relay.Hello) *echoHost {
	private, err := transport.NewPrivateKey()
	must(t, err)
	certificate, key, err := transport.Certificate(private)
	must(t, err)
	config := transport.ClientConfig(&certificate, func(found ident.Key) bool { return found == at.Key })
	config.NextProtos = []string{relay.Protocol}
	h := &echoHost{at: at, key: key, label: relay.Label(home.Body, key), Line: &relay.Line{
		Hello: home, TLS: config,
		Dial: func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", at.Addr) },
		Serve: func(call *relay.Call) {
			defer call.End()
			defer call.Conn.Close()
			defer context.AfterFunc(t.Context(), func() { call.Conn.Close() })()
			conn := tls.Server(call.Conn, &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true})
			var first [1]byte
			if _, err := io.ReadFull(conn, first[:]); err != nil {
				return
			}
			if first[0] != 0 {
				call.Vouch()
			}
			_, _ = conn.Write(first[:])
			_, _ = io.Copy(conn, conn)
		},
	}}
	background(t, h.Keep)
	return h
}

func (h *echoHost) await(t testing.TB, problem error) *echoHost {
	t.Helper()
	eventually(t, "the line's state", func() bool { return errors.Is(h.Problem(), problem) })
	return h
}

// call comes from an address of the loopback network.
func (h *echoHost) call(t testing.TB, source byte, credential bool) (*tls.Conn, error) {
	raw, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, source)}}).Dial("tcp", h.at.Addr)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { raw.Close() })
	config := transport.ClientConfig(nil, func(found ident.Key) bool { return found == h.key })
	config.ServerName = h.label + ".invalid"
	conn := tls.Client(raw, config)
	first := []byte{0}
	if credential {
		first[0] = 1
	}
	return conn, echo(conn, first)
}

func (h *echoHost) mustCall(t testing.TB, source byte, credential bool) *tls.Conn {
	t.Helper()
	conn, err := h.call(t, source, credential)
	must(t, err)
	return conn
}

func echo(conn net.Conn, message []byte) error {
	_ = conn.SetDeadline(time.Now().Add(patience))
	go func() { _, _ = conn.Write(message) }() // The read shows a failure.
	back := make([]byte, len(message))
	if _, err := io.ReadFull(conn, back); err != nil {
		return err
	}
	if string(back) != string(message) {
		return errors.New("the bytes have changed")
	}
	return nil
}

func (s *Server) count(of func() int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return of()
}

func (s *Server) awaitVouched(t testing.TB, home relay.Hello, calls int) {
	t.Helper()
	eventually(t, "the host's word", func() bool {
		return s.count(func() int { return len(s.homes[relay.Home(home.Pass)].vouched) }) == calls
	})
}
