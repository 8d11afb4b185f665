package broker

import (
	"cmp"
	"slices"
)

// An output waits for a full input, unless its own backlog may be what keeps that input full.
// See journal/bugs/broker-output-waits-for-itself.md.

const loopCause = "for it, because they came from an output that it leads back to, and the Body is far past its limit"

// mayWait reports whether a full input can get room while an output waits for it. It notes that the one publishes to the other.
func (b *Broker) mayWait(output, input *port) bool {
	if !slices.Contains(output.reached, input) {
		output.reached = append(output.reached, input)
	}
	return b.program.Fills(input.component) && !b.leadsTo(input, output)
}

// leadsTo reports whether an input's values can reach an output, through the program and the broker. Topics are computed, so a
// step through the broker is known only once it has been tried. Of outputs that wait in a ring, the last to try sees all of it.
func (b *Broker) leadsTo(input, output *port) bool {
	seen := map[int]bool{}
	for next := []*port{output}; len(next) > 0; next = next[1:] {
		b.program.Metadata().Graph.Upstream(next[0].component, func(c int) bool {
			first := !seen[c]
			seen[c] = true
			return first
		})
		for _, s := range b.ports {
			if p := s.Port; !seen[p.component] && slices.ContainsFunc(p.reached, func(in *port) bool { return seen[in.component] }) && !slices.Contains(next, p) {
				next = append(next, p)
			}
		}
	}
	return seen[input.component]
}

// overruns reports whether a message is an output's for a full input that it cannot wait for, in a Body that must grow no more.
func (b *Broker) overruns(from, to *session) bool {
	return b.facts.Full && from.Port != nil && to.Port != nil && b.spaceOf(to) == bodyIsFull && b.leadsTo(to.Port, from.Port) && b.isSwelling()
}

// isSwelling reports whether a full Body has grown by half its room since outputs began to pass values to full inputs.
func (b *Broker) isSwelling() bool {
	stored, room := b.bodyBytes()
	b.passingFrom = cmp.Or(b.passingFrom, stored)
	return stored >= max(b.passingFrom, room)+room/2+chunkSlack
}
