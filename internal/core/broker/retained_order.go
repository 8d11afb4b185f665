package broker

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// Retained messages are stored by topic, but must enter the program in the order of their saving. So an input first looks
// through all that its new filters match, and then takes the oldest. If they do not all fit, it looks again for the rest.
// See journal/bugs/broker-replay-order.md.

// recital is what an input has found. Only how far it has come is stored, so a new leader looks again.
type recital struct {
	// filters came with one deploy. unseen has those that are still to be looked through, the first from this topic on.
	filters, unseen []string
	from            string
	// last is the id of the last of their replays.
	last uint64
	// found is in order of id once none is unseen. Unless upTo is 0, later messages had no room, and need another look.
	found []retainedAt
	upTo  uint64
}

type retainedAt struct {
	id    uint64
	topic string
}

// All inputs together keep about mostFound topics in memory, and a few times as many while they look.
const mostFound = 1 << 17

func (h *heard) isOwed() bool { return h.From != 0 && h.Until == 0 && !mqtttopic.Shared(h.Filter) }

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
	case r.upTo != 0:
		r.unseen, r.found, r.upTo = r.filters, nil, 0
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
		it, marks := b.store.readItem(stored)
		if (r.upTo == 0 || it.id <= r.upTo) && !s.hasHeard(topic, it.id, marks) {
			r.found = append(r.found, retainedAt{it.id, topic})
		}
		return true
	})
	if finished {
		r.unseen = r.unseen[1:]
	}
	room := b.roomToFind(r)
	if len(r.unseen) > 0 && len(r.found) < 2*room {
		return
	}
	slices.SortFunc(r.found, func(x, y retainedAt) int { return cmp.Compare(x.id, y.id) })
	r.found = slices.Compact(r.found)
	if len(r.found) > room {
		r.upTo, r.found = r.found[room-1].id, slices.Clone(r.found[:room])
	}
}

// roomToFind is what the other recitals leave of mostFound, or an equal share if that is more.
func (b *Broker) roomToFind(own *recital) int {
	left, recitals := mostFound, 1
	for _, s := range b.ports {
		if r := s.Port.recital; r != nil && r != own {
			left, recitals = left-len(r.found), recitals+1
		}
	}
	return max(left, mostFound/recitals, 1)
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
