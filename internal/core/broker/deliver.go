package broker

import (
	"cmp"
	"math"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// stage says how far an item in flight has come.
type stage = byte

const (
	done     stage = iota // acknowledged, but behind one that is not
	sent                  // its PUBLISH awaits an answer
	released              // its PUBREL awaits an answer
	// owed is added to sent or released while the present connection has not had that packet.
	owed stage = 4
)

// packetIDs is how many there are. They go round in order, from 1.
const packetIDs = math.MaxUint16

func (s *session) packetAt(position int) uint16 {
	return uint16((s.landed+uint64(position))%packetIDs + 1)
}

// positionOf finds the unacknowledged item that has a packet identifier.
func (s *session) positionOf(packet uint16) (position int, found bool) {
	position = (int(packet) - int(s.packetAt(0)) + packetIDs) % packetIDs
	return position, packet != 0 && position < len(s.stages) && s.stages[position] != done
}

func (s *session) setStage(position int, to stage) {
	s.countStage(s.stages[position], -1)
	s.stages[position] = to
	s.countStage(to, 1)
}

func (s *session) countStage(st stage, n int) {
	if st&owed != 0 {
		s.owed += n
	} else if st != done {
		s.outstanding += n
	}
}

func (s *session) countStages() {
	for _, st := range s.stages {
		s.countStage(st, 1)
	}
}

// oweAll has a new connection get everything in flight again.
func (s *session) oweAll() {
	for i, st := range s.stages {
		if st != done {
			s.setStage(i, st|owed)
		}
	}
}

// canWrite reports whether the connection or inbox can take more.
func (b *Broker) canWrite(s *session) bool {
	if s.Port != nil {
		return b.fedBytes < stepFedBytes && b.program.Takes(s.Port.component)
	}
	if s.Held && b.facts.View.Held {
		return false
	}
	return s.inReach() && s.unwritten < brokerlink.WindowBytes && s.listener.largeBytes < batchLargeBytes
}

func (s *session) hasQuota() bool { return s.outstanding < int(cmp.Or(s.ReceiveMaximum, maxInFlight)) }

// hasRoom reports whether a new delivery may go out.
func (b *Broker) hasRoom(s *session, qos byte) bool {
	return b.canWrite(s) && s.owed == 0 && (qos == 0 || s.hasQuota() && len(s.stages) < maxInFlight && s.flight.weight < maxInFlightBytes)
}

func (b *Broker) wakeIfOwed(s *session) {
	if s.inReach() && s.waiting.count+s.owed > 0 {
		b.wake(s)
	}
}

// catchUp sends a connected session what it has room for.
func (b *Broker) catchUp(s *session) {
	if s.owed > 0 && b.canWrite(s) {
		b.resend(s)
	}
	for s.waiting.count > 0 && b.canWrite(s) && !b.tired() && b.advance(s) {
		b.touch(s)
	}
	// Whatever else stops it ends with an event of its own.
	if b.tired() || s.listener != nil && s.listener.largeBytes >= batchLargeBytes {
		b.hurry()
		b.wakeIfOwed(s)
	}
}

// advance deals with the first item that waits, and reports whether there was room to.
func (b *Broker) advance(s *session) bool {
	it, _ := s.waiting.front()
	switch {
	case b.expired(&it):
	case !b.hasRoom(s, it.qos):
		return false
	case it.replay != "":
		if !b.replay(s, &it) {
			return true
		}
	case b.mayStillRead(s, &it):
		b.send(s, &it)
	}
	s.waiting.pop()
	return true
}

// send delivers a message for the first time.
func (b *Broker) send(s *session, it *item) {
	if s.Port != nil {
		b.feed(s.Port, it)
		return
	}
	var packet uint16
	if it.qos > 0 {
		packet = s.packetAt(len(s.stages))
		s.stages, s.outstanding = append(s.stages, sent), s.outstanding+1
		s.flight.push(it)
		b.touch(s)
	}
	b.deliver(s, it, packet, false)
}

// resend repeats, in order, what an earlier connection left unacknowledged.
func (b *Broker) resend(s *session) {
	b.touch(s)
	for i, it := range s.flight.all() {
		switch s.stages[i] {
		case released | owed:
			s.setStage(i, released)
			b.reply(s, brokerlink.PubRel, s.packetAt(i))
		case sent | owed:
			if !b.canWrite(s) || !s.hasQuota() {
				continue
			}
			if b.mayStillRead(s, &it) {
				s.setStage(i, sent)
				b.deliver(s, &it, s.packetAt(i), true)
			} else {
				s.setStage(i, done)
			}
		}
	}
	s.land()
}

func (b *Broker) deliver(s *session, it *item, packet uint16, again bool) {
	order := brokerlink.Order{
		Kind: brokerlink.Deliver, Conn: s.Fence.Conn, Packet: packet, Again: again,
		QoS: it.qos, Retain: it.retain, Identifiers: it.identifiers,
	}
	if it.expires != (view.Noted{}) {
		order.Lifetime = uint32(max(1, (b.until(it.expires)+time.Second-1)/time.Second))
	}
	if it.isLarge() {
		order.Large = it.id
		b.attach(s.listener, it)
	} else {
		order.Message = it.message
	}
	s.unwritten += it.weight()
	b.order(s.listener, &order)
}

// takeReceipt answers a PUBREC. The PUBREL goes only once this is saved, so the message is never sent after it.
func (b *Broker) takeReceipt(s *session, packet uint16) {
	position, found := s.positionOf(packet)
	if !found {
		b.reply(s, brokerlink.PubRel, packet, brokerlink.UnknownPacketID)
		return
	}
	s.setStage(position, released)
	b.touch(s)
	b.reply(s, brokerlink.PubRel, packet)
	b.wakeIfOwed(s)
}

// complete ends the delivery that has a packet identifier.
func (b *Broker) complete(s *session, packet uint16) {
	if position, found := s.positionOf(packet); found {
		s.setStage(position, done)
		s.land()
		b.touch(s)
		b.wakeIfOwed(s)
	}
}

// land removes the items that are done from the front of those in flight.
func (s *session) land() {
	for len(s.stages) > 0 && s.stages[0] == done {
		s.stages, s.landed = s.stages[1:], s.landed+1
		s.flight.pop()
	}
}
