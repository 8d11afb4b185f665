package broker

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A replay passes over a topic that has been replaced, since the new message follows. But one at QoS 0 is not kept for a client
// that is away. So on its return, each replay that it had not finished gets an encore, which sends what was retained
// in that way meanwhile. See journal/bugs/broker-replay-skips-replaced-topic.md.

// noteUnkept follows a message that an absent session does not get.
func (b *Broker) noteUnkept(s *session, it *item) {
	if s.EncoreFrom == 0 && it.group == "" && s.standsForRetained(it) {
		s.EncoreFrom = it.id
		b.touchTerms(s)
	}
}

// noteOvertaking follows a message for a session. If that is to wait in front of an encore, the encore passes over
// the topic's older retained message, so that the client does not end on it.
func (b *Broker) noteOvertaking(s *session, topic string, it *item) {
	if s.EncoreFrom == 0 || !b.wants(s, it.qos) {
		return
	}
	if stored := b.store.get(retainedTable, topic); len(stored) > 0 {
		if old, marks := b.store.readItem(stored); old.id >= s.EncoreFrom && old.id < it.id && !hasMark(marks, s.passedOverMark()) {
			b.store.replace(retainedTable, topic, wire.AppendUints(slices.Clip(stored), s.passedOverMark()))
		}
	}
}

// queueEncores follows the return of a client.
func (b *Broker) queueEncores(s *session) {
	if s.EncoreFrom == 0 || s.waiting.count == 0 {
		return
	}
	first, _ := s.waiting.front() // Whatever is ahead of a replay has a lower id.
	byReplay := func(x, y *subscription) int { return cmp.Compare(x.Replay, y.Replay) }
	for _, sub := range slices.SortedFunc(maps.Values(s.subscriptions), byReplay) {
		if sub.Replay >= first.id && sub.Replay > s.Renewed && b.hasRoomForMarker(s) {
			b.queueReplay(sub, wire.AppendUints(nil, s.EncoreFrom))
			b.storeSubscription(sub)
		}
	}
}

// covers reports whether a replay stands for a retained message.
func (it *item) covers(retained *item, overtaken bool) bool {
	if retained.id >= it.id || it.size == 0 {
		return retained.id < it.id
	}
	r := wire.NewReader(it.message)
	return retained.id >= r.Uint() && min(retained.qos, it.qos) == 0 && !overtaken
}
