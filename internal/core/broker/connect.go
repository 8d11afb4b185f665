package broker

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

func (b *Broker) connect(l *listener, e brokerlink.Event) {
	next := successor{Fence: fence{l.id, e.Conn}, Member: l.stream.Member()}
	code := byte(brokerlink.Malformed)
	if json.Unmarshal(e.Body, &next.Hello) == nil {
		code = b.judgeHello(&next.Hello)
	}
	if n := next.Hello.Unkept; n > 0 {
		b.reports = append(b.reports, fmt.Sprintf("a host that had no leader had no room for %d connections whose clients had published and hung up; their messages are lost", n))
	}
	next.Came = b.arrivalOf(next.Member, &next.Hello)
	s, last := b.sessions[nameOf(&next.Hello)], b.lastVisit(nameOf(&next.Hello))
	tooLate := b.orderAfter(&next, last.Came)
	next.Hello.Follows = brokerlink.Place{} // It is of no more use, so it is not stored.
	switch {
	case code != brokerlink.Success:
		b.order(l, &brokerlink.Order{Kind: brokerlink.ConnAck, Conn: e.Conn, Codes: []byte{code}})
	case next.Hello.Asked < last.SavedFrom, next.Hello.Age > 0 && next.Hello.Asked < b.firstIndex: // That age leaves out the election.
		b.order(l, &brokerlink.Order{Kind: brokerlink.Overtaken, Conn: e.Conn})
	case tooLate != "":
		b.reports = append(b.reports, describeClient(&next.Hello)+": "+tooLate)
		b.order(l, &brokerlink.Order{Kind: brokerlink.ConnAck, Conn: e.Conn, Codes: []byte{brokerlink.Busy}})
	case s != nil && s.connected():
		b.takeOver(s, &next)
	default:
		b.admit(&next, s != nil)
	}
}

