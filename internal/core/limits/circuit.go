package limits

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
)

// An outbox whose messages come back through the broker does not empty the Body, but only moves to an inbox. To pause what
// feeds it would stop the components that end such a loop. So those run, and the outputs are paused in their place.
// See journal/bugs/slow-host-stalls-a-loop.md.

// Broker is what a Storage needs of the MQTT broker.
type Broker struct {
	// Loops returns the ends of the loops that it has found to pass through it in a full Body.
	Loops func() (inputs, outputs []int)
	// CeilingTimes its limit is what the Body has when the broker holds those outputs back.
	CeilingTimes int64
}

// turnCircuit takes a loop's inner components out of feeders while the Body is below the ceiling, and returns the outputs to pause.
// One waits for its own outbox, and for the backlogs that running components have of what has come back.
func (r review) turnCircuit(piles []pile, feeders map[int]bool, stopped []int) (outputs []int) {
	g := r.saved.Graph
	if r.Broker.Loops == nil || r.speculative.Graph.Hash != g.Hash {
		return nil
	}
	inputs, returning := r.Broker.Loops()
	reached := make([]bool, len(g.Nodes))
	for _, c := range inputs {
		reached[c] = true
	}
	g.Spread(reached)
	behind := false
	if len(inputs) > 0 && r.stored/r.Broker.CeilingTimes < r.limit.bytes {
		r.spareCircuit(piles, reached, returning, feeders)
		behind = r.isWorkingOff(reached, union(feeders, stopped))
	}
	for c := range g.Nodes {
		if reached[c] && r.publishes(c) && (r.kept(c) > r.limit.own()/loopShare || behind && slices.Contains(returning, c)) {
			outputs = append(outputs, c)
		}
	}
	return outputs
}

// publishes reports whether a component is an output to the Body's broker.
func (r review) publishes(c int) bool {
	return r.saved.Graph.Components[c].Broker != nil && r.saved.Graph.Nodes[c].Outbox != graph.None
}

// spareCircuit leaves paused only those of a loop that feed a growing state, since nothing else would stop that.
func (r review) spareCircuit(piles []pile, reached []bool, returning []int, feeders map[int]bool) {
	leadsBack, swells := map[int]bool{}, map[int]bool{}
	for _, c := range returning {
		r.markUpstream(c, leadsBack)
	}
	for _, p := range piles {
		if p.edge == graph.None && (p.taker == graph.None || !r.publishes(p.taker)) {
			r.markUpstream(p.writer, swells)
		}
	}
	maps.DeleteFunc(feeders, func(c int, _ bool) bool { return reached[c] && leadsBack[c] && !swells[c] })
}

// isWorkingOff reports whether one of the marked components, other than an output, has a backlog that nothing keeps it from.
func (r review) isWorkingOff(marked []bool, paused []int) bool {
	g := r.saved.Graph
	stops, known := r.stops(g, r.speculative, paused)
	if !known {
		return false
	}
	waits := stops.Find(r.speculative)
	for edge, e := range g.Edges {
		if !marked[e.Reader] || r.publishes(e.Reader) || stops.Has(e.Reader) || waits.Values[edge].Begun {
			continue
		}
		if r.saved.BytesAfter(e.Stream, r.saved.Cursors[edge]) > r.limit.own()/loopShare {
			return true
		}
	}
	return false
}
