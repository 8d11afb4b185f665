package client

import (
	"context"
	"crypto/tls"
	"net"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/api"
)

func TestASingleRequestWaitsForItsOnlyHostToGreet(t *testing.T) {
	const never = time.Hour
	certificate, key := newHostKey(t)
	serve := func(conn net.Conn) {
		defer conn.Close()
		secure := tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true})
		if _, err := secure.Read(make([]byte, 4096)); err == nil {
			_, _ = secure.Write([]byte("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")) // the client fails too
		}
	}
	for _, test := range []struct {
		// One address takes so long to greet, and another refuses until it opens.
		greeting, opens, within time.Duration
		failure                 string
	}{
		{4 * time.Second, never, 8 * time.Second, ""},
		{never, 6 * time.Second, 8 * time.Second, ""},
		{never, never, 24 * time.Second, "no host of this Body answers"},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			c := newClient(Options{Token: "token", Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				if addr == "busy:1" {
					select {
					case <-ctx.Done():
						return nil, ctx.Err()
					case <-time.After(test.greeting):
					}
				} else if time.Since(began) < test.opens {
					return nil, syscall.ECONNREFUSED
				}
				near, far := net.Pipe()
				go serve(far)
				return near, nil
			}})
			defer c.Close()
			c.home = target{addr: "busy:1", key: key}
			c.learn([]api.Contact{{Key: key, Addrs: []string{"busy:1", "closed:1"}}})
			_, err := c.Status(t.Context())
			if (err == nil) != (test.failure == "") || err != nil && !strings.Contains(err.Error(), test.failure) || time.Since(began) > test.within {
				t.Errorf("%+v: after %v: %v", test, time.Since(began), err)
			}
		})
	}
}
