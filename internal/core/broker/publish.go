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
		b.acknowledge(s, brokerlink.PubAck, e.Packet, b.publish(s, &message, e.Body))
	case s.Version5 && len(s.unreleased) >= brokerlink.MaxUnreleased && !slices.Contains(s.unreleased, e.Packet):
		b.expel(s, brokerlink.TooManyUnreleased)
	default:
		b.acknowledge(s, brokerlink.PubRec, e.Packet, b.publishOnce(s, &message, e))
	}
	return ok
}

// acknowledge answers a PUBLISH. Before version 5 the answer cannot refuse, and it must mean that the message is saved.
// So the connection ends instead, which also keeps the client's later messages from passing this one.
func (b *Broker) acknowledge(s *session, kind brokerlink.OrderKind, packet uint16, code byte) {
	if code >= brokerlink.FirstFailure && !s.Version5 {
		b.expel(s, code)
	} else {
		b.reply(s, kind, packet, code)
	}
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
	answerable := message.QoS > 0 && from.listener != nil // Only such a publisher hears of a refusal, and can try again.
	switch {
	case !mqtttopic.ValidTopic(message.Topic) || mqtttopic.Shared(message.Topic):
		return refuse(brokerlink.InvalidTopic, "that is not a valid topic")
	case !b.mayWrite(from, message.Topic):
		return refuse(brokerlink.NotAuthorized, "its user may not publish there")
	case b.facts.Full && answerable && b.wouldPileUp(message.Topic):
		return refuse(brokerlink.QuotaExceeded, "the Body is full and a subscriber is behind")
	case !message.Retain || b.retain(message, &it):
	case answerable:
		return refuse(brokerlink.QuotaExceeded, "the broker has no room to retain more")
	default:
		refuse(0, "the broker has no room to retain more; only present subscribers got it")
	}
	b.route(from, message, &it)
	return brokerlink.Success
}

// wouldPileUp reports whether a message would join a long queue. A full Body refuses that, as its inputs do, rather than acknowledge and drop it.
func (b *Broker) wouldPileUp(topic string) (would bool) {
	behind := func(sub *subscription) bool { return sub.session.behind() && (sub.QoS > 0 || sub.session.Port != nil) }
	b.routes.match(topic, func(n *node) {
		would = would || slices.ContainsFunc(n.subscriptions, behind) ||
			slices.ContainsFunc(n.groups, func(g *group) bool { return slices.ContainsFunc(g.members, behind) })
	})
	return would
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
	room := b.limit() / queueShare
	if it.replay != "" {
		room *= 2
	}
	short := b.overShare() && (!s.connected() || s.behind()) || b.facts.Full && it.qos == 0 && s.behind()
	switch {
	case s.waiting.weight >= room:
		b.drop(s, "for it, because its queue is full")
	case short && it.replay == "":
		b.drop(s, "for it, because the broker has no room to queue more")
	default:
		s.waiting.push(it)
		b.touch(s)
		b.wakeIfOwed(s)
	}
}
