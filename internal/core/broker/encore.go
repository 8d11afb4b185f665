package broker

import (
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A replay passes over a topic that has been replaced, since the new message follows. But one at QoS 0 is not kept for a client
// that is away. So on its return, each replay that it had not finished gets an encore, which sends what was retained
// in that way meanwhile. See journal/bugs/broker-replay-skips-replaced-topic.md.

// noteUnkept follows a message that an absent session does not get.
func (b *Broker) noteUnkept(s *session, it *item) {
	if s.EncoreFrom == 0 && it.group == "" && b.isAtVersion5() && s.standsForRetained(it) {
		s.EncoreFrom = it.id
		b.touchTerms(s)
	}
}

// queueEncores follows the return of a client.
func (b *Broker) queueEncores(s *session) {
	if s.EncoreFrom == 0 {
		return
	}
	seen := map[string]bool{}
	for _, it := range s.waiting.upTo(maxSifted) {
		if sub := s.subscriptions[it.replay]; sub != nil && it.id > s.Renewed && !seen[it.replay] && b.hasRoomForMarker(s) {
			seen[it.replay] = true
			bound := wire.AppendUints(nil, s.EncoreFrom)
			b.enqueue(s, &item{id: b.newID(), replay: sub.Text, qos: sub.QoS, identifiers: appendIdentifier(nil, &sub.Filter), size: len(bound), message: bound})
		}
	}
}

// covers reports whether a replay stands for a retained message.
func (it *item) covers(retained *item) bool {
	if retained.id >= it.id || it.size == 0 {
		return retained.id < it.id
	}
	r := wire.NewReader(it.message)
	return retained.id >= r.Uint() && min(retained.qos, it.qos) == 0
}
