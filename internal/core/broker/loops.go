package broker

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// In a full Body an output waits for its subscribers, unless its own backlog may be what keeps one of them full.
// See journal/bugs/broker-output-waits-for-itself.md.

// jam is what the broker has learnt since an output first met a full input. It ends when the Body has room.
type jam struct {
	since view.Noted
	hops  []hop
	// circlingFrom is what the Body stored when messages were first seen to go round, or 0.
	circlingFrom int64
	passed       map[*port]passed
	trails
}

// passed counts the values that an output has published during a jam, and those of them that are older than it.
type passed struct{ all, old int }

func (b *Broker) isFresh(output *port) bool { return b.until(output.born) >= b.until(b.jam.since) }

// notePassed counts an output's value in hand, if there is a jam.
func (b *Broker) notePassed(output *port) {
	if len(b.jam.hops) == 0 {
		return
	}
	if b.jam.passed == nil {
		b.jam.passed = map[*port]passed{}
	}
	count := b.jam.passed[output]
	if count.all++; !b.isFresh(output) {
		count.old++
	}
	b.jam.passed[output] = count
}

// followsBacklog reports whether an output may be only a later step on the way of a backlog that has been published towards it.
// Such a step has about as many values as the backlog. Half as many again allows for those that were under way when the jam began.
func (b *Broker) followsBacklog(output *port, feeders map[int]bool) bool {
	return slices.ContainsFunc(b.jam.hops, func(h hop) bool {
		return feeders[h.input.component] && b.jam.passed[h.output].old*3/2 > b.jam.passed[output].all
	})
}

// appendJam encodes what the next leader needs, so that an election does not give a growing loop another turn.
func (b *Broker) appendJam(totals []byte) []byte {
	if b.jam.since == (view.Noted{}) {
		return totals
	}
	return wire.AppendInt(wire.AppendInt(wire.AppendUints(totals, b.jam.since.Epoch), b.jam.since.At), b.jam.circlingFrom)
}

func (j *jam) read(totals *wire.Reader) {
	if totals.More() {
		j.since, j.circlingFrom = view.Noted{Epoch: totals.Uint(), At: totals.Int()}, totals.Int()
	}
}

// hop is a way from an output to a full input. Topics are computed, so one is known only once it has been tried.
type hop struct {
	output, input *port
	// fresh is set for a value that has entered the program during the jam. Only such a one can be on its second turn of a loop.
	fresh bool
}

// feedersOf marks the components whose values can reach an output, through the program and the broker.
// Of outputs that wait in a ring, the last to try sees all of it.
func (b *Broker) feedersOf(output *port, onlyFresh bool) map[int]bool {
	seen := map[int]bool{}
	for next := []*port{output}; len(next) > 0; next = next[1:] {
		b.program.Metadata().Graph.Upstream(next[0].component, func(c int) bool {
			first := !seen[c]
			seen[c] = true
			return first
		})
		for _, h := range b.jam.hops {
			if (h.fresh || !onlyFresh) && seen[h.input.component] && !seen[h.output.component] {
				next = append(next, h.output)
			}
		}
	}
	return seen
}

// waitsForInput reports whether an output's value in hand must wait for a full input.
func (b *Broker) waitsForInput(output, input *port) bool {
	b.jam.since = cmp.Or(b.jam.since, b.now())
	h := hop{output, input, b.isFresh(output)}
	if !slices.Contains(b.jam.hops, h) {
		b.jam.hops = append(b.jam.hops, h)
	}
	feeders := b.feedersOf(output, false)
	if !feeders[input.component] {
		return b.program.Fills(input.component)
	}
	output.circles = h.fresh && b.hasComeRound(output, feeders) && b.feedersOf(output, true)[input.component] && b.isSwelling()
	return output.circles
}

// isSwelling reports whether a full Body has grown by half its room since messages began to go round.
func (b *Broker) isSwelling() bool {
	stored, room := b.bodyBytes()
	b.jam.circlingFrom = cmp.Or(b.jam.circlingFrom, stored)
	return stored >= max(b.jam.circlingFrom, room)+room/2+chunkSlack
}

// waitsForReader reports whether an output waits for a client that is past its part. It does while the client reads, and the output
// is working off what fills the Body. The inputs of that are refused, so the wait has an end.
func (b *Broker) waitsForReader(output *port, s *session) bool {
	if s.Overflowed || !b.isReading(s) {
		return false
	}
	for c := range b.feedersOf(output, false) {
		if b.program.Fills(c) {
			output.draining = true
			return true
		}
	}
	return false
}

// isDraining reports whether an output has waited for a reader, and the Body has had no room to lend since.
func (b *Broker) isDraining(output *port) bool {
	output.draining = output.draining && !b.hasRoomToLend()
	return output.draining
}
