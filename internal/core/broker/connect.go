package broker

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

func (b *Broker) connect(l *listener, e brokerlink.Event) {
	var hello brokerlink.Hello
	code := byte(brokerlink.Malformed)
	if json.Unmarshal(e.Body, &hello) == nil {
		code = b.judgeHello(&hello)
	}
	if code != brokerlink.Success {
		b.order(l, &brokerlink.Order{Kind: brokerlink.ConnAck, Conn: e.Conn, Codes: []byte{code}})
		return
	}
	if s := b.sessions[nameOf(&hello)]; s != nil && hello.Asked < s.SavedFrom {
		b.order(l, &brokerlink.Order{Kind: brokerlink.Overtaken, Conn: e.Conn})
		return
	}
	s := b.takeOver(&hello)
	resumed := s != nil && !s.Outdated
	if s == nil {
		s = newSession(&b.store, b.newID())
	}
	kept := heritage{Inherited: b.facts.View.Inherited, Held: s.Held && b.facts.View.Held}
	s.terms = terms{heritage: kept, Hello: hello, Fence: fence{l.id, e.Conn}, Member: l.stream.Member(), Since: b.now(), SavedFrom: b.facts.Index + 1}
	s.listener, s.unwritten, l.sessions[e.Conn], b.sessions[s.name()] = l, 0, s, s
	s.oweAll()
	b.order(l, &brokerlink.Order{Kind: brokerlink.ConnAck, Conn: e.Conn, Again: resumed})
	b.touchTerms(s)
	b.wake(s)
}

func (b *Broker) judgeHello(hello *brokerlink.Hello) (code byte) {
	switch {
	case !b.admits(hello):
		return brokerlink.NotAuthorized
	case len(b.sessions) >= maxSessions && b.sessions[nameOf(hello)] == nil:
		return brokerlink.QuotaExceeded
	}
	return brokerlink.Success
}

// takeOver ends a client's earlier connection, and returns its session if that is to be resumed.
func (b *Broker) takeOver(hello *brokerlink.Hello) *session {
	s := b.sessions[nameOf(hello)]
	if s == nil {
		return nil
	}
	if s.connected() {
		if !s.inReach() { // It was the host that failed, and the device is back already.
			s.Will = nil
		}
		b.expel(s, brokerlink.TakenOver)
	}
	// A will that is due comes before anything that the new connection publishes.
	if b.ageAbsent(s); hello.Clean && !s.Ended {
		b.end(s)
	}
	if s.Ended {
		return nil
	}
	return s
}

func (b *Broker) farewell(s *session, e brokerlink.Event) bool {
	var farewell brokerlink.Farewell
	if json.Unmarshal(e.Body, &farewell) != nil {
		return false
	}
	if farewell.Orderly {
		s.Will = nil
	}
	if farewell.TooLarge {
		b.drop(s, "from it and closed its connection, because the packet was over the broker's limit")
	}
	if farewell.Expiry != nil {
		s.Expiry = *farewell.Expiry
	}
	b.disconnect(s)
	return true
}

// reply sends a packet on the session's connection.
func (b *Broker) reply(s *session, kind brokerlink.OrderKind, packet uint16, codes ...byte) {
	b.order(s.listener, &brokerlink.Order{Kind: kind, Conn: s.Fence.Conn, Packet: packet, Codes: codes})
}

// expel has the listener close the session's connection.
func (b *Broker) expel(s *session, code byte) {
	if s.listener != nil {
		b.reply(s, brokerlink.Disconnect, 0, code)
	}
	b.disconnect(s)
}

func (b *Broker) disconnect(s *session) {
	if s.Stranded = !s.inReach(); s.listener != nil {
		delete(s.listener.sessions, s.Fence.Conn)
	}
	s.listener, s.Fence, s.Since = nil, fence{}, b.now()
	b.touchTerms(s)
	b.ageAbsent(s)
}

// ageAbsent publishes the will of a session that has no connection, and ends the session, each once its time has come.
func (b *Broker) ageAbsent(s *session) {
	if s.Will != nil && b.hasPassed(s, s.WillDelay) {
		b.publishWill(s)
	}
	if !s.Ended && s.Expiry != brokerlink.Forever && b.hasPassed(s, s.Expiry) {
		b.end(s)
	}
}

func (b *Broker) publishWill(s *session) {
	will := s.Will
	s.Will = nil
	b.touchTerms(s)
	if message, ok := brokerlink.DecodeMessage(will); ok && b.admits(&s.Hello) {
		b.publish(s, &message, will)
	}
}

// end frees a session's name and stops its subscriptions. Its queues may be long, so they are left to discard.
func (b *Broker) end(s *session) {
	s.Ended = true
	delete(b.sessions, s.name())
	for _, text := range slices.Sorted(maps.Keys(s.subscriptions)) {
		b.unsubscribe(s, brokerlink.Filter{Text: text})
	}
	if s.Will != nil {
		b.publishWill(s)
	}
	b.touchTerms(s)
	b.wake(s)
}

// discard deletes some more of an ended session. A client that ends its own session has asked for that. But one that
// was lost with its host has not, nor has a component, and a message for a group was meant for someone, so those are reported.
func (b *Broker) discard(s *session) {
	b.touchTerms(s)
	for s.flight.count+s.waiting.count > 0 {
		if b.tired() {
			b.wake(s)
			return
		}
		from, arrived := &s.waiting, false
		if s.flight.count > 0 {
			from, arrived, s.stages = &s.flight, s.stages[0]&^owed != sent, s.stages[1:]
		}
		if it, _ := from.front(); !arrived && it.replay == "" && (s.Stranded || s.Port != nil || it.shared) {
			b.drop(s, "for it, because its session ended before it had confirmed them")
		}
		from.pop()
	}
	b.report(s)
	s.deleted = true
}
