package broker

import (
	"strings"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// retain replaces a topic's retained message, or deletes it if the payload is empty. It reports false, and changes
// nothing, if a full broker would have to grow. Its marks are stored after the item.
func (b *Broker) retain(message *brokerlink.Message, it *item, mark ...byte) bool {
	var old item
	stored := b.store.get(retainedTable, message.Topic)
	if len(stored) > 0 {
		old, _ = b.store.readItem(stored)
	}
	if len(message.Payload) > 0 && !b.mayRetainMore() && (len(stored) == 0 || it.size > max(old.size, copiedBytes)) {
		return false
	}
	if len(stored) > 0 {
		b.forgetRetained(message.Topic, stored, &old)
	}
	if len(message.Payload) > 0 {
		it.replaces = old.id
		b.store.hold(it)
		b.noteExpiry(it)
		b.store.insert(retainedTable, message.Topic, append(it.append(nil), mark...))
	}
	return true
}

func (b *Broker) forgetRetained(topic string, stored []byte, it *item) {
	b.store.release(it)
	b.store.remove(retainedTable, topic, len(stored))
}

// replay sends some of the retained messages that the first item of a session's queue stands for, and reports whether that was all.
func (b *Broker) replay(s *session, marker *item) (finished bool) {
	if s.Port != nil && s.replayFrom == "" { // One that an earlier release began by topic ends that way.
		return b.recite(s, marker)
	}
	if s.subscriptions[marker.replay] == nil {
		s.replayFrom = ""
		return true
	}
	s.replayFrom, finished = b.matchRetained(marker.replay, s.replayFrom, func(topic string, stored []byte) bool {
		return b.hasRoom(s, marker.qos) && b.sendRetained(s, marker, topic, stored)
	})
	if finished && s.Port != nil {
		b.noteHeard(s, heard{Filter: marker.replay})
	}
	return finished
}

// firstKeys is the size of a filter's first page.
const firstKeys = 4

// matchRetained offers the next page of the messages that match a filter, from a topic on, until one is not taken. It returns where to go on.
func (b *Broker) matchRetained(filter, from string, take func(topic string, stored []byte) bool) (next string, finished bool) {
	wildcard, count := strings.IndexAny(filter, "+#"), scanKeys
	if wildcard < 0 {
		stored := b.store.get(retainedTable, filter)
		return "", len(stored) == 0 || take(filter, stored)
	}
	if from == "" { // Most filters match few topics, or none.
		count = firstKeys
	}
	prefix := strings.TrimSuffix(filter[:wildcard], "/")
	pairs, next, more := b.store.scan(retainedTable, max(prefix, from), count)
	for _, pair := range pairs {
		switch topic := string(pair.Key); {
		case !strings.HasPrefix(topic, prefix):
			return "", true
		case mqtttopic.Overlap(filter, topic) && !take(topic, pair.Value):
			return topic, false
		}
	}
	return next, !more
}

// sendRetained passes over a message that is newer than the subscription, since that follows in the session's queue.
// It returns false if the message must wait for memory.
func (b *Broker) sendRetained(s *session, marker *item, topic string, stored []byte) bool {
	if len(stored) == 0 {
		return true
	}
	if it, mark := b.store.readItem(stored); b.expired(&it) {
		b.forgetRetained(topic, stored, &it)
	} else if marker.covers(&it, hasMark(mark, s.passedOverMark())) && b.mayRead(s, topic) && !s.hasHeard(topic, it.id, mark) {
		if !b.hasMemory(s, &it) {
			return false
		}
		it.qos, it.retain, it.identifiers = min(it.qos, marker.qos), true, marker.identifiers
		it.arrived = marker.arrived
		b.send(s, &it)
	}
	return true
}

// standsForRetained reports whether a message has replaced one that a replay may have yet to send. That happens once for each topic.
func (s *session) standsForRetained(it *item) bool {
	if it.replaces == 0 || it.replaces > s.lastReplay || s.waiting.count == 0 {
		return false
	}
	first, _ := s.waiting.front()
	return first.id <= s.lastReplay
}
