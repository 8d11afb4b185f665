package broker

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Only a component that has values from two inputs can tell in which order they entered. So messages line up only
// among such inputs, and a long replay holds up no other. See journal/bugs/broker-replay-order.md.

// lineup has inputs whose values can meet.
type lineup struct {
	inputs []*session
	// waits is set if any of them may have a queue, which no message for another may pass.
	waits bool
	// last had the latest message, unless it is nil.
	last *port
	// unnoted counts the messages that have entered since their times were last stored, as under a leader of 3b4e5495.
	unnoted uint64
}

// fedAt is the time of that message.
func (l *lineup) fedAt() view.Noted {
	if l.last == nil {
		return view.Noted{}
	}
	return l.last.fedAt
}

// noteTurns has the step store how far the times of each lineup with a queue have come. They run ahead of the arrivals,
// so a new leader that went by those alone would date the rest of the queue before what has entered.
func (b *Broker) noteTurns() {
	counts := b.inputsWait() // A deploy may join any input to one that has a queue.
	for _, l := range b.lineups {
		if !l.waits {
			l.unnoted = 0
		}
		for _, s := range l.inputs {
			var turn view.Noted
			if l.waits {
				turn = s.Port.fedAt
			}
			if s.HeardAt != turn {
				s.HeardAt = turn
				b.touchTerms(s)
			}
			if counts && l.unnoted == 0 && s.landed != b.entered(s.Port) {
				s.landed = b.entered(s.Port)
				b.touch(s)
			}
		}
	}
}

// entered counts all the messages that an input has had, with those of this step.
func (b *Broker) entered(p *port) uint64 {
	return b.program.Metadata().Flows[p.stream].Head + p.fed
}

// hasEarlierQueue reports whether an input's next item is one that an earlier leader has left.
func (b *Broker) hasEarlierQueue(s *session) bool {
	if s.waiting.count == 0 {
		return false
	}
	it, _ := s.waiting.front()
	return it.id <= b.firstID
}

// findLineups sorts the inputs into lineups.
func (b *Broker) findLineups() {
	meta := b.program.Metadata()
	b.lineups = nil
	// reached has, for each component, an input whose values come to it.
	reached := make([]*port, len(meta.Graph.Nodes))
	for _, s := range b.ports {
		if !meta.Graph.IsInbox(s.Port.stream) {
			continue
		}
		own := &lineup{inputs: []*session{s}, waits: true}
		s.Port.lineup, b.lineups = own, append(b.lineups, own)
		for _, other := range reach(meta.Graph, s.Port, reached) {
			own.absorb(other.lineup)
		}
	}
	b.lineups = slices.DeleteFunc(b.lineups, func(l *lineup) bool { return len(l.inputs) == 0 })
	for _, l := range b.lineups {
		inherited := slices.ContainsFunc(l.inputs, b.hasEarlierQueue)
		for _, s := range l.inputs {
			if inherited {
				l.unnoted += max(b.entered(s.Port), s.landed) - s.landed
			}
			if l.last == nil || meta.Corrected(s.Port.fedAt) > meta.Corrected(l.last.fedAt) {
				l.last = s.Port
			}
		}
	}
}

// reach marks the components that an input's values come to, and returns the inputs that had marked some of them.
func reach(g *graph.Graph, input *port, reached []*port) (met []*port) {
	for next := []int{input.component}; len(next) > 0; next = next[1:] {
		c := next[0]
		if reached[c] != nil {
			met = append(met, reached[c])
			continue
		}
		reached[c] = input
		for stream := g.Nodes[c].Out; stream < g.Nodes[c].Out+g.Nodes[c].Outs; stream++ {
			for _, edge := range g.Streams[stream].Readers {
				next = append(next, g.Edges[edge].Reader)
			}
		}
	}
	return met
}

func (l *lineup) absorb(other *lineup) {
	if other == l {
		return
	}
	for _, s := range other.inputs {
		s.Port.lineup = l
	}
	l.inputs, other.inputs = append(other.inputs, l.inputs...), nil
}

// inputsWait reports whether any input may have a queue, as each may until the first step.
func (b *Broker) inputsWait() bool {
	return b.followed == nil || slices.ContainsFunc(b.lineups, func(l *lineup) bool { return l.waits })
}
