package broker

import (
	"cmp"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Each session has a part of the Body's storage to itself. A subscriber that is reading may also borrow what the Body
// does not need, and gives that back when it does. Only in a full Body is a publisher refused, or does an output wait,
// and only if a session would otherwise lose a message within its own part. See journal/bugs/broker-drops-on-a-full-disk.md.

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
	return b.owned() < max(b.limit()/brokerShare, passingBytes) && (!b.facts.Full || b.store.bytes < b.level+spareBytes)
}

// behind reports whether more waits for a session than is only passing through.
func (s *session) behind() bool { return s.waiting.weight >= passingBytes }

func (b *Broker) isReading(s *session) bool {
	return s.Port == nil && s.connected() && b.facts.Now < s.movedAt+readerPatience
}

// isShort reports whether the broker has nearly used up its share.
func (b *Broker) isShort() bool {
	share := b.limit() / brokerShare
	return b.owned() >= share-share/8
}

func (b *Broker) fullPart() int64 { return max(b.limit()/queueShare, leastPartBytes) }

// ownPart is what each session's queue may weigh. While the broker is short of room, the long queues share most of it equally.
func (b *Broker) ownPart() int64 {
	if !b.isShort() {
		return b.fullPart()
	}
	if b.equalPart == 0 {
		long, share := int64(0), b.limit()/brokerShare
		for _, s := range b.sessions {
			if s.behind() {
				long++
			}
		}
		b.equalPart = min(max((share-share/4)/max(long, 1), leastPartBytes), b.fullPart())
		if b.equalPart != b.lastEqualPart {
			b.lastEqualPart = b.equalPart
			b.wakeEach(func(s *session) bool { return s.waiting.weight > b.equalPart })
		}
	}
	return b.equalPart
}

// hasSpentReserve reports whether queues have grown as far as they may in a full Body.
func (b *Broker) hasSpentReserve() bool {
	if !b.facts.Full {
		return false
	}
	reserve := reservedParts * b.fullPart()
	if _, room := b.bodyBytes(); room < b.limit() {
		reserve = min(reserve, fullDiskBytes)
	}
	return b.owned() >= b.level+reserve
}

// space says whether a session's queue can take another message.
type space int

const (
	hasSpace space = iota
	// bodyIsFull is for a session within its own part. A message that it must not lose is refused instead.
	bodyIsFull
	pastItsPart
)

func (b *Broker) spaceOf(s *session) space {
	if s.Port != nil { // Only a held Body has messages wait for room in an inbox.
		if b.takes(s.Port) || b.program.Metadata().View.Held && s.waiting.weight < b.ownPart() && !b.hasSpentReserve() {
			return hasSpace
		}
		return bodyIsFull
	}
	lack := hasSpace
	switch {
	case s.Overflowed:
		return pastItsPart
	case s.behind() && s.waiting.weight >= b.ownPart():
		lack = pastItsPart
	case b.hasSpentReserve() && (s.behind() || !s.connected() && b.isShort()):
		lack = bodyIsFull
	}
	if lack == hasSpace || b.borrows(s) {
		return hasSpace
	}
	return lack
}

// obstacleTo returns a session that must have a message, and for which the Body has no room. It is nil if there is none.
func (b *Broker) obstacleTo(from *session, message *brokerlink.Message) (full *session) {
	if message.QoS == 0 || !b.facts.Full && !b.facts.View.Held {
		return nil
	}
	b.eachReceiver(from, message, false, func(sub *subscription, _ *group) {
		if sub.qosOf(message) > 0 && b.holdsUp(sub.session, from) {
			full = sub.session
		}
	})
	return full
}

// holdsUp reports whether a subscriber's lack of room stops a publisher.
func (b *Broker) holdsUp(s, from *session) bool {
	switch space := b.spaceOf(s); {
	case space == pastItsPart:
		return from.Port != nil && b.waitsForReader(from.Port, s)
	case space == bodyIsFull && from.Port != nil && s.Port != nil:
		return b.waitsForInput(from.Port, s.Port)
	default:
		return space == bodyIsFull
	}
}

func (s *session) describeAsObstacle() string {
	if s.Port != nil {
		return s.describe() + " reads that topic, and has no room for more"
	}
	return s.describe() + " reads that topic, and the Body has no room to queue more; make room, or end that session with `bodyline mqtt forget`"
}

func (b *Broker) hasRoomToLend() bool {
	stored, room := b.bodyBytes()
	return stored < room-room/8
}

// borrows reports whether a session may have room beyond its own part. A program's backlog only moves from
// one place in the Body to another, so it has room even in a Body that it has filled.
func (b *Broker) borrows(s *session) bool {
	if !b.isReading(s) {
		return false
	}
	s.hasBacklog = s.hasBacklog || b.backlogFits
	return b.backlogFits || b.hasRoomToLend()
}

func (b *Broker) hasRoomForABacklog() bool {
	stored, room := b.bodyBytes()
	return stored < room+room/8+chunkSlack
}

func (b *Broker) hasRoomForMarker(s *session) bool {
	return !s.Overflowed && s.waiting.weight-s.borrowed < 2*b.fullPart()
}

// enqueue has an item wait, if there is room. A subscription's marker is small, and always has room among a
// bounded number of its kind, so that a client that returns to a full queue still gets its retained messages.
// A message above QoS 0 that has come this far could not be refused, so it has room in a full Body.
// So has one that takes the place of a retained message, since the replay will pass over its topic.
func (b *Broker) enqueue(s *session, it *item) {
	switch space := b.spaceOf(s); {
	case it.replay != "" && b.hasRoomForMarker(s):
	case space == pastItsPart:
		b.overflow(s, it)
		return
	case s.Port != nil && s.standsForRetained(it): // It could make a client's session overflow.
	case space == bodyIsFull && it.qos == 0:
		b.dropItem(s, it, commandDropped, "the Body has no room for more")
		return
	}
	if s.waiting.count == 0 {
		s.movedAt = b.facts.Now
	}
	if it.arrived == (view.Noted{}) {
		it.arrived = b.now()
	}
	if s.waiting.push(it); it.replay != "" {
		s.lastReplay = it.id
	}
	if s.Port != nil && s.Port.lineup != nil {
		s.Port.lineup.waits = true
	}
	b.touch(s)
	b.wakeIfOwed(s)
}
