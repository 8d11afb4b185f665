package api

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAWatcherThatReconnectsBeforeItsFirstValueAccountsForEveryValue(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	var away sync.RWMutex // held while the client cannot dial
	var mu sync.Mutex
	var conns []net.Conn
	c, err := bodyline.Connect(bodyline.Options{Dir: dir, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		away.RLock()
		defer away.RUnlock()
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			conns = append(conns, conn)
		}
		return conn, err
	}})
	Must(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	tap, err := c.Tap(ctx, "checked", "total", bodyline.ReceiverOptions{})
	Must(t, err)
	watch, err := c.Receiver(ctx, "screen", bodyline.ReceiverOptions{Watch: true})
	Must(t, err)

	func() {
		away.Lock()
		defer away.Unlock()
		mu.Lock()
		for _, conn := range conns {
			conn.Close()
		}
		mu.Unlock()
		SendNumbers(t, dir, 1, 3)
	}()
	SendNumbers(t, dir, 4, 4)
	for _, receiver := range []*bodyline.Receiver{tap, watch} {
		d, err := receiver.Next(ctx)
		if err != nil || d.Seq != d.Missed+1 {
			t.Errorf("%s began at %d, having missed %d (%v)", d.Connection, d.Seq, d.Missed, err)
		}
	}
}

// deaf drops what the client writes once the TLS handshake, which takes two writes, is over.
type deaf struct {
	net.Conn
	writes int
}

func (d *deaf) Write(p []byte) (int, error) {
	if d.writes++; d.writes > 2 {
		return len(p), nil
	}
	return d.Conn.Write(p)
}

func TestAReportMovesOnFromAHostThatFallsSilentMidRequest(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	k := Up(t, t.TempDir(), Sums, "--hosts", "3")
	var mu sync.Mutex
	var silent string
	c, err := bodyline.Connect(bodyline.Options{Dir: k.Dir("host1"), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		mu.Lock()
		defer mu.Unlock()
		if addr == silent {
			return nil, fmt.Errorf("no route to %s", addr)
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil && silent == "" {
			silent, conn = addr, &deaf{Conn: conn}
		}
		return conn, err
	}})
	Must(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	status, err := c.Status(ctx)
	Must(t, err)
	if status.Host == "host1" {
		t.Error("the silent host answered")
	}
}
