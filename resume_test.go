package bodyline_test

import (
	"context"
	"encoding/hex"
	"math/rand/v2"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// brittlePath has connections that break once they have carried so many bytes.
type brittlePath struct {
	t     *testing.T
	lasts int64
	// unheard keeps a break from the host, whose end of the connection stays open.
	unheard bool
	carried atomic.Int64
}

type brittleConn struct {
	net.Conn
	path    *brittlePath
	carried atomic.Int64
}

func (p *brittlePath) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(p.t.Context(), func() { conn.Close() })
	return &brittleConn{Conn: conn, path: p}, nil
}

func (c *brittleConn) carry(move func([]byte) (int, error), p []byte) (int, error) {
	if c.carried.Load() >= c.path.lasts {
		return 0, net.ErrClosed
	}
	n, err := move(p)
	c.carried.Add(int64(n))
	c.path.carried.Add(int64(n))
	return n, err
}

func (c *brittleConn) Read(p []byte) (int, error)  { return c.carry(c.Conn.Read, p) }
func (c *brittleConn) Write(p []byte) (int, error) { return c.carry(c.Conn.Write, p) }

func (c *brittleConn) Close() error {
	if c.carried.Store(c.path.lasts); c.path.unheard {
		return c.Conn.(*net.TCPConn).CloseRead()
	}
	return c.Conn.(*net.TCPConn).CloseWrite() // A reset would lose bytes that were counted as carried.
}

func TestLargeValuesCrossConnectionsThatKeepBreaking(t *testing.T) {
	testkit.Long(t)
	for name, unheard := range map[string]bool{"the host sees each break": false, "the host sees none": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const count, size, patience = 3, 3 << 20, time.Minute
			dir := t.TempDir()
			host, err := bodyline.StartHost(bodyline.HostOptions{Dir: dir, Listen: "127.0.0.1:0"})
			must(t, err)
			t.Cleanup(func() { must(t, host.Close()) })
			_, err = found(t, host, "storage").Deploy(t.Context(), bodyline.DeployRequest{Source: "input \"in\" { type = string }\noutput \"out\" { from = in }"})
			must(t, err)
			path := &brittlePath{t: t, lasts: size / 5, unheard: unheard}
			client, err := bodyline.Connect(bodyline.Options{Dir: dir, Dial: path.dial})
			must(t, err)
			t.Cleanup(func() { client.Close() })

			outcomes := make(chan bodyline.Outcome, count)
			sender, err := client.Sender(t.Context(), "in", bodyline.SenderOptions{Timeout: patience, OnOutcome: func(o bodyline.Outcome) { outcomes <- o }})
			must(t, err)
			var sent []string
			for i := range byte(count) {
				noise := make([]byte, size/2)
				_, _ = rand.NewChaCha8([32]byte{i}).Read(noise)
				sent = append(sent, hex.EncodeToString(noise))
				sender.Send(sent[i])
			}
			for range count {
				if outcome := <-outcomes; outcome.Outcome != bodyline.Saved {
					t.Fatalf("after %d MiB had crossed: %+v", path.carried.Load()>>20, outcome)
				}
			}
			t.Logf("sending took %.2f times the bytes", float64(path.carried.Swap(0))/(count*size))

			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			receiver, err := client.Receiver(ctx, "out", bodyline.ReceiverOptions{})
			must(t, err)
			for i, want := range sent {
				if got, err := receiver.Next(ctx); err != nil || string(got.Value) != strconv.Quote(want) {
					t.Fatalf("after %d MiB had crossed, value %d is %.20s…: %v", path.carried.Load()>>20, i+1, got.Value, err)
				}
			}
			t.Logf("receiving took %.2f times the bytes", float64(path.carried.Load())/(count*size))
		})
	}
}
