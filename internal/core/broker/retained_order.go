package broker

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// Retained messages are stored by topic, but must enter the program in the order of their saving. So an input first looks
// through all that its new filters match, and then takes the oldest. See journal/bugs/broker-replay-order.md.

// recital is what an input has found. Only how far it has come is stored, so a new leader looks again.
type recital struct {
	// filters came with one deploy. unseen has those that are still to be looked through, the first from this topic on.
	filters, unseen []string
	from            string
	// last is the id of the last of their replays.
	last uint64
	// found is in order of id once none is unseen.
	found []retainedAt
}

type retainedAt struct {
	id    uint64
	topic string
}

// All inputs together keep about mostFound topics in memory, and each may keep leastFound.
const mostFound, leastFound = 1 << 17, 1 << 10

func (h *heard) isOwed() bool { return h.From != 0 && h.Until == 0 && !mqtttopic.Shared(h.Filter) }

// recites reports whether a session gets the messages of a replay in that way. One that began at version 4, or has too many, goes by topic.
func (b *Broker) recites(s *session, marker *item) bool {
	return s.Port != nil && s.replayFrom == "" && marker.id > s.Port.byTopicThrough
}

// nextRecited returns the id of the message that an input is to get next, or 0 if it has yet to look or has no more.
func (p *port) nextRecited() uint64 {
	if r := p.recital; r != nil && len(r.unseen) == 0 && len(r.found) > 0 {
		return r.found[0].id
	}
	return 0
}

// recite looks further, or sends one message, for the filters that came with a marker. It reports whether nothing is left.
func (b *Broker) recite(s *session, marker *item) (finished bool) {
	p := s.Port
	switch r := p.recital; {
	case r == nil:
		p.recital = newRecital(s, marker)
	case len(r.unseen) > 0:
		b.lookFurther(s, r)
	case len(r.found) > 0:
		b.reciteOne(s, marker, r.found[0])
		r.found = r.found[1:]
	default:
		for _, text := range r.filters {
			b.noteHeard(s, heard{Filter: text})
		}
		p.recital = nil
		return true
	}
	return false
}

// newRecital leaves out the filters of a later deploy, whose messages must not pass those that wait in between.
func newRecital(s *session, marker *item) *recital {
	r := &recital{last: marker.id}
	if !slices.ContainsFunc(s.Port.Heard, func(h heard) bool { return h.isOwed() }) {
		return r
	}
	for _, it := range s.waiting.upTo(len(s.Port.Heard)) {
		if it.replay == "" || it.arrived != marker.arrived {
			break
		}
		r.last = it.id
	}
	for _, h := range s.Port.Heard {
		if r.serves(&h) {
			r.filters = append(r.filters, h.Filter)
		}
	}
	r.unseen = r.filters
	return r
}

// serves reports whether a filter is one of the recital's. Each takes the id after that of its replay.
func (r *recital) serves(h *heard) bool { return h.isOwed() && h.From <= r.last+1 }

func (b *Broker) lookFurther(s *session, r *recital) {
	var finished bool
	r.from, finished = b.matchRetained(r.unseen[0], r.from, func(topic string, stored []byte) bool {
		if it, mark := b.store.readItem(stored); !s.hasHeard(topic, it.id, mark) {
			r.found = append(r.found, retainedAt{it.id, topic})
		}
		return true
	})
	if finished {
		r.unseen = r.unseen[1:]
	}
	switch {
	case len(r.found) > leastFound && b.countFound() > mostFound:
		s.Port.recital, s.Port.byTopicThrough = nil, r.last
	case len(r.unseen) == 0:
		slices.SortFunc(r.found, func(x, y retainedAt) int { return cmp.Or(cmp.Compare(x.id, y.id), strings.Compare(x.topic, y.topic)) })
		r.found = slices.Compact(r.found)
	}
}

func (b *Broker) countFound() (count int) {
	for _, s := range b.ports {
		if r := s.Port.recital; r != nil {
			count += len(r.found)
		}
	}
	return count
}

// reciteOne passes over a message that has been replaced since the look, as sendRetained does.
func (b *Broker) reciteOne(s *session, marker *item, next retainedAt) {
	b.sendRetained(s, &item{id: next.id + 1, arrived: marker.arrived}, next.topic, b.store.get(retainedTable, next.topic))
	for i := range s.Port.Heard {
		if h := &s.Port.Heard[i]; s.Port.recital.serves(h) && mqtttopic.Overlap(h.Filter, next.topic) {
			h.Through = max(h.Through, next.id)
		}
	}
	b.touchTerms(s)
}
