package broker

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Most devices have clean sessions and use QoS 0, so MQTT would forget them the moment that their host failed. But it was
// not they who left. A session that is stranded in this way therefore goes on gathering messages for a while, and its
// client gets those that it subscribes to again. See journal/broker-failover.md.

// renewal is what is left to do after a session was stranded.
type renewal struct {
	// Renewed is the id at which a clean start took it over.
	Renewed uint64 `json:"renewed,omitempty"`
	// Dormant has the subscriptions that the client has not made again yet. They gather messages, but let none out.
	Dormant map[string]bool `json:"dormant,omitempty"`
	// Kept is the id at which the last dormant subscription ended. An older item may have come by one.
	Kept uint64 `json:"kept,omitempty"`
	// Stale is the id at which the client was last given up for lost. An older item at QoS 0 is then too old to act on.
	Stale uint64 `json:"stale,omitempty"`
	// TooOld is staleAge before the client last came back from a longer absence. It bounds items by their arrival.
	TooOld view.Noted `json:"too_old,omitzero"`
}

// isCutOff reports whether a session's host is away or has only just come back, or its connection was lost in that way.
func (b *Broker) isCutOff(s *session) bool {
	if !s.connected() {
		return s.Stranded
	}
	return s.listener == nil || !b.isSteady(s.listener)
}

func (b *Broker) isSteady(l *listener) bool {
	return l.stream != nil && !l.left && b.facts.Now >= l.shakyUntil
}

// lastHeard is when a listener is last known to have served its clients.
func (b *Broker) lastHeard(l *listener) view.Noted {
	if b.isSteady(l) {
		l.heardAt = b.now()
	}
	return l.heardAt
}

// noteHeardAt comes just before the end of a session's connection.
func (b *Broker) noteHeardAt(s *session) {
	if s.listener != nil {
		s.HeardAt = b.lastHeard(s.listener)
		b.noteLoss(s, s.listener)
	}
	if b.until(s.HeardAt) < b.until(s.Since) {
		s.HeardAt = s.Since
	}
}

// lostTheAddress reports whether the Body's address has led a session's client to another host. The old one may not know that yet.
func (b *Broker) lostTheAddress(s *session) bool {
	next := s.Successor
	if next == nil || next.Fence.Listener == s.Fence.Listener || next.Hello.Dialled != s.Dialled {
		return false
	}
	dialled, err := netip.ParseAddrPort(s.Dialled)
	return err == nil && dialled.Addr().Unmap() == b.facts.View.Settings.Address.Prefix().Addr()
}

// awaited reports whether a session's client is expected back from a failover, or from a reset that it may miss until its next ping.
func (b *Broker) awaited(s *session) bool {
	return s.Stranded && !s.Outdated && !b.hasPassed(s, max(strandedSeconds, s.Grace))
}

// giveUp follows the end of the wait for a stranded session that lasts.
func (b *Broker) giveUp(s *session) {
	if s.Stranded && !s.Outdated && !s.Overdue && !b.awaited(s) {
		s.Overdue, s.Stale = true, b.newID()
		b.touchTerms(s)
	}
}

// reportUnsure tells the owner of the QoS 0 messages that may have been lost with a connection. Sending them again could double them.
func (b *Broker) reportUnsure(s *session) {
	if s.unsure > 0 {
		b.reportPossible(fmt.Sprintf("%s: may have missed %s at QoS 0, sent just before its connection was lost with its host", s.describe(), messages(s.unsure)))
	}
}

const unconfirmed = "it had not confirmed them and came back with a clean session; it may have got them"

// renew makes a stranded session look like a clean one, but keeps the messages that it has not been sent.
// Its client has forgotten the others, and could not tell a repeat.
func (b *Broker) renew(s *session) renewal {
	for i, it := range s.flight.all() {
		if st := s.stages[i]; st&^owed == sent && (!mayPassOn(&it, st) || !b.bequeath(s, &it)) {
			b.dropItem(s, &it, commandInDoubt, unconfirmed)
		}
		s.setStage(i, done)
	}
	s.land()
	s.unreleased, s.replayFrom = nil, ""
	id := b.newID()
	r := renewal{Renewed: id, Kept: id, Stale: s.Stale, TooOld: s.TooOld, Dormant: map[string]bool{}}
	for text := range s.subscriptions {
		r.Dormant[text] = true
	}
	return r
}

// afresh wraps a change of subscriptions, so that it does not see those that are dormant.
func (b *Broker) afresh(change func(*session, brokerlink.Filter) byte) func(*session, brokerlink.Filter) byte {
	return func(s *session, filter brokerlink.Filter) byte {
		if len(s.Dormant) > 0 {
			if next := b.facts.Now + resubscribeGap; s.Dormant[filter.Text] || next < s.resubscribeBy {
				s.resubscribeBy = next
			}
			b.endDormant(s, filter.Text)
			b.wake(s)
		}
		return change(s, filter)
	}
}

func (b *Broker) endDormant(s *session, text string) {
	if s.Dormant[text] {
		delete(s.Dormant, text)
		b.unsubscribe(s, brokerlink.Filter{Text: text})
		s.Kept = b.newID()
		b.touchTerms(s)
	}
}

func (b *Broker) endAllDormant(s *session) {
	for _, text := range slices.Sorted(maps.Keys(s.Dormant)) {
		b.endDormant(s, text)
	}
}

// awaitResubscription gives up on the dormant subscriptions once the client seems to have made all that it will.
func (b *Broker) awaitResubscription(s *session) {
	if b.facts.Now >= s.resubscribeBy {
		b.endAllDormant(s)
	} else if len(s.Dormant) > 0 {
		b.setTimer(s, s.resubscribeBy)
	}
}

// refit reports whether the client has a subscription for an item that was kept for it, and gives the item its options.
func (b *Broker) refit(s *session, it *item) (wanted bool) {
	if len(s.Dormant) == 0 && it.id > s.Kept {
		return true
	}
	message := b.messageIn(it)
	var fitted item
	consider := func(sub *subscription) {
		if sub != nil && sub.session == s && !s.Dormant[sub.Text] {
			fitted.widen(sub, &message)
			wanted = true
		}
	}
	if it.group != "" {
		consider(s.subscriptions[it.group])
	} else {
		b.routes.match(message.Topic, func(n *node) {
			b.store.effort += len(n.subscriptions)
			for _, sub := range n.subscriptions {
				consider(sub)
			}
		})
	}
	if wanted {
		it.qos, it.retain, it.identifiers = min(it.qos, fitted.qos), fitted.retain, fitted.identifiers
	}
	return wanted
}

// giveUpKept disposes of an item that refit has turned down, unless the client may yet subscribe to it.
func (b *Broker) giveUpKept(s *session, it *item) bool {
	if len(s.Dormant) > 0 {
		return false
	}
	if !b.bequeath(s, it) {
		b.dropItem(s, it, commandDropped, "it did not subscribe to them again after its host was lost")
	}
	return true
}
