package broker

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

func (b *Broker) takePublish(s *session, e brokerlink.Event) bool {
	e, _ = e.Unaged()
	message, ok := brokerlink.DecodeMessage(e.Body)
	wait := b.heardAfter
	if ok && message.QoS > 0 {
		wait = b.ageOnEntry(s, e.Packet)
		b.extendTrail(s, e.Packet, &message, wait)
	}
	switch {
	case !ok:
	case message.QoS == 0:
		b.publishAfter(wait, s, &message, e.Body)
	case message.QoS == 1:
		s.duplicate = 0
		b.acknowledge(s, brokerlink.PubAck, e.Packet, b.publishAfter(wait, s, &message, e.Body))
	default:
		b.publishOnce(s, &message, e, wait)
	}
	return ok
}

// acknowledge answers a PUBLISH. Before version 5 the answer cannot refuse, and it must mean that the message is saved.
// So the connection ends instead, which also keeps the client's later messages from passing this one. But a message that
// can never be taken would then come first on every connection, and stop all others. It is acknowledged, and only reported.
func (b *Broker) acknowledge(s *session, kind brokerlink.OrderKind, packet uint16, code byte) {
	switch {
	case s.Version5:
		b.reply(s, kind, packet, code)
	case code == brokerlink.QuotaExceeded:
		b.expel(s, code)
	default:
		b.reply(s, kind, packet)
	}
}

// receipt stands for a message at QoS 2 that its client has not released. A client that restarts may use
// its identifier again, so digest tells a new message from a repeat.
type receipt struct {
	packet uint16
	digest uint32
}

func digestOf(message *brokerlink.Message) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(wire.AppendBytes(nil, message.Topic)), crc32.IEEETable, message.Payload)
}

func (s *session) receiptFor(packet uint16) (at int, found bool) {
	return slices.BinarySearchFunc(s.unreleased, packet, func(r receipt, packet uint16) int { return cmp.Compare(r.packet, packet) })
}

// publishOnce saves a QoS 2 message's identifier in the step that routes it, so that a repeat is known on any host.
func (b *Broker) publishOnce(s *session, message *brokerlink.Message, e brokerlink.Event, wait time.Duration) {
	r := receipt{e.Packet, digestOf(message)}
	at, used := s.receiptFor(e.Packet)
	code, marked := byte(brokerlink.Success), s.duplicate == e.Packet
	switch s.duplicate = 0; {
	case used && s.unreleased[at] == r:
		if !marked { // Some clients never mark a repeat, so to publish this could double it.
			b.drop(s, fmt.Sprintf("from it, the last to %.200q, because it equalled an unfinished one at QoS 2, though it was not marked as a repeat; "+
				"if the client had restarted, it may have been new", message.Topic))
		}
	case !used && s.Version5 && len(s.unreleased) >= brokerlink.MaxUnreleased:
		b.expel(s, brokerlink.TooManyUnreleased)
		return
	case !used && marked && slices.Contains(s.oldReceipts, r):
		s.unreleased = slices.Insert(s.unreleased, at, r)
		b.touch(s)
	default:
		if code = b.publishAfter(wait, s, message, e.Body); code != brokerlink.Success {
			break
		}
		if b.touch(s); used {
			s.unreleased[at] = r
		} else {
			s.unreleased = slices.Insert(s.unreleased, at, r)
		}
	}
	if code == brokerlink.Success {
		b.expectReply(s, brokerlink.Release, e.Packet)
	}
	b.acknowledge(s, brokerlink.PubRec, e.Packet, code)
}

func (b *Broker) takeRelease(s *session, packet uint16) {
	at, found := s.receiptFor(packet)
	if !found {
		b.reply(s, brokerlink.PubComp, packet, brokerlink.UnknownPacketID)
		return
	}
	s.unreleased = slices.Delete(s.unreleased, at, at+1)
	b.touch(s)
	b.reply(s, brokerlink.PubComp, packet)
}

// publish retains and routes a session's message, which is also given in its encoded form.
func (b *Broker) publish(from *session, message *brokerlink.Message, encoded []byte) {
	b.publishAfter(0, from, message, encoded)
}

// publishAfter is publish for a message that has waited at its host.
func (b *Broker) publishAfter(wait time.Duration, from *session, message *brokerlink.Message, encoded []byte) (code byte) {
	refuse := func(code byte, reason string) byte {
		b.drop(from, fmt.Sprintf("from it, the last to %.200q, because %s", message.Topic, reason))
		return code
	}
	it := item{id: b.newID(), size: len(encoded), message: encoded, qos: message.QoS}
	if message.Lifetime > 0 {
		it.expires = after(b.now(), message.Lifetime)
		it.expires.At -= int64(wait)
	}
	answerable := message.QoS > 0 && from.listener != nil // Only such a publisher hears of a refusal, and can try again.
	switch {
	case !mqtttopic.ValidTopic(message.Topic) || mqtttopic.Shared(message.Topic):
		return refuse(brokerlink.InvalidTopic, "that is not a valid topic")
	case !b.mayWrite(from, message.Topic):
		return refuse(brokerlink.NotAuthorized, "its user may not publish there")
	case answerable:
		if full := b.obstacleTo(from, message); full != nil {
			return refuse(brokerlink.QuotaExceeded, full.describeAsObstacle())
		}
	}
	if passes := b.passesShare(from, message, len(encoded)); passes != "" {
		return refuse(brokerlink.QuotaExceeded, passes)
	}
	switch {
	case !message.Retain || b.retain(message, &it):
	case answerable:
		return refuse(brokerlink.QuotaExceeded, "the broker has no room to retain more")
	default:
		refuse(0, "the broker has no room to retain more; only present subscribers got it")
	}
	if p := from.Port; p != nil && p.deadline != (view.Noted{}) { // The retained copy is state, and outlasts it.
		it.expires, it.commanded = p.deadline, true
	}
	b.passFormers(from)
	b.pace(from, nil, &it)
	it.waited = wait
	if wait > 0 && b.expired(&it) { // The wait is only the most that it can have been.
		refuse(0, "it may have waited longer than its expiry on its way to the broker")
	} else if heard := b.route(from, message, &it); !heard && it.commanded && !message.Retain {
		b.dropCommand(from, *message, commandUnheard, "from it", "nobody was subscribed to hear them")
	}
	return brokerlink.Success
}

