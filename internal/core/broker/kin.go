package broker

import (
	"cmp"
	"iter"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Outputs that share a source are kin. Of the values that they have ready for one topic, the oldest is published first, so that an ON from one
// does not pass an OFF from another. See journal/bugs/broker-outputs-swap.md.

// findKin sorts the outputs into families, and marks the inputs that feed a family of several.
func (b *Broker) findKin() {
	g := b.program.Metadata().Graph
	// elder leads from each component that feeds an output towards the one that stands for its family.
	elder := map[int]int{}
	eldest := func(c int) int {
		for ; elder[c] != c; c = elder[c] {
			elder[c] = elder[elder[c]]
		}
		return c
	}
	outputs := slices.DeleteFunc(slices.Clone(b.ports), func(s *session) bool { return !g.IsOutbox(s.Port.stream) })
	for _, s := range outputs {
		g.Upstream(s.Port.component, func(c int) bool {
			_, seen := elder[c]
			if seen {
				c = eldest(c)
			}
			elder[c] = s.Port.component
			return !seen
		})
	}
	byEldest := map[int][]*session{}
	for _, s := range outputs {
		c := eldest(s.Port.component)
		byEldest[c] = append(byEldest[c], s)
	}
	b.families = nil
	for _, s := range b.ports {
		c := s.Port.component
		if family := byEldest[c]; family != nil {
			b.families = append(b.families, family)
		}
		_, feeds := elder[c]
		s.Port.forks = feeds && len(byEldest[eldest(c)]) > 1
	}
}

// tendPorts publishes what the outputs hold.
func (b *Broker) tendPorts() {
	for i, family := range b.families {
		for lane := range b.lanesOf(family) {
			if b.publishInOrder(lane); b.tired() { // The others go first in the next step.
				first := slices.Index(family, lane[0])
				b.families[i] = slices.Concat(family[first+1:], family[:first+1])
				b.families = slices.Concat(b.families[i+1:], b.families[:i+1])
				return
			}
		}
	}
}

// lanesOf sorts a family by the topics of their next values, so that a backlog holds up no other topic.
func (b *Broker) lanesOf(family []*session) iter.Seq[[]*session] {
	return func(yield func([]*session) bool) {
		if len(family) == 1 {
			yield(family)
			return
		}
		var topics []string
		lanes := map[string][]*session{}
		for _, s := range family {
			if b.hasReady(s.Port) {
				r := wire.NewReader(s.Port.chunks[0].Values)
				next, _ := readPublication(r.Bytes())
				if lanes[next.Topic] = append(lanes[next.Topic], s); len(lanes[next.Topic]) == 1 {
					topics = append(topics, next.Topic)
				}
			}
		}
		for _, topic := range topics {
			if !yield(lanes[topic]) {
				return
			}
		}
	}
}

// publishInOrder passes over an output that must wait, since the others may be what makes room.
func (b *Broker) publishInOrder(family []*session) {
	var next turns[int64]
	line := func(s *session) {
		if p := s.Port; b.hasReady(p) {
			next.add(firstOrigin(&p.chunks[0]).Corrected(&b.facts.View.Clock, p.chunks[0].Epoch).Time, s)
		}
	}
	for _, s := range family {
		line(s)
	}
	for len(next) > 0 && !b.tired() {
		if s := next.take(); b.publishNext(s) {
			line(s)
		}
	}
}

// turns has sessions in the order of their keys, and of their coming if those are equal. The next is last.
type turns[K cmp.Ordered] []turn[K]

type turn[K cmp.Ordered] struct {
	key K
	*session
}

func (ts *turns[K]) add(key K, s *session) {
	at, _ := slices.BinarySearchFunc(*ts, key, func(t turn[K], key K) int { return cmp.Compare(key, t.key) })
	*ts = slices.Insert(*ts, at, turn[K]{key, s})
}

func (ts *turns[K]) take() (s *session) {
	last := len(*ts) - 1
	s, *ts = (*ts)[last].session, (*ts)[:last]
	return s
}
