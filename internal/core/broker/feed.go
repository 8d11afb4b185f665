package broker

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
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
	next := turns[uint64]{compare: cmp.Compare[uint64]}
	line := func(s *session) {
		if b.mayAdvance(s) {
			it, _ := s.waiting.front()
			next.add(s.turnOf(&it), s)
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

// turnOf is an item's id, or that of the next retained message for which it stands.
func (s *session) turnOf(it *item) uint64 {
	if it.replay != "" {
		return min(it.id, s.Port.nextRecited())
	}
	return it.id
}

// FedThrough is a time up to which every message for a component has entered that is about to. Its later timers must wait for the rest.
func (b *Broker) FedThrough(c int) int64 { return b.enteredThrough(c, b.mayAdvance) }

// Only mostForkedFeeds messages of a step get times of their own, since each then takes the room of a chunk.
const mostForkedFeeds = 64

// feedFor returns the step's feed that an item joins. The program orders the values of different inputs only by their times,
// so each change of input takes at least a judge.TurnStep.
func (b *Broker) feedFor(p *port, it *item) *record.BrokerFeed {
	meta := b.program.Metadata()
	next := record.BrokerFeed{Inbox: p.stream, Time: b.facts.Stamp, Age: int64(it.waited)}
	if it.arrived != (view.Noted{}) {
		next.Time = min(next.Time, meta.Corrected(it.arrived))
	}
	least := meta.Corrected(p.lineup.fedAt())
	if l := p.lineup; l.unnoted > 0 { // Each of those has taken at most one turn.
		least, l.unnoted = min(max(least, next.Time)+judge.TurnStep*int64(l.unnoted), b.facts.Stamp), 0
	}
	if p != p.lineup.last || p.forks && len(b.feeds) < mostForkedFeeds {
		least += judge.TurnStep
	}
	next.Time = max(next.Time, least)
	p.lineup.last, p.fedAt = p, view.Noted{At: next.Time, Epoch: meta.View.Plan.Epoch}
	if n := len(b.feeds); n == 0 || b.feeds[n-1].Inbox != next.Inbox || b.feeds[n-1].Time != next.Time || b.feeds[n-1].Age != next.Age {
		b.feeds = append(b.feeds, next)
		b.store.effort += b.mostEffort() / stepFeeds
	}
	return &b.feeds[len(b.feeds)-1]
}

// feed adds a message to an input's inbox, as a value of the type shape.BrokerInbox.
func (b *Broker) feed(p *port, it *item) {
	message := b.messageIn(it)
	const null, present = 0, 1 // how an optional field starts
	value := wire.Borrow()
	switch {
	case len(message.Payload) > shape.MaxPayloadBytes:
		value = wire.AppendBytes(wire.AppendBool(append(value, null, present), true), "")
	case utf8.Valid(message.Payload):
		value = wire.AppendBytes(append(value, null, null), message.Payload)
	default:
		value = wire.AppendBytes(append(wire.AppendBytes(append(value, present), message.Payload), null), "")
	}
	value = wire.AppendBytes(append(value, present), message.Topic)
	if b.fed == nil {
		b.fed = wire.Borrow()
	}
	last := b.feedFor(p, it)
	start := len(b.fed) - len(last.Values)
	b.fed = wire.AppendBytes(b.fed, value)
	last.Values, last.Count = b.fed[start:], last.Count+1
	b.store.effort += len(value)
	p.overdraft, p.fed = p.overdraft+len(value), p.fed+1
	wire.GiveBack(value)
	b.hurry()
}
