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
	// unseen has the filters that are still to be looked through, the first from this topic on.
	unseen []string
	from   string
	// found is in order of id once none is. If partial is set, later ones have been left to another look.
	found   []retainedAt
	partial bool
	// most is how many it may keep, or 0 while it has few.
	most int
}

type retainedAt struct {
	id    uint64
	topic string
}

// All inputs together keep about mostFound topics in memory, and each may keep leastFound.
const mostFound, leastFound = 1 << 17, 1 << 10

func (h *heard) isOwed() bool { return h.From != 0 && h.Until == 0 && !mqtttopic.Shared(h.Filter) }

// recites reports whether a session gets its retained messages in that way. One that began at version 4 goes on by topic.
func (b *Broker) recites(s *session) bool {
	return s.Port != nil && s.replayFrom == "" && b.isAtVersion5()
}

// nextRecited returns the id of the message that an input is to get next, or 0 if it has yet to look or has no more.
func (p *port) nextRecited() uint64 {
	if r := p.recital; r != nil && len(r.unseen) == 0 && len(r.found) > 0 {
		return r.found[0].id
	}
	return 0
}

// recite looks further, or sends one message, for all of an input's new filters. It reports whether nothing is left.
func (b *Broker) recite(s *session, marker *item) (finished bool) {
	p := s.Port
	switch r := p.recital; {
	case r == nil:
		p.recital = &recital{unseen: p.owedFilters()}
	case len(r.unseen) > 0:
		b.lookFurther(s, r)
	case len(r.found) > 0:
		b.reciteOne(s, marker, r.found[0])
		r.found = r.found[1:]
	case r.partial:
		p.recital = nil
	default:
		for _, text := range p.owedFilters() {
			b.noteHeard(s, heard{Filter: text})
		}
		p.recital = nil
		return true
	}
	return false
}

func (p *port) owedFilters() (filters []string) {
	for _, h := range p.Heard {
		if h.isOwed() {
			filters = append(filters, h.Filter)
		}
	}
	return filters
}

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
	if r.most == 0 && len(r.found) > leastFound {
		r.most = b.spareFound() / 2
	}
	if most := max(r.most, leastFound); len(r.unseen) == 0 || len(r.found) > 2*most {
		slices.SortFunc(r.found, func(x, y retainedAt) int { return cmp.Or(cmp.Compare(x.id, y.id), strings.Compare(x.topic, y.topic)) })
		if r.found = slices.Compact(r.found); len(r.found) > most {
			r.found, r.partial = r.found[:most], true
		}
	}
}

func (b *Broker) spareFound() int {
	spare := mostFound
	for _, s := range b.ports {
		if r := s.Port.recital; r != nil {
			spare -= r.most
		}
	}
	return max(spare, 2*leastFound)
}

// reciteOne passes over a message that has been replaced since the look, as sendRetained does.
func (b *Broker) reciteOne(s *session, marker *item, next retainedAt) {
	b.sendRetained(s, &item{id: next.id + 1, arrived: marker.arrived}, next.topic, b.store.get(retainedTable, next.topic))
	for i := range s.Port.Heard {
		if h := &s.Port.Heard[i]; h.isOwed() && mqtttopic.Overlap(h.Filter, next.topic) {
			h.Through = max(h.Through, next.id)
		}
	}
	b.touchTerms(s)
}
