package broker

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

// The program is the one subscriber that publishers wait for, as its other inputs' senders do. A client that floods an
// input which is behind, or a log that a holder cannot follow, is read more slowly.

// flood is how much a session has sent to inputs that are behind, since some moment.
type flood struct {
	weight int
	since  time.Duration
}

// rest is a connection that its listener has been told not to read, because of an input or, if that is nil, a holder.
type rest struct {
	publisher, input *session
}

func (b *Broker) isBehind(input *session) bool {
	if input == nil {
		return b.program.Lagging()
	}
	return !input.Ended && b.program.Behind(input.Port.component)
}

// pace follows a client's message into the log, and then to each input.
func (b *Broker) pace(from, input *session, it *item) {
	if from.listener == nil || from.Former != nil || !b.isBehind(input) {
		return
	}
	if b.facts.Now >= from.flood.since+brokerlink.LongestRest {
		from.flood = flood{since: b.facts.Now}
	}
	if from.flood.weight += it.weight(); from.flood.weight < floodBytes {
		return
	}
	from.flood.weight = 0
	b.reply(from, brokerlink.Rest, 0)
	if r := (rest{from, input}); !slices.Contains(b.rests, r) {
		b.rests = append(b.rests, r)
	}
}

func (b *Broker) isOver(r rest) bool {
	return r.publisher.listener == nil || !b.isBehind(r.input)
}

// endRests lets publishers go on once their inputs have caught up.
func (b *Broker) endRests() {
	b.rests = slices.DeleteFunc(b.rests, func(r rest) bool {
		over := b.isOver(r)
		if over && r.publisher.listener != nil {
			b.reply(r.publisher, brokerlink.Resume, 0)
		}
		return over
	})
}

// takes reports whether an input's inbox may have more values now. That of a full Body still takes a little.
func (b *Broker) takes(p *port) bool {
	if b.program.Takes(p.component) {
		p.overdraft = 0
		return true
	}
	return !b.program.Metadata().View.Held && p.overdraft < passingBytes
}
