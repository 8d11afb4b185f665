package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

func newHostKey(t *testing.T) (tls.Certificate, ident.Key) {
	t.Helper()
	private, err := transport.NewPrivateKey()
	if err != nil {
		t.Fatal(err)
	}
	certificate, key, err := transport.Certificate(private)
	if err != nil {
		t.Fatal(err)
	}
	return certificate, key
}

func TestOnlyAClientThatHasMetNoMemberIsToldToGiveAKey(t *testing.T) {
	_, issuer := newHostKey(t)
	_, other := newHostKey(t)
	replacement, _ := newHostKey(t)
	c := newClient(Options{Token: "token", Dial: func(_ context.Context, addr string) (net.Conn, error) {
		if addr != "pi:1" {
			return nil, errors.New("connection refused")
		}
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			_ = tls.Server(far, &tls.Config{Certificates: []tls.Certificate{replacement}}).Handshake() // the client refuses it
		}()
		return buffered{near, bufio.NewReaderSize(near, 1<<16)}, nil
	}})
	defer c.Close()
	c.home = target{addr: "pi:1", key: issuer}
	expect := func(reason string) {
		t.Helper()
		if _, err := c.dialAny(t.Context(), c.targets()); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
	}
	expect("give --key")
	c.learn([]api.Contact{{Key: issuer, Addrs: []string{"pi:1"}}, {Key: other, Addrs: []string{"laptop:1"}}})
	expect("no host of this Body answers")
}

// buffered reads ahead as a kernel does, so that the far end of a pipe can finish its write.
type buffered struct {
	net.Conn
	in *bufio.Reader
}

func (b buffered) Read(p []byte) (int, error) { return b.in.Read(p) }

func TestEachRoundTripOfADialHasItsOwnTime(t *testing.T) {
	certificate, key := newHostKey(t)
	serve := func(conn net.Conn, trip time.Duration) {
		defer conn.Close()
		time.Sleep(trip)
		secure := tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true})
		if _, err := secure.Read(make([]byte, 4096)); err == nil {
			time.Sleep(trip)
			_, _ = secure.Write([]byte("HTTP/1.1 101 Switching Protocols\r\n\r\n")) // the client fails too
			var out protocol.Buffer
			out.JSON(protocol.KindHello, 0, protocol.Hello{Host: "far"})
			_ = out.Flush(secure) // likewise
		}
	}
	for trip, failure := range map[time.Duration]string{2 * time.Second: "", 4 * time.Second: "too far away"} {
		synctest.Test(t, func(t *testing.T) {
			c := newClient(Options{Dial: func(context.Context, string) (net.Conn, error) {
				near, far := net.Pipe()
				time.Sleep(trip)
				go serve(far, trip)
				return near, nil
			}})
			defer c.Close()
			_, err := race(t.Context(), []target{{addr: "far", key: key}}, 0, c.connect, func(*link) bool { return true })
			if (err == nil) != (failure == "") || err != nil && !strings.Contains(err.Error(), failure) {
				t.Errorf("at round trips of %v: %v", trip, err)
			}
			time.Sleep(2 * trip) // for the host to notice
		})
	}
}
