package client

import (
	"context"
	"crypto/tls"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

func TestEachRoundTripOfADialHasItsOwnTime(t *testing.T) {
	private, err := transport.NewPrivateKey()
	if err != nil {
		t.Fatal(err)
	}
	certificate, key, err := transport.Certificate(private)
	if err != nil {
		t.Fatal(err)
	}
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
