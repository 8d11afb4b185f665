package broker

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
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
	b.outputs = slices.DeleteFunc(slices.Clone(b.ports), func(s *session) bool { return !g.IsOutbox(s.Port.stream) })
	for _, s := range b.outputs {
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
	for _, s := range b.outputs {
		c := eldest(s.Port.component)
		byEldest[c] = append(byEldest[c], s)
	}
	b.families = nil
	for _, s := range b.ports {
		c := s.Port.component
		if family := byEldest[c]; family != nil {
			b.families = append(b.families, family)
			noteBeside(family, g.Kin)
		}
		_, feeds := elder[c]
		s.Port.forks = feeds && len(byEldest[eldest(c)]) > 1
		if p := s.Port; p.forks && p.topics == nil {
			p.topics = map[string]bool{}
			for i := range p.chunks {
				p.noteTopics(&p.chunks[i])
			}
		}
	}
}

func noteBeside(family []*session, kin shape.Kin) {
	outputs := make([]int, len(family))
	for i, s := range family {
		outputs[i] = s.Port.component
	}
	beside := kin.Beside(outputs)
	for _, s := range family {
		s.Port.beside = beside
	}
}

// tendPorts publishes what the outputs hold.
func (b *Broker) tendPorts() {
	for _, s := range b.outputs {
		s.Port.waits = false // One that this step does not get to is due in the next.
	}
	for i, family := range b.families {
		if !b.tired() && !slices.ContainsFunc(family, func(s *session) bool { return b.hasReady(s.Port) }) {
			continue
		}
		lanes := b.families[i : i+1]
		if len(family) > 1 {
			lanes = b.lanesOf(family)
		}
		var coming []underway
		if len(lanes) > 0 {
			coming = b.underwayTo(family)
		}
		for _, lane := range lanes {
			if b.publishInOrder(lane, coming) || b.tired() { // The others go first in the next step.
				first := slices.Index(family, lane[0])
				b.families[i] = slices.Concat(family[first+1:], family[:first+1])
				break
			}
		}
		if b.tired() {
			b.families = slices.Concat(b.families[i+1:], b.families[:i+1])
			return
		}
	}
}

// mostTopics bounds the topics of a family that each step goes through. An output with more than its share is wide.
const mostTopics = 1 << 14

// lanesOf sorts a family into outputs that have read values for a common topic, so that a backlog holds up no other.
// Wide outputs count as having one.
func (b *Broker) lanesOf(family []*session) (lanes [][]*session) {
	// elder leads from each output towards the first of its lane, and users has an output for each topic.
	elder, users := make([]int, len(family)), map[string]int{}
	eldest := func(i int) int {
		for ; elder[i] != i; i = elder[i] {
			elder[i] = elder[elder[i]]
		}
		return i
	}
	join := func(i, j int) {
		x, y := eldest(i), eldest(j)
		elder[max(x, y)] = min(x, y)
	}
	var wide []int
	for i, s := range family {
		switch elder[i] = i; {
		case !b.hasReady(s.Port):
		case len(s.Port.topics) > max(mostTopics/len(family), 1):
			wide = append(wide, i)
			join(i, wide[0])
		default:
			for topic := range s.Port.topics {
				if other, used := users[topic]; used {
					join(i, other)
				}
				users[topic] = i
			}
		}
	}
	for _, i := range wide {
		for topic, other := range users {
			if family[i].Port.topics[topic] {
				join(i, other)
			}
		}
	}
	places := map[int]int{}
	for i, s := range family {
		if len(s.Port.chunks) == 0 {
			continue
		}
		if eldest(i) == i {
			places[i], lanes = len(lanes), append(lanes, nil)
		}
		lanes[places[eldest(i)]] = append(lanes[places[eldest(i)]], s)
	}
	return lanes
}

// noteTopics follows the reading of a chunk.
func (p *port) noteTopics(chunk *record.Chunk) {
	if p.topics == nil {
		return
	}
	for value := range wire.Each(chunk.Values) {
		message, _ := readPublication(value)
		p.topics[message.Topic] = true
	}
}

// readsOn is hasReady for an output in a lane. It also reports whether that has come to other topics, and so may belong to another.
func (b *Broker) readsOn(p *port) (ready, strays bool) {
	if len(p.chunks) > 0 {
		return true, false
	}
	before := p.topics
	ready = b.hasReady(p)
	for topic := range p.topics {
		strays = strays || !before[topic]
	}
	return ready, strays
}

// publishInOrder passes over an output that must wait, since the others may be what makes room. Only its kin wait with it.
// It leaves the rest to the next step once the lanes may have changed, and reports that.
func (b *Broker) publishInOrder(lane []*session, coming []underway) (changed bool) {
	next := turns[record.Origin]{compare: func(x, y record.Origin) int { return x.Compare(&y) }}
	line := func(s *session) {
		p := s.Port
		ready, strays := b.readsOn(p)
		if changed = changed || strays; ready {
			next.add(b.originOf(&p.chunks[0]), s)
		}
	}
	for _, s := range lane {
		line(s)
	}
	var left []underway
	for len(next.all) > 0 && !b.tired() && !changed {
		s := next.take()
		p := s.Port
		p.awaits, p.follows = b.olderThanNext(p, left)
		if p.waits = p.follows; !p.follows {
			p.awaits, p.waits = b.olderThanNext(p, coming)
		}
		if !p.waits && b.publishNext(s) {
			line(s)
		} else {
			left = append(left, underway{b.originOf(&p.chunks[0]), p.component, p.component, false})
		}
	}
	return changed
}

// turns has sessions in the order of their keys, and of their coming if those are equal. The next is last.
type turns[K any] struct {
	compare func(x, y K) int
	all     []turn[K]
}

type turn[K any] struct {
	key K
	*session
}

func (ts *turns[K]) add(key K, s *session) {
	at, _ := slices.BinarySearchFunc(ts.all, key, func(t turn[K], key K) int { return ts.compare(key, t.key) })
	ts.all = slices.Insert(ts.all, at, turn[K]{key, s})
}

func (ts *turns[K]) take() (s *session) {
	last := len(ts.all) - 1
	s, ts.all = ts.all[last].session, ts.all[:last]
	return s
}
