package client

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/record"
)

func TestAClientMovesOnAtOnceFromAHostThatItHasJustFound(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		h.sender(SenderOptions{}, record.Sender{ID: 7})
		for range 3 {
			time.Sleep(searchBurst * minPause)
			for _, name := range []string{"b", "c", "a"} {
				next := s.host(name, true)
				h.conn.Close()
				synctest.Wait()
				if h = next; s.client.Host() != name {
					t.Fatalf("the client is at %q, not %s", s.client.Host(), name)
				}
			}
		}
	})
}

func TestAHostThatHangsUpAfterItsHelloIsNotDialledWithoutPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const most = int64(searchBurst + time.Second/minPause)
		var dials atomic.Int64
		client := Over(func() net.Conn {
			near, far := net.Pipe()
			if dials.Add(1) > most {
				time.Sleep(time.Second) // or fake time would stand still for ever
			}
			go func() {
				defer far.Close()
				var out protocol.Buffer
				out.JSON(protocol.KindHello, 0, protocol.Hello{Host: "a", Majority: true})
				_ = out.Flush(far) // The client may have closed.
			}()
			return near
		})
		defer client.Close()
		client.start.Do(func() { client.running.Go(client.keep) })
		time.Sleep(time.Second - minPause/2)
		if n := dials.Load(); n > most || n < most/2 {
			t.Errorf("%d dials in a second, want about %d", n, most)
		}
	})
}
