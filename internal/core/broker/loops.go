package broker

import (
	"slices"
)

// In a full Body an output waits for its subscribers, unless its own backlog may be what keeps one of them full. Nothing
// tells a runaway loop from a chain that will end, so that exception has a ceiling. See journal/bugs/broker-output-waits-for-itself.md.

// CeilingTimes its room is the most that outputs take a Body to by publishing to full inputs.
const CeilingTimes = 4

// hop is a way from an output to a full input. Topics are computed, so one is known only once it has been tried.
type hop struct{ output, input *port }

// feedersOf marks the components whose values can reach an output, through the program and the broker.
// Of outputs that wait in a ring, the last to try sees all of it.
func (b *Broker) feedersOf(output *port) map[int]bool {
	seen := map[int]bool{}
	for next := []*port{output}; len(next) > 0; next = next[1:] {
		b.program.Metadata().Graph.Upstream(next[0].component, func(c int) bool {
			first := !seen[c]
			seen[c] = true
			return first
		})
		for _, h := range b.hops {
			if seen[h.input.component] && !seen[h.output.component] {
				next = append(next, h.output)
			}
		}
	}
	return seen
}

// Loops returns the components at the ends of each hop that leads back to its output.
func (b *Broker) Loops() (inputs, outputs []int) {
	if b.followed != b.program.Metadata().View {
		return nil, nil
	}
	feeders := map[*port]map[int]bool{}
	for _, h := range b.hops {
		if feeders[h.output] == nil {
			feeders[h.output] = b.feedersOf(h.output)
		}
		if feeders[h.output][h.input.component] {
			inputs, outputs = append(inputs, h.input.component), append(outputs, h.output.component)
		}
	}
	return inputs, outputs
}

// waitsForInput reports whether an output's value in hand must wait for a full input.
func (b *Broker) waitsForInput(output, input *port) bool {
	if h := (hop{output, input}); !slices.Contains(b.hops, h) {
		b.hops = append(b.hops, h)
	}
	if !b.feedersOf(output)[input.component] && b.program.Fills(input.component) {
		return true
	}
	stored, room := b.bodyBytes()
	output.atCeiling = stored/CeilingTimes >= room
	return output.atCeiling
}

// waitsForReader reports whether an output waits for a client that is past its part. It does while the client reads, and the output
// is working off what fills the Body. The inputs of that are refused, so the wait has an end.
func (b *Broker) waitsForReader(output *port, s *session) bool {
	return !s.Overflowed && b.isReading(s) && b.isFedByABacklog(output)
}

// isFedByABacklog reports whether an output's values come from what fills the Body, in the program or through the broker.
func (b *Broker) isFedByABacklog(output *port) bool {
	feeders := b.feedersOf(output)
	for c := range feeders {
		if b.program.Fills(c) {
			return true
		}
	}
	return slices.ContainsFunc(b.ports, func(s *session) bool { return s.Port.relays && feeders[s.Port.component] })
}

// isDraining reports whether an output has worked off what fills the Body, and that has had no room to lend since.
func (b *Broker) isDraining(output *port) bool {
	if output.draining && b.hasRoomToLend() {
		for _, s := range b.ports {
			s.Port.draining, s.Port.relays = false, false
		}
	}
	output.draining = output.draining || b.facts.Full && b.isFedByABacklog(output)
	return output.draining
}

// relayBacklog follows a backlog into an input, where its values look new. The outputs behind that work it off too.
// See journal/bugs/reader-overflows-behind-a-hop.md.
func (b *Broker) relayBacklog(input *port) {
	// A value that enters now counts as a backlog by its own age before then.
	until := b.facts.Now + 2*backlogAge
	if input.relays = !b.hasRoomToLend(); input.relayedUntil == until {
		return
	}
	input.relayedUntil = until
	for _, s := range b.ports {
		if p := s.Port; b.program.Metadata().Graph.IsOutbox(p.stream) && b.feedersOf(p)[input.component] {
			p.relayedUntil = until
		}
	}
}
