package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// hello says that the host has a majority, and which members the plan counts on.
func (a *actor) hello(host string, planned ...string) {
	a.say(func(out *protocol.Buffer) {
		out.JSON(protocol.KindHello, 0, protocol.Hello{Host: host, Majority: true, Members: members, Planned: planned})
	})
	synctest.Wait()
}

// withStandby plays an idle reader at one host, whose standby is at another.
func withStandby(t *testing.T, script func(s *stage, own, other *actor)) {
	play(t, func(s *stage) {
		own := s.host("a", true)
		own.receiver(ReceiverOptions{})
		own.expectFollow(1)
		own.idle()
		own.hello("a", "a", "other")
		other := s.host("other", true)
		close(other.hush)
		s.client.running.Go(s.client.keepStandby)
		time.Sleep(standbyDelay + time.Millisecond)
		other.hello("other", "a", "other")
		other.expectNothing()
		script(s, own, other)
	})
}

func TestAClientMovesToItsStandbyWithoutDialling(t *testing.T) {
	for name, lose := range map[string]func(own, other *actor){
		"its host hangs up":          func(own, _ *actor) { own.conn.Close() },
		"a plan leaves its host out": func(_, other *actor) { other.hello("other", "other") },
	} {
		t.Run(name, func(t *testing.T) {
			withStandby(t, func(s *stage, own, other *actor) {
				s.expectWithin(standbyLead/2, func() {
					lose(own, other)
					other.expect(protocol.KindGreet)
					other.hello("other", "other")
					other.expectFollow(1)
				})
			})
		})
	}
}

func TestASilentStandbyDelaysASearchOnlyALittle(t *testing.T) {
	withStandby(t, func(s *stage, own, _ *actor) {
		third := s.host("third", true)
		own.conn.Close()
		s.expectWithin(2*standbyLead, func() { third.expectFollow(1) })
	})
}

func TestAStandbyThatThePlanLeavesOutIsDropped(t *testing.T) {
	withStandby(t, func(s *stage, own, other *actor) {
		own.hello("a", "a")
		if _, err := other.conn.Write([]byte{0}); err == nil {
			t.Error("its connection is still open")
		}
	})
}

func TestTheStandbyHearsOfALateHostBeforeTheClientLeavesIt(t *testing.T) {
	withStandby(t, func(s *stage, own, other *actor) {
		time.Sleep(own.pledgeIdleness())
		s.expectWithin(timing.Margin/2, func() {
			if frame := other.expect(protocol.KindGreet); frame.ID != protocol.GreetLate {
				t.Errorf("the greeting has the id %d", frame.ID)
			}
		})
		other.hello("other", "a", "other")
		own.pledgeIdleness()
		if time.Sleep(time.Second); s.client.Host() != "a" {
			t.Errorf("a host that was only late was left for %q", s.client.Host())
		}
	})
}