// route gives each session that subscribes one copy, at the highest QoS of its filters, and each group one more.
// An input of the program never gets a second. It reports whether any session was there to take it.
func (b *Broker) route(from *session, message *brokerlink.Message, it *item) (heard bool) {
	blank := *it
	blank.qos = 0
	var groups []*group
	inputs := 0
	b.eachReceiver(from, message, true, func(sub *subscription, g *group) {
		s := sub.session
		heard = heard || b.wants(s, sub.qosOf(message))
		if g != nil && message.Retain {
			groups = append(groups, g)
		}
		if g != nil && s.Port == nil {
			share := blank
			share.group = g.text
			share.widen(sub, message)
			b.noteOvertaking(s, message.Topic, &share)
			b.offer(s, &share)
			return
		}
		if s.match.id != it.id {
			if s.match, b.matched = blank, append(b.matched, s); s.Port != nil {
				inputs++
			}
		}
		s.match.widen(sub, message)
	})
	if inputs > 1 {
		slices.SortStableFunc(b.matched, func(x, y *session) int { return cmp.Compare(b.copyRank(x), b.copyRank(y)) })
	}
	b.notePassedOver(groups, message.Topic, it.id)
	for i, s := range b.matched {
		b.noteOvertaking(s, message.Topic, &s.match)
		if b.offer(s, &s.match); s.Port != nil {
			b.pace(from, s, it)
		}
		s.match, b.matched[i] = item{}, nil
	}
	b.matched = b.matched[:0]
	return heard
}

// eachReceiver visits the subscriptions that get a message, each with its group if it has one. Groups move on only if it is to be sent.
func (b *Broker) eachReceiver(from *session, message *brokerlink.Message, sending bool, visit func(*subscription, *group)) {
	b.routes.match(message.Topic, func(n *node) {
		b.store.effort += len(n.subscriptions)
		for _, sub := range n.subscriptions {
			if b.reaches(sub, from, message) {
				visit(sub, nil)
			}
		}
		for _, g := range n.groups {
			turn := g.turn
			if sub := b.choose(g, message, nil, losesIt); sub != nil {
				visit(sub, g)
			}
			if !sending {
				g.turn = turn
			}
		}
	})
}

func (b *Broker) reaches(sub *subscription, from *session, message *brokerlink.Message) bool {
	return (!sub.NoLocal || sub.session != from) && b.mayRead(sub.session, message.Topic)
}

// qosOf is that at which a subscription gets a message. An input of the program takes each as it is.
func (sub *subscription) qosOf(message *brokerlink.Message) byte {
	if sub.session.Port != nil {
		return message.QoS
	}
	return min(sub.QoS, message.QoS)
}

// widen adds what one more matching subscription asks for.
func (it *item) widen(sub *subscription, message *brokerlink.Message) {
	it.qos = max(it.qos, sub.qosOf(message))
	it.retain = it.retain || sub.RetainAsPublished && message.Retain
	it.identifiers = appendIdentifier(it.identifiers, &sub.Filter)
}

// wants is false for a delivery at QoS 0 to a client that has left, since MQTT does not keep those.
func (b *Broker) wants(s *session, qos byte) bool { return qos > 0 || s.connected() || b.awaited(s) }

// offer sends a message to a session at once if nothing is ahead of it, and otherwise has it wait.
func (b *Broker) offer(s *session, it *item) {
	if b.movingBacklog && s.Port != nil {
		b.relayBacklog(s.Port)
	}
	switch {
	case !b.wants(s, it.qos):
		if b.noteUnkept(s, it); it.group != "" && b.messageIn(it).QoS > 0 {
			b.drop(s, "for it, because it was away and had subscribed at QoS 0, and no other member of its group could take them")
		}
	case s.Overflowed:
		b.overflow(s, it)
	case s.waiting.count+len(s.Dormant) == 0 && b.hasRoom(s, it.qos) && !b.wouldOvertake(s, it) && b.mayHaveAtOnce(s) && b.hasMemory(s, it):
		b.send(s, it)
	default:
		if b.enqueue(s, it); it.expires != (view.Noted{}) && s.waiting.count == 1 {
			b.wake(s) // to set its timer
		}
	}
}

func (b *Broker) mayHaveAtOnce(s *session) bool {
	if s.Port != nil {
		return s.Port.lineup != nil && !s.Port.lineup.waits
	}
	return b.admits(&s.Hello)
}