// admit gives a connection its session, which has no other. known says whether its client id has just been in use.
func (b *Broker) admit(next *successor, known bool) {
	l := b.listener(next.Fence.Listener)
	if l == nil {
		return
	}
	s, resumed := b.sessionFor(&next.Hello)
	b.forgetWill(s)
	b.queueEncores(s)
	s.setReceiptsAside()
	s.terms = terms{
		heritage: heritage{Inherited: b.facts.View.Inherited, Held: b.isHeld(s)}, renewal: s.renewal, Overflowed: s.Overflowed, LeftGroup: s.LeftGroup,
		Hello: next.Hello, Fence: next.Fence, Member: next.Member, Came: next.Came, Since: b.now(), SavedFrom: b.facts.Index + 1, Newcomer: !known,
	}
	s.listener, l.sessions[next.Fence.Conn], b.sessions[s.name()] = l, s, s
	s.unwritten, s.unsure, s.duplicate, s.movedAt, s.resubscribeBy = 0, 0, 0, b.facts.Now, b.facts.Now+resubscribePatience
	s.debt, s.latest, s.pastRepeats, s.opening = debt{}, sending{}, false, new(s.backstop.at)
	s.oweAll()
	b.noteWill(s)
	b.greetNewcomer(s)
	b.rouseGroups(s)
	b.order(l, &brokerlink.Order{Kind: brokerlink.ConnAck, Conn: next.Fence.Conn, Again: resumed})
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

// sessionFor returns the session that a new connection gets, and whether its client is to be told that it is the old one.
func (b *Broker) sessionFor(hello *brokerlink.Hello) (s *session, resumed bool) {
	if s = b.sessions[nameOf(hello)]; s != nil {
		b.ageAbsent(s) // A will that is due comes before anything that the new connection publishes.
		s.TooOld = b.tooOldFor(s)
	}
	switch {
	case s == nil || s.Ended:
	case !hello.Clean && !b.hasExpired(s):
		return s, !s.Outdated
	case b.awaited(s):
		s.renewal = b.renew(s)
		return s, false
	default:
		b.end(s)
	}
	return newSession(&b.store, b.newID()), false
}

func (b *Broker) farewell(s *session, e brokerlink.Event) bool {
	var farewell brokerlink.Farewell
	if json.Unmarshal(e.Body, &farewell) != nil {
		return false
	}
	if farewell.Orderly {
		b.withdrawWill(s)
	}
	if farewell.Fault != "" {
		b.drop(s, "from it and closed its connection, because the packet "+farewell.Fault)
	}
	if farewell.Expiry != nil {
		s.Expiry = *farewell.Expiry
	}
	lost := farewell.Lost || b.lostTheAddress(s)
	if lost {
		s.Grace = uint32(ListenerGrace / time.Second)
	}
	if lost && !farewell.Orderly {
		b.noteMovedAway(s)
	}
	if farewell.Recalled { // Its will comes no sooner than its keep-alive would have had it.
		s.Grace = max(s.Grace, uint32(s.Silence/time.Second))
		b.takeBack(s, farewell.Unwritten)
	}
	stranded := !farewell.Orderly && (lost || farewell.Recalled || farewell.Unanswered || b.isCutOff(s))
	if farewell.Stalled || !farewell.Orderly && !stranded && s.unsure > 0 {
		b.reportPossible(s.describe() + ": may have missed its last messages at QoS 0, since its connection broke while they were on their way")
	}
	if farewell.Attended && !stranded && b.metOnlyAnElection(s) { // No failover can have made its client leave.
		s.firstTwin, s.lastTwin = 0, 0
	}
	b.disconnect(s, stranded)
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
	b.disconnect(s, !s.inReach())
}

// disconnect ends a session's connection, and lets in the one that waits for that.
func (b *Broker) disconnect(s *session, stranded bool) {
	b.noteHeardAt(s)
	next := s.Successor
	s.Stranded, s.Successor, s.Since, s.LastListener = stranded, nil, b.now(), s.Fence.Listener
	b.leavePool(s)
	s.unplug()
	b.touchTerms(s)
	if stranded {
		b.reportUnsure(s)
	} else {
		b.endAllDormant(s)
	}
	if b.ageAbsent(s); next != nil {
		b.admit(next, true)
	}
	b.rouseGroups(s)
}

func (s *session) unplug() {
	if s.listener != nil {
		delete(s.listener.sessions, s.Fence.Conn)
	}
	s.listener, s.Fence = nil, fence{}
}

// ageAbsent publishes the will of a session that has no connection, and ends the session, each once its time has come.
func (b *Broker) ageAbsent(s *session) {
	if s.Will != nil && b.hasPassed(s, max(min(s.WillDelay, s.Expiry), s.Grace)) {
		b.publishWill(s)
	}
	if !s.Ended && b.hasExpired(s) && !b.awaited(s) {
		b.end(s)
	}
	if !s.Ended {
		b.giveUp(s)
	}
}

func (b *Broker) hasExpired(s *session) bool {
	return s.Expiry != brokerlink.Forever && b.hasPassed(s, s.Expiry-min(s.Unserved, s.Expiry))
}

// Forget ends a client's session at the owner's word, without its will.
func (b *Broker) Forget(user, client string) {
	name := sessionName{user: user, client: client}
	for s := b.sessions[name]; s != nil; s = b.sessions[name] { // A connection may have been waiting for it.
		if b.withdrawWill(s); s.connected() {
			b.expel(s, brokerlink.Administrative)
		} else {
			s.Stranded, s.renewal = false, renewal{}
			b.end(s)
		}
	}
}

// end frees a session's name and stops its subscriptions. Its queues may be long, so they are left to discard.
func (b *Broker) end(s *session) {
	s.Ended = true
	delete(b.sessions, s.name())
	b.noteDeparture(s)
	for _, text := range slices.Sorted(maps.Keys(s.subscriptions)) {
		b.unsubscribe(s, brokerlink.Filter{Text: text})
	}
	if s.Will != nil {
		b.publishWill(s)
	}
	b.touchTerms(s)
	b.wake(s)
}

// discard deletes some more of an ended session.
func (b *Broker) discard(s *session) {
	b.touchTerms(s)
	b.noteBorrowed(s, 0)
	for s.flight.count+s.waiting.count > 0 {
		if b.tired() {
			b.wake(s)
			return
		}
		if s.flight.count > 0 {
			if it, _ := s.flight.front(); s.stages[0]&^owed == sent && (!mayPassOn(&it, s.stages[0]) || !b.bequeath(s, &it)) {
				b.abandon(s, &it, commandInDoubt)
			}
			s.popFlight()
			continue
		}
		if it, _ := s.waiting.front(); it.replay == "" && !b.bequeath(s, &it) {
			b.abandon(s, &it, commandDropped)
		}
		s.waiting.pop()
	}
	b.report(s)
	s.deleted = true
}

// abandon gives up an item of an ended session. A client that ends its own session has asked for that. But one that
// was lost with its host has not, nor has a component, and a command or a message for a group was meant for someone, so those are reported.
func (b *Broker) abandon(s *session, it *item, kind dropKind) {
	if s.Stranded || it.id < s.Kept || s.Port != nil || it.group != "" || it.commanded {
		b.dropItem(s, it, kind, "its session ended before it had confirmed them")
	}
}
