package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// idle has the host beat as seldom as it may for a minute, and then fall silent.
func (a *actor) idle() {
	close(a.hush)
	for range 30 {
		time.Sleep(a.pledgeIdleness())
	}
	a.pledgeIdleness()
	if host := a.client.Host(); host != "a" {
		a.Fatalf("left an idle host for %q", host)
	}
}

func (a *actor) pledgeIdleness() time.Duration {
	a.say(func(out *protocol.Buffer) {
		out.Numbers(protocol.KindBeat, 1, uint64(timing.IdleReaderBeat.Milliseconds()), 0)
	})
	synctest.Wait()
	return timing.IdleReaderBeat
}

func (s *stage) expectWithin(limit time.Duration, event func()) {
	s.Helper()
	began := time.Now()
	if event(); time.Since(began) > limit {
		s.Fatalf("it took %v, not %v", time.Since(began), limit)
	}
}

func TestAnIdleSenderNoticesASilentHostAsSoonAsABusyOne(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{}, record.Sender{ID: 7})
		other := s.host("b", true)
		h.idle()
		time.Sleep(300 * time.Millisecond)
		sender.Send(1)
		s.expectWithin(75*time.Millisecond, func() { other.expectBatch(7, 1, 1, true) })
	})
}

func TestAReceiverNoticesASilentHostSoonerWhileValuesFlow(t *testing.T) {
	for flowing, limit := range map[bool]time.Duration{true: 75 * time.Millisecond, false: 2050 * time.Millisecond} {
		play(t, func(s *stage) {
			h := s.host("a", true)
			h.receiver(ReceiverOptions{})
			id, next := h.expectFollow(1), uint64(1)
			other := s.host("b", true)
			if h.idle(); flowing {
				h.chunk(id, 1, 1)
				h.say(func(out *protocol.Buffer) {
					out.Numbers(protocol.KindBeat, 1, uint64(timing.ClientBeat.Milliseconds()), 0)
				})
				next++
			}
			s.expectWithin(limit, func() {
				for s.client.Host() != "b" {
					time.Sleep(time.Millisecond)
					synctest.Wait()
				}
			})
			if !flowing {
				other.expectFollow(next)
			}
		})
	}
}

func TestAnIdleReaderLeavesAHostThatAnotherMemberHasLost(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		h.receiver(ReceiverOptions{})
		h.expectFollow(1)
		other := s.host("b", true)
		h.idle()
		time.Sleep(100 * time.Millisecond)
		s.client.detector.doubt()
		s.expectWithin(10*time.Millisecond, func() { other.expectFollow(1) })
	})
}

func TestAnIdleClientStopsTickingUntilThereIsWork(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{Timeout: time.Second}, record.Sender{ID: 7})
		h.idle()
		s.client.mu.Lock()
		dozing := s.client.dozing
		s.client.mu.Unlock()
		if !dozing {
			t.Fatal("it ticks with nothing to do")
		}
		sender.Send(1)
		s.expectWithin(time.Second+2*tick, func() { <-sender.outcomes })
	})
}
