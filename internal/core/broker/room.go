package broker

import (
	"cmp"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// Each session has a part of the Body's storage to itself. A subscriber that is reading may also borrow what the Body
// does not need, and gives that back when it does. Nothing here makes a publisher or an output wait for a subscriber.
// See journal/bugs/broker-output-overflows-subscriber.md.

// limit is what the owner and the hosts allow the Body to store. It leaves out the room on their disks, since
// acknowledged messages are dropped by this limit, and a passing fault must not do that.
func (b *Broker) limit() int64 {
	v := b.facts.View
	limit := cmp.Or(v.Settings.LimitBytes, view.DefaultLimitBytes)
	if member := v.LeastShare(); member != nil {
		return min(limit, member.DiskShare)
	}
	return limit
}

// owned is what the broker stores, apart from what subscribers have borrowed.
func (b *Broker) owned() int64 { return b.store.bytes - b.borrowed }

// bodyBytes is about what the Body will store once this step is saved, and room how much it may, by its limit and its disks.
func (b *Broker) bodyBytes() (stored, room int64) {
	if !b.measured {
		stored, b.room = b.program.Storage()
		b.others, b.measured = stored-b.savedBytes, true
	}
	return b.others - b.moved + b.store.bytes, b.room
}

// mayRetainMore reports whether the retained messages may grow.
func (b *Broker) mayRetainMore() bool {
	return b.owned() < b.limit()/brokerShare && (!b.facts.Full || b.store.bytes < b.level+spareBytes)
}

// behind reports whether more waits for a session than is only passing through.
func (s *session) behind() bool { return s.waiting.weight >= passingBytes }

func (b *Broker) isReading(s *session) bool {
	return s.Port == nil && s.connected() && b.facts.Now < s.movedAt+readerPatience
}

// lacksRoom says why a session's own part has no room for another message, or is empty. Long queues stop growing
// before the broker's share is used up, so that the rest is there for short ones and for retained messages.
func (b *Broker) lacksRoom(s *session) (cause string) {
	limit := b.limit()
	share, short := limit/brokerShare, false
	switch {
	case s.waiting.weight >= limit/queueShare:
		return "its queue is full"
	case s.behind():
		short = b.owned() >= share-share/8 || b.facts.Full && b.store.bytes >= b.level+min(limit/queueShare, fullQueueBytes)
	case !s.connected():
		short = b.owned() >= share
	}
	if short {
		return "the broker has no room to queue more"
	}
	return ""
}

// borrows reports whether a session may have room beyond its own part. A program's backlog only moves from
// one place in the Body to another, so it has room even in a Body that it has filled.
func (b *Broker) borrows(s *session) bool {
	if !b.isReading(s) {
		return false
	}
	stored, room := b.bodyBytes()
	if stored < room-room/8 {
		return true
	}
	fits := b.movingBacklog && stored < room+room/8+chunkSlack
	s.hasBacklog = s.hasBacklog || fits
	return fits
}

// enqueue has an item wait, if there is room. A subscription's marker is small, and always has room among a
// bounded number of its kind, so that a client that returns to a full queue still gets its retained messages.
func (b *Broker) enqueue(s *session, it *item) {
	if s.waiting.count == 0 {
		s.movedAt = b.facts.Now
	}
	b.inputsWait = b.inputsWait || s.Port != nil
	cause := b.lacksRoom(s)
	if s.Port == nil && cause != "" && (it.replay == "" || s.waiting.weight-s.borrowed >= 2*b.limit()/queueShare) && !b.borrows(s) {
		b.drop(s, "for it, because "+cause)
		return
	}
	if it.arrived == (view.Noted{}) && b.isAtVersion5() {
		it.arrived = b.now()
	}
	s.waiting.push(it)
	b.touch(s)
	b.wakeIfOwed(s)
}

// reclaim drops the oldest of what a session has borrowed room for, before the Body's other work would run short of it.
func (b *Broker) reclaim(s *session) {
	limit := b.limit()
	excess := func() int64 { return max(0, s.waiting.weight-limit/queueShare) }
	if excess() == 0 && s.borrowed == 0 {
		s.hasBacklog = false
		return
	}
	crowded := func() bool {
		stored, _ := b.bodyBytes()
		return stored >= limit-limit/16 && (!s.hasBacklog || !b.isReading(s))
	}
	for markers := 0; markers < s.waiting.count && crowded() && !b.tired(); s.waiting.pop() {
		it, _ := s.waiting.front()
		if excess() < int64(it.weight()) { // The message that filled its own part was not borrowed for.
			break
		}
		if b.touch(s); it.replay != "" {
			it.id, s.replayFrom, markers = b.newID(), "", markers+1
			s.waiting.push(&it)
		} else if !b.passOn(s, &it) {
			b.drop(s, "for it, because it was far behind and the Body needed the room")
		}
	}
	b.noteBorrowed(s, excess())
	if b.tired() {
		b.wake(s)
	} else if s.borrowed > 0 {
		b.setTimer(s, b.facts.Now+reclaimGap)
	}
}

func (b *Broker) noteBorrowed(s *session, bytes int64) {
	b.borrowed, s.borrowed = b.borrowed+bytes-s.borrowed, bytes
}
