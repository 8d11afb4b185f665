package broker

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

func (b *Broker) takePublish(s *session, e brokerlink.Event) bool {
	message, ok := brokerlink.DecodeMessage(e.Body)
	switch {
	case !ok:
	case message.QoS == 0:
		b.publish(s, &message, e.Body)
	case message.QoS == 1:
		b.reply(s, brokerlink.PubAck, e.Packet, b.publish(s, &message, e.Body))
	case s.Bounded && len(s.unreleased) >= brokerlink.MaxUnreleased && !slices.Contains(s.unreleased, e.Packet):
		b.expel(s, brokerlink.TooManyUnreleased)
	default:
		b.reply(s, brokerlink.PubRec, e.Packet, b.publishOnce(s, &message, e))
	}
	return ok
}

// publishOnce saves a QoS 2 message's identifier in the step that routes it, so that a repeat is known on any host.
func (b *Broker) publishOnce(s *session, message *brokerlink.Message, e brokerlink.Event) (code byte) {
	at, repeated := slices.BinarySearch(s.unreleased, e.Packet)
	if repeated {
		return brokerlink.Success
	}
	if code = b.publish(s, message, e.Body); code == brokerlink.Success {
		s.unreleased = slices.Insert(s.unreleased, at, e.Packet)
		b.touch(s)
	}
	return code
}

func (b *Broker) takeRelease(s *session, packet uint16) {
	at, found := slices.BinarySearch(s.unreleased, packet)
	if !found {
		b.reply(s, brokerlink.PubComp, packet, brokerlink.UnknownPacketID)
		return
	}
	s.unreleased = slices.Delete(s.unreleased, at, at+1)
	b.touch(s)
	b.reply(s, brokerlink.PubComp, packet)
}

// publish retains and routes a session's message, which is also given in its encoded form.
func (b *Broker) publish(from *session, message *brokerlink.Message, encoded []byte) (code byte) {
	refuse := func(code byte, reason string) byte {
		b.drop(from, fmt.Sprintf("from it, the last to %.200q, because %s", message.Topic, reason))
		return code
	}
	it := item{id: b.newID(), size: len(encoded), message: encoded, qos: message.QoS}
	if message.Lifetime > 0 {
		it.expires = after(b.now(), message.Lifetime)
	}
	switch {
	case !mqtttopic.ValidTopic(message.Topic) || mqtttopic.Shared(message.Topic):
		return refuse(brokerlink.InvalidTopic, "that is not a valid topic")
	case !b.mayWrite(from, message.Topic):
		return refuse(brokerlink.NotAuthorized, "its user may not publish there")
	case message.Retain && !b.retain(message, &it):
		return refuse(brokerlink.QuotaExceeded, "the broker has no room to retain more")
	}
	b.route(from, message, &it)
	return brokerlink.Success
}

// route gives each session that subscribes one copy, at the highest QoS of its filters, and each group one more.
func (b *Broker) route(from *session, message *brokerlink.Message, it *item) {
	eligible := func(s *session) bool { return b.mayRead(s, message.Topic) }
	blank := *it
	blank.qos = 0
	b.routes.match(message.Topic, func(n *node) {
		b.store.effort += len(n.subscriptions)
		for _, sub := range n.subscriptions {
			s := sub.session
			if sub.NoLocal && s == from || !eligible(s) {
				continue
			}
			if s.match.id != it.id {
				s.match, b.matched = blank, append(b.matched, s)
			}
			s.match.widen(sub, message)
		}
		for _, g := range n.groups {
			if sub := g.choose(eligible); sub != nil {
				share := blank
				share.shared = true
				share.widen(sub, message)
				b.offer(sub.session, &share)
			}
		}
	})
	for i, s := range b.matched {
		b.offer(s, &s.match)
		s.match, b.matched[i] = item{}, nil
	}
	b.matched = b.matched[:0]
}

// widen adds what one more matching subscription asks for.
func (it *item) widen(sub *subscription, message *brokerlink.Message) {
	it.qos = max(it.qos, min(sub.QoS, message.QoS))
	it.retain = it.retain || sub.RetainAsPublished && message.Retain
	it.identifiers = appendIdentifier(it.identifiers, &sub.Filter)
}

// offer sends a message to a session at once if nothing is ahead of it, and otherwise has it wait.
func (b *Broker) offer(s *session, it *item) {
	switch {
	case it.qos == 0 && !s.connected(): // MQTT keeps these only for a client that is there.
	case s.waiting.count == 0 && b.hasRoom(s, it.qos) && (s.Port != nil || b.admits(&s.Hello)):
		b.send(s, it)
	default:
		b.enqueue(s, it)
	}
}

// enqueue has an item wait, if there is room. A subscription's marker is small, and gets further room, so that a
// client that returns to a full queue still gets its retained messages.
func (b *Broker) enqueue(s *session, it *item) {
	switch {
	case s.waiting.weight >= b.facts.Limit/queueShare && (it.replay == "" || s.waiting.weight >= 2*b.facts.Limit/queueShare):
		b.drop(s, "for it, because its queue is full")
	case b.full() && it.replay == "" && (!s.connected() || s.waiting.weight >= passingBytes):
		b.drop(s, "for it, because the broker has no room to queue more")
	default:
		s.waiting.push(it)
		b.touch(s)
		b.wakeIfOwed(s)
	}
}
