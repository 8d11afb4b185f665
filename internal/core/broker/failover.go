package broker

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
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
}

// lostWithHost reports whether a connection that has broken was probably cut off by a failover: its client has moved
// to another host, or its own has only just come back.
func (b *Broker) lostWithHost(s *session) bool {
	return s.Successor != nil && s.Successor.Fence.Listener != s.Fence.Listener || b.facts.Now < s.listener.shakyUntil
}

// awaited reports whether a session's client is expected back from a failover.
func (b *Broker) awaited(s *session) bool {
	return s.Stranded && !s.Outdated && !b.hasPassed(s, strandedSeconds)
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
		b.reports = append(b.reports, fmt.Sprintf("%s: may have missed %s at QoS 0, sent just before its connection was lost with its host", s.describe(), messages(s.unsure)))
	}
}

// renew makes a stranded session look like a clean one, but keeps its messages.
func (b *Broker) renew(s *session) renewal {
	for i, it := range s.flight.all() {
		st := s.stages[i] &^ owed
		if st == sent && it.qos == 2 { // The client has forgotten its identifiers, and could not tell a repeat.
			b.drop(s, "for it, because it had not confirmed them at QoS 2 and came back with a clean session; it may have got them")
		}
		if st == released || it.qos == 2 {
			s.setStage(i, done)
		}
	}
	s.land()
	s.unreleased, s.replayFrom = nil, ""
	id := b.newID()
	r := renewal{Renewed: id, Kept: id, Stale: s.Stale, Dormant: map[string]bool{}}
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
	message, _ := brokerlink.DecodeMessage(b.store.messageOf(it))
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
		it.qos, it.identifiers = min(it.qos, fitted.qos), fitted.identifiers
	}
	return wanted
}

// giveUpKept disposes of an item that refit has turned down, unless the client may yet subscribe to it.
func (b *Broker) giveUpKept(s *session, it *item) bool {
	if len(s.Dormant) > 0 {
		return false
	}
	if !b.passOn(s, it) {
		b.drop(s, "for it, because it did not subscribe to them again after its host was lost")
	}
	return true
}

// Many clients take a new id for each connection. The sign that such a device is back is then that a later connection has the very same will.

func willKey(s *session) string { return s.User + "\x00" + string(s.Will) }

// noteWill remembers a connected session if it is the latest with its will.
func (b *Broker) noteWill(s *session) {
	if s.Will == nil || !s.connected() {
		return
	}
	if other := b.wills[willKey(s)]; other == nil || other.SavedFrom <= s.SavedFrom {
		b.wills[willKey(s)] = s
	}
}

func (b *Broker) forgetWill(s *session) {
	if s.Will != nil && b.wills[willKey(s)] == s {
		delete(b.wills, willKey(s))
	}
}

// isBackElsewhere reports whether a session's will would show a device as offline that has connected again since, at another host or after a failover.
// A will that is not retained may be one that many devices share, so it is withheld only just after a failover.
func (b *Broker) isBackElsewhere(s *session, will *brokerlink.Message) bool {
	twin := b.wills[willKey(s)]
	if twin == nil || twin.Fence.Listener == s.LastListener && !s.Stranded || twin.SavedFrom <= s.SavedFrom {
		return false
	}
	return will.Retain || s.Stranded && twin.Newcomer && b.until(twin.Since) > b.until(s.Since)-ListenerGrace-time.Second
}
