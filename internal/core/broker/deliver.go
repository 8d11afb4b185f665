package broker

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// canWrite reports whether the connection or inbox can take more.
func (b *Broker) canWrite(s *session) bool {
	if s.Port != nil {
		return b.intake.bytes < stepFedBytes && (b.takes(s.Port) || b.mayAdvance(s))
	}
	if b.isHeld(s) || s.Successor != nil {
		return false
	}
	return s.inReach() && s.hasWindow() && s.listener.largeBytes < batchLargeBytes
}

func (s *session) hasQuota() bool {
	return s.outstanding < int(cmp.Or(s.ReceiveMaximum, brokerlink.MaxInFlight))
}

// hasRoom reports whether a new delivery may go out.
func (b *Broker) hasRoom(s *session, qos byte) bool {
	return b.canWrite(s) && s.owed == 0 && (qos == 0 || s.hasQuota() && !b.flightIsFull(s))
}

func (b *Broker) wakeIfOwed(s *session) {
	if s.inReach() && (s.waiting.count+s.owed > 0 || s.Overflowed) {
		b.wake(s)
	}
}

// catchUp sends a connected session what it has room for.
func (b *Broker) catchUp(s *session) {
	if s.owed > 0 && b.canWrite(s) {
		b.resend(s)
	}
	b.unclog(s)
	for s.waiting.count > 0 && b.canWrite(s) && !b.tired() && b.advance(s) {
		s.movedAt = b.facts.Now
		b.touch(s)
	}
	if s.Overflowed && s.waiting.count == 0 {
		b.setTimer(s, s.movedAt+readerPatience)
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
	case b.lapsed(s, &it), it.replay != "" && it.id < s.Renewed:
	case it.group != "" && b.isTooLate(s, &it):
		if !b.bequeath(s, &it) {
			b.dropItem(s, &it, commandDropped, stayedAway)
		}
	case !b.hasRoom(s, it.qos), b.wouldOvertake(s, &it):
		return false
	case it.replay != "":
		if !b.replay(s, &it) {
			return true
		}
	case !b.refit(s, &it):
		if !b.giveUpKept(s, &it) {
			return false
		}
	case !b.hasMemory(s, &it):
		return false
	case b.mayStillRead(s, &it):
		b.send(s, &it)
	}
	s.waiting.pop()
	return true
}

// goesOnce reports whether an item is a command at QoS 2. Most clients act on such a message only at its release, which may come
// after any wait. So it is sent at QoS 1, and never again. See journal/bugs/release-carries-out-expired-command.md.
func (b *Broker) goesOnce(it *item) bool {
	return it.commanded && it.qos == 2 && b.facts.View.Version >= brokerlink.RecallsSince
}

// wouldOvertake reports whether a client would act on an item that goes once before an earlier message that it holds for a release.
func (b *Broker) wouldOvertake(s *session, it *item) bool {
	if !b.goesOnce(it) || !slices.Contains(s.stages, sent) {
		return false
	}
	for i, earlier := range s.flight.all() {
		if s.stages[i] == sent && b.qosOnWire(&earlier) == 2 {
			return true
		}
	}
	return false
}

func (b *Broker) qosOnWire(it *item) byte {
	if b.goesOnce(it) {
		return 1
	}
	return it.qos
}

// replyTo has the event with which a client takes a delivery at each QoS.
var replyTo = [...]brokerlink.EventKind{1: brokerlink.Complete, 2: brokerlink.Receive}

// send delivers a message for the first time.
func (b *Broker) send(s *session, it *item) {
	if s.Port != nil {
		b.feed(s.Port, it)
		return
	}
	var packet uint16
	if it.qos > 0 {
		packet = s.launch(it)
		b.expectReply(s, replyTo[b.qosOnWire(it)], packet)
		b.touch(s)
	}
	b.deliver(s, it, packet, false)
}

// resend repeats, in order, what an earlier connection left unacknowledged.
func (b *Broker) resend(s *session) {
	b.touch(s)
	stopped := false
	for i, it := range s.flight.all() {
		switch s.stages[i] {
		case released | owed:
			s.setStage(i, released)
			b.reply(s, brokerlink.PubRel, s.packetAt(i))
		case sent | owed:
			stopped = stopped || !b.canWrite(s) || !s.hasQuota() || !b.hasMemory(s, &it) || !b.repeat(s, i, &it)
		}
	}
	s.land()
}

// repeat deals with an item whose PUBLISH the connection is owed, and reports whether it could.
func (b *Broker) repeat(s *session, position int, it *item) bool {
	next := done
	switch {
	case b.goesOnce(it):
		b.dropItem(s, it, commandInDoubt, "its connection ended before it had confirmed them, and QoS 2 allows no repeat; it may have got them")
	case it.commanded && b.expired(it):
		if b.dropItem(s, it, commandInDoubt, "they passed their mqtt_out's expiry unconfirmed; it may have got them"); it.qos == 2 {
			b.reply(s, brokerlink.PubRel, s.packetAt(position)) // It may be holding the identifier.
			next = released
		}
	case !b.mayStillRead(s, it):
	default:
		b.deliver(s, it, s.packetAt(position), true)
		next = sent
	}
	s.setStage(position, next)
	return true
}

func (b *Broker) deliver(s *session, it *item, packet uint16, again bool) {
	order := brokerlink.Order{
		Kind: brokerlink.Deliver, Conn: s.Fence.Conn, Packet: packet, Again: again,
		QoS: b.qosOnWire(it), Retain: it.retain, Identifiers: it.identifiers,
	}
	if it.expires != (view.Noted{}) {
		order.Lifetime = brokerlink.Lifetime(b.until(it.expires))
		s.listener.expiring = append(s.listener.expiring, item{expires: it.expires, commanded: it.commanded})
	}
	if it.isLarge() {
		order.Large = it.id
		b.attach(s.listener, it)
	} else {
		order.Message = it.message
	}
	if b.draw(s, it); order.IsFleeting() {
		s.unsure, s.listener.fleeting = s.unsure+1, s.listener.batches+1
	}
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

// skip ends a delivery that is too large for its client. The broker no longer has one at QoS 0.
func (b *Broker) skip(s *session, packet uint16) {
	var it item
	if position, found := s.positionOf(packet); found && packet != 0 {
		it = s.flight.all()[position]
	}
	b.dropItem(s, &it, commandDropped, "the client accepts no packet that large")
	b.complete(s, packet)
}

// complete ends the delivery that has a packet identifier.
func (b *Broker) complete(s *session, packet uint16) {
	if position, found := s.positionOf(packet); found {
		s.setStage(position, done)
		if s.land(); s.Overflowed {
			s.movedAt = b.facts.Now
		}
		b.touch(s)
		b.wakeIfOwed(s)
	}
}
