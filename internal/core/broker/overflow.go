package broker

import (
	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

// A session never goes on after it has lost an acknowledged message for want of room. It takes no more, delivers what came before
// the gap, and ends. That is the only way in which MQTT can tell a client of a gap. See journal/bugs/broker-drops-on-a-full-disk.md.

const overflowCause = "its queue is full; its session will end once it has read the earlier ones"

// overflow drops an item that is past a session's own part.
func (b *Broker) overflow(s *session, it *item) {
	if !s.Overflowed && it.qos > 0 {
		b.closeQueue(s)
	}
	if s.Overflowed {
		b.dropItem(s, it, commandDropped, overflowCause)
	} else {
		b.dropItem(s, it, commandDropped, "its queue is full")
	}
}

func (b *Broker) closeQueue(s *session) {
	s.Overflowed = true
	b.touchTerms(s)
}

// endIfDrained ends an overflowed session once its client has had the rest. It waits only a while for the last acknowledgements.
func (b *Broker) endIfDrained(s *session) {
	switch {
	case !s.Overflowed || s.waiting.count > 0:
	case s.flight.count == 0:
		b.evict(s)
	case !s.inReach() || s.owed > 0:
	case b.isReading(s):
		b.setTimer(s, s.movedAt+readerPatience)
	default:
		b.evict(s)
	}
}

// evict ends a session for want of room. Whatever it still has is reported.
func (b *Broker) evict(s *session) {
	next := s.Successor
	if s.Kept, s.Successor = b.newID(), nil; s.connected() {
		b.expel(s, brokerlink.QuotaExceeded)
	}
	if !s.Ended {
		b.end(s)
	}
	if next != nil {
		b.admit(next, true)
	}
}

// reclaim cuts a session's queue back to its own part, before the Body's other work or other queues would run short of room.
func (b *Broker) reclaim(s *session) {
	if s.waiting.weight <= leastPartBytes && s.borrowed == 0 {
		s.hasBacklog = false
		return
	}
	for b.reviewBorrowed(s); b.needsRoomOf(s) && !b.tired(); b.reviewBorrowed(s) {
		last, weight := s.waiting.lastPage()
		if len(last) == 0 || s.waiting.weight-weight < b.ownPart() {
			break
		}
		b.closeQueue(s)
		for i := range last {
			if it := &last[i]; it.replay == "" && !b.passOn(s, it) {
				b.dropItem(s, it, commandDropped, overflowCause)
			}
		}
		s.waiting.cutLastPage(last)
	}
	if b.tired() {
		b.wake(s)
	} else if s.borrowed > 0 {
		b.setTimer(s, b.facts.Now+reclaimGap)
	}
}

// needsRoomOf reports whether a session must give back what it has beyond its own part.
func (b *Broker) needsRoomOf(s *session) bool {
	if s.waiting.weight <= b.ownPart() {
		return false
	}
	stored, _ := b.bodyBytes()
	crowded := stored >= b.limit()-b.limit()/16
	if b.isReading(s) {
		return crowded && !s.hasBacklog
	}
	return crowded || b.isShort()
}

func (b *Broker) reviewBorrowed(s *session) { b.noteBorrowed(s, max(0, s.waiting.weight-b.fullPart())) }

func (b *Broker) noteBorrowed(s *session, bytes int64) {
	b.borrowed, s.borrowed = b.borrowed+bytes-s.borrowed, bytes
}
