package broker

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Messages enter the program in the order in which they came, also between the inputs of a lineup, and with the times at which they did.
// See journal/bugs/broker-queues-have-no-time.md.

// mayAdvance reports whether an input has a first item that may enter now. A message that has waited only moves
// within the Body, so it needs no room. Retained ones are copied, and do.
func (b *Broker) mayAdvance(s *session) bool {
	if s.waiting.count == 0 {
		return false
	}
	it, _ := s.waiting.front()
	if b.program.Metadata().View.Held {
		return b.isAdmitted(&it)
	}
	return it.replay == "" || b.followed != b.program.Metadata().View || b.takes(s.Port) // Until the next step, the port may name another component.
}

// feedInputs moves what waits for the inputs to their inboxes.
func (b *Broker) feedInputs() {
	for i, l := range b.lineups {
		if !l.waits {
			continue
		}
		if b.feedInOrder(l); b.tired() { // The others go first in the next step.
			b.lineups = slices.Concat(b.lineups[i+1:], b.lineups[:i+1])
			return
		}
	}
}

func (b *Broker) feedInOrder(l *lineup) {
	type place struct {
		message uint64
		input   int
	}
	next := turns[place]{compare: func(x, y place) int { return cmp.Or(cmp.Compare(x.message, y.message), cmp.Compare(x.input, y.input)) }}
	line := func(s *session) {
		if b.mayAdvance(s) {
			it, _ := s.waiting.front()
			next.add(place{s.turnOf(&it), b.copyRank(s)}, s)
		}
	}
	for _, s := range l.inputs {
		line(s)
	}
	for len(next.all) > 0 && !b.tired() {
		s := next.take()
		if !b.advance(s) {
			break
		}
		b.touch(s)
		line(s)
	}
	l.waits = slices.ContainsFunc(l.inputs, func(s *session) bool { return s.waiting.count > 0 })
}

// copyRank orders the receivers of one message: its inputs take it in the program's order, whether or not it has waited.
// See journal/bugs/copies-change-places.md.
func (b *Broker) copyRank(s *session) int {
	if s.Port == nil {
		return -1
	}
	return s.Port.component
}

// turnOf is an item's id, or that of the next retained message for which it stands.
func (s *session) turnOf(it *item) uint64 {
	if it.replay != "" {
		return min(it.id, s.Port.nextRecited())
	}
	return it.id
}

// FedThrough is a time up to which every message for a component has entered that is about to. Its later timers must wait for the rest.
func (b *Broker) FedThrough(c int) int64 { return b.enteredThrough(c, b.mayAdvance) }

// Only mostForkedTurns messages of a step get times of their own, since each time takes room.
const mostForkedTurns = 64

// nextTurn returns the time at which an item enters. The program orders the values of different inputs only by their times,
// so each change of input takes at least a judge.TurnStep.
func (b *Broker) nextTurn(p *port, it *item) int64 {
	meta, at := b.program.Metadata(), b.facts.Stamp
	if it.arrived != (view.Noted{}) {
		at = min(at, meta.Corrected(it.arrived))
	}
	least := meta.Corrected(p.lineup.fedAt())
	if l := p.lineup; l.unnoted > 0 { // Each of those has taken at most one turn.
		least, l.unnoted, l.last = min(max(least, at)+judge.TurnStep*int64(l.unnoted), b.facts.Stamp), 0, nil
	}
	if p != p.lineup.last || p.forks && b.intake.turns < mostForkedTurns {
		least += judge.TurnStep
	}
	at = max(at, least)
	p.lineup.last, p.fedAt = p, view.Noted{At: at, Epoch: meta.View.Plan.Epoch}
	return at
}

// feed adds a message to an input's inbox.
func (b *Broker) feed(p *port, it *item) {
	in := &b.intake
	if in.message != it.id || in.values == nil {
		in.encode(it.id, b.messageIn(it))
	}
	size, turns := len(in.last), in.turns
	if in.add(p, b.nextTurn(p, it), int64(it.waited)) {
		b.store.effort += b.mostEffort() / stepFeeds
	} else if in.turns > turns {
		b.store.effort += b.mostEffort() / stepTurns
	}
	b.store.effort += size
	p.overdraft, p.fed = p.overdraft+size, p.fed+1
	b.hurry()
}
