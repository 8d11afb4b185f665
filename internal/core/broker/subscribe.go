package broker

import (
	"encoding/json"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// eachFilter answers a SUBSCRIBE or an UNSUBSCRIBE with the code that apply gives for each of its filters.
func (b *Broker) eachFilter(s *session, e brokerlink.Event, answer brokerlink.OrderKind, apply func(*session, brokerlink.Filter) byte) bool {
	var filters []brokerlink.Filter
	if json.Unmarshal(e.Body, &filters) != nil {
		return false
	}
	codes := make([]byte, len(filters))
	for i, filter := range filters {
		codes[i] = apply(s, filter)
	}
	b.reply(s, answer, e.Packet, codes...)
	b.catchUp(s) // so that, given room, the retained messages are those of this moment
	return true
}

func validFilter(filter brokerlink.Filter) bool {
	topics := mqtttopic.Unshared(filter.Text)
	if group := strings.TrimSuffix(filter.Text, topics); group != "" && (filter.NoLocal || group == "$share//" || strings.ContainsAny(group, "+#")) {
		return false
	}
	return filter.QoS <= 2 && filter.RetainHandling <= brokerlink.RetainedNever && mqtttopic.ValidFilter(topics)
}

func (b *Broker) subscribe(s *session, filter brokerlink.Filter) (code byte) {
	earlier, size := s.subscriptions[filter.Text], routeBytes(filter.Text)
	replays := !mqtttopic.Shared(filter.Text) &&
		(filter.RetainHandling == brokerlink.RetainedAlways || filter.RetainHandling == brokerlink.RetainedIfNew && earlier == nil)
	switch {
	case !validFilter(filter):
		return brokerlink.InvalidFilter
	case !b.mayRead(s, filter.Text):
		return b.permit(s, filter.Text, false)
	case earlier != nil:
		earlier.Filter = filter
	case s.routeBytes+size > maxSessionRouteBytes || s.Port == nil && b.routeBytes+size > maxRouteBytes: // Clients must not deafen the program.
		return brokerlink.QuotaExceeded
	default:
		b.addRoute(&subscription{Filter: filter, session: s})
	}
	sub := s.subscriptions[filter.Text]
	if replays {
		b.queueReplay(sub, nil)
	}
	b.storeSubscription(sub)
	return filter.QoS
}

// queueReplay has a subscription's retained messages follow what waits. Only an encore has a bound.
func (b *Broker) queueReplay(sub *subscription, bound []byte) {
	sub.Replay = b.newID()
	marker := item{id: sub.Replay, replay: sub.Text, qos: sub.QoS, size: len(bound), message: bound}
	marker.identifiers = appendIdentifier(nil, &sub.Filter)
	b.enqueue(sub.session, &marker)
}

func (b *Broker) storeSubscription(sub *subscription) {
	b.store.replace(subscriptionTable, numberKey(sub.session.id)+sub.Text, wire.MustJSON(sub))
}

func (b *Broker) addRoute(sub *subscription) {
	s, size := sub.session, routeBytes(sub.Text)
	s.subscriptions[sub.Text], s.routeBytes, b.routeBytes = sub, s.routeBytes+size, b.routeBytes+size
	b.routes.add(sub)
}

func (b *Broker) unsubscribe(s *session, filter brokerlink.Filter) (code byte) {
	sub, size := s.subscriptions[filter.Text], routeBytes(filter.Text)
	if sub == nil {
		return brokerlink.NoSubscription
	}
	delete(s.subscriptions, sub.Text)
	s.routeBytes, b.routeBytes = s.routeBytes-size, b.routeBytes-size
	b.routes.remove(sub, levelsOf(sub.Text))
	b.store.replace(subscriptionTable, numberKey(s.id)+sub.Text, nil)
	if mqtttopic.Shared(sub.Text) {
		b.noteLeaver(s)
	}
	return brokerlink.Success
}

func appendIdentifier(identifiers []byte, filter *brokerlink.Filter) []byte {
	if filter.Identifier == 0 {
		return identifiers
	}
	return wire.AppendUints(identifiers, filter.Identifier)
}
