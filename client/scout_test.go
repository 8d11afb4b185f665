package client

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

const farHandshake = 1200 * time.Millisecond

// far offers one connection to a distant member, which has a majority from the given hello on.
func (s *stage) far(name string, majorityFrom int) { s.slow(name, farHandshake, majorityFrom) }

// dialledConn says when it is first read.
type dialledConn struct {
	net.Conn
	dialled func()
}

func (c dialledConn) Read(p []byte) (int, error) {
	c.dialled()
	return c.Conn.Read(p)
}

// slow is far for a member that takes so long to greet.
func (s *stage) slow(name string, handshake time.Duration, majorityFrom int) {
	near, far := net.Pipe()
	s.Cleanup(func() { far.Close() })
	greet := func() {
		time.Sleep(handshake)
		for i := 0; ; i++ {
			var out protocol.Buffer
			out.JSON(protocol.KindHello, 0, protocol.Hello{Host: name, Leader: "leader", Majority: i >= majorityFrom, Members: members})
			if out.Flush(far) != nil {
				return
			}
			time.Sleep(timing.ClientBeat)
		}
	}
	s.offers <- dialledConn{near, sync.OnceFunc(func() { go greet() })}
}

func TestAClientLeavesACutOffHostForADistantMember(t *testing.T) {
	for name, majorityFrom := range map[string]int{"with a majority": 0, "that is still electing": 10} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.host("cut off", false)
				s.client.start.Do(func() { s.client.running.Go(s.client.keep) })
				time.Sleep(election / 2)
				s.far("far", majorityFrom)
				time.Sleep(3 * farHandshake)
				if at := s.client.Host(); at != "far" {
					t.Errorf("the client is at %q", at)
				}
				s.client.Close()
				time.Sleep(time.Second) // for the hosts to notice
			})
		})
	}
}

func TestAClientLeavesAHostThatAloneLostTheLeader(t *testing.T) {
	for before, want := range map[string]string{"leader": "far", "deposed": "own"} {
		play(t, func(s *stage) {
			h := s.host("own", true)
			close(h.hush)
			s.client.start.Do(func() { s.client.running.Go(s.client.keep) })
			follow := func(leader string, span time.Duration) {
				for range span / timing.ClientBeat {
					time.Sleep(timing.ClientBeat)
					h.say(func(out *protocol.Buffer) {
						out.JSON(protocol.KindHello, 0, protocol.Hello{Host: "own", Leader: leader, Majority: leader != "", Members: members})
					})
				}
			}
			follow(before, time.Second)
			s.far("far", 0)
			follow("", farHandshake/2)
			follow("leader", farHandshake)
			if at := s.client.Host(); at != want {
				t.Errorf("having followed %s, the client is at %q, want %s", before, at, want)
			}
			s.client.Close()
			time.Sleep(time.Second) // for the hosts to notice
		})
	}
}

func TestAClientReachesAHostThatIsSlowToGreet(t *testing.T) {
	for name, cutOff := range map[string]bool{"from no host": false, "from one that is cut off": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				if cutOff {
					s.host("cut off", false)
				}
				for len(s.offers) < cap(s.offers) {
					s.slow("busy", 2*dialTimeout, 0)
				}
				s.client.start.Do(func() { s.client.running.Go(s.client.keep) })
				time.Sleep(4 * dialTimeout)
				if at := s.client.Host(); at != "busy" {
					t.Errorf("the client is at %q", at)
				}
				s.client.Close()
				time.Sleep(3 * dialTimeout) // for the hosts to notice
			})
		})
	}
}
