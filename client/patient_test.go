package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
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

func TestOnlyAQuestionOrAnInviteMovesOnFromAHostThatFallsAsleep(t *testing.T) {
	sleeper, sleepersKey := newHostKey(t)
	other, othersKey := newHostKey(t)
	for name, ask := range map[string]func(context.Context, *Client) error{
		"status": func(ctx context.Context, c *Client) error { _, err := c.Status(ctx); return err },
		"invite": func(ctx context.Context, c *Client) error { _, err := c.Invite(ctx, 0); return err },
		"remove": func(ctx context.Context, c *Client) error { return c.Remove(ctx, "pi", false) },
	} {
		synctest.Test(t, func(t *testing.T) {
			var asleep atomic.Bool
			c := newClient(Options{Token: "token", Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				if addr == "sleeper:1" && asleep.Swap(true) {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				near, far := net.Pipe()
				go func() {
					defer far.Close()
					certificate := map[string]tls.Certificate{"sleeper:1": sleeper, "other:1": other}[addr]
					secure := tls.Server(far, &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true})
					if _, err := secure.Read(make([]byte, 4096)); err == nil && addr == "other:1" {
						_, _ = secure.Write([]byte("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")) // the client fails too
					}
					_, _ = io.Copy(io.Discard, secure)
				}()
				return near, nil
			}})
			defer c.Close()
			c.home = target{addr: "sleeper:1", key: sleepersKey}
			c.learn([]api.Contact{{Key: othersKey, Addrs: []string{"other:1"}}})
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			err := ask(ctx, c)
			if failure, _ := errors.AsType[*api.Error](err); name == "remove" && (failure == nil || !failure.Unsure) || name != "remove" && err != nil {
				t.Errorf("%s ended with %v", name, err)
			}
		})
	}
}

// See journal/bugs/invite-made-without-doubt.md.
func TestAnInviteThatWentUnansweredFailsAsUnsure(t *testing.T) {
	first, firstKey := newHostKey(t)
	other, othersKey := newHostKey(t)
	const refusal = "HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n" + `{"error":{"code":"rejected","reason":"no"}}`
	for _, answer := range []string{refusal, ""} {
		synctest.Test(t, func(t *testing.T) {
			c := newClient(Options{Token: "token", Dial: func(_ context.Context, addr string) (net.Conn, error) {
				near, far := net.Pipe()
				go func() {
					defer far.Close()
					certificate := map[string]tls.Certificate{"first:1": first, "other:1": other}[addr]
					secure := tls.Server(far, &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true})
					if _, err := secure.Read(make([]byte, 4096)); err == nil && addr == "other:1" {
						_, _ = secure.Write([]byte(answer)) // the client fails too
					}
				}()
				if addr == "other:1" && answer == "" {
					near.Close()
					return nil, syscall.ECONNREFUSED
				}
				return near, nil
			}})
			defer c.Close()
			c.home = target{addr: "first:1", key: firstKey}
			c.learn([]api.Contact{{Key: othersKey, Addrs: []string{"other:1"}}})
			_, err := c.Invite(t.Context(), 0)
			if failure, _ := errors.AsType[*api.Error](err); failure == nil || !failure.Unsure || answer != "" && failure.Reason != "no" {
				t.Errorf("the invite ended with %#v", err)
			}
		})
	}
}
