package preview

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// rewiring compares the connections of two programs as their texts have them. One stays though it gets a new type, or comes
// to lead through a twin or a pairer. It does not stay if its block reads that source in another way, as a get in place of a from.
type rewiring struct {
	// gained is by the edges of the new program, and lost by those of the old.
	gained, lost []bool
}

// source is a port, by its component's old position.
type source struct {
	component int
	port      string
}

// reading is the edges by which a block reads one source, and what each is for.
type reading struct {
	edges []int
	uses  []use
}

// use is a slot, or else a place among the inputs of a block that some of them steer.
type use struct {
	slot  string
	place int
}

func rewiringOf(from *graph.Graph, k *judge.Carry) rewiring {
	r := rewiring{make([]bool, len(k.Graph.Edges)), make([]bool, len(from.Edges))}
	mark := func(marked []bool, these, others map[source]reading) {
		for s, read := range these {
			for _, edge := range read.edges {
				marked[edge] = !slices.Equal(read.uses, others[s].uses)
			}
		}
	}
	for c, old := range handover.WithTwins(k.Graph.Components, k.Components) {
		if len(k.Graph.Components[c].Variables()) > 0 || old != graph.None && isUnchanged(from, k, old, c) {
			continue
		}
		var before map[source]reading
		if old != graph.None {
			before = readings(from, old, func(c int) int { return c })
		}
		after := readings(k.Graph, c, func(c int) int { return k.Components[c] })
		if mark(r.gained, after, before); k.Components[c] != graph.None {
			mark(r.lost, before, after)
		}
	}
	return r
}

// isUnchanged spares most blocks the comparison.
func isUnchanged(from *graph.Graph, k *judge.Carry, old, c int) bool {
	before, after := from.Nodes[old], k.Graph.Nodes[c]
	_, paired := shape.Pairer(k.Graph.Components, c)
	return !paired && before.Ins == 1 && after.Ins == 1 && k.Edges[after.In] == before.In
}

// readings has those of a block, with its pairer's.
func readings(g *graph.Graph, block int, oldPosition func(int) int) map[source]reading {
	all, readers := map[source]reading{}, []int{block}
	if pairer, paired := shape.Pairer(g.Components, block); paired {
		readers = []int{pairer, block}
	}
	for _, c := range readers {
		component := &g.Components[c]
		for input, link := range component.From {
			if link = link.Written(g.Components); len(g.Components[link.Component].Variables()) > 0 {
				continue
			}
			s := source{oldPosition(link.Component), g.Components[link.Component].Ports[link.Port].Name}
			all[s] = reading{append(all[s].edges, g.Nodes[c].In+input), append(all[s].uses, useOf(component, input))}
		}
	}
	return all
}

func useOf(c *shape.Component, input int) use {
	switch slot := c.Slot(input); {
	case slot != "" && (len(c.Variables()) > 0 || c.FollowsOnly()): // It has its variable's name, which may change.
		return use{slot: "a variable"}
	case slot != "":
		return use{slot: slot}
	case c.Steered: // Nothing marks the inputs that steer, but they are the last.
		return use{place: len(c.From) - input}
	}
	return use{}
}

// hasOtherSlots reports whether a kept block loses the source of a slot, or gains a slot.
func (r rewiring) hasOtherSlots(from *graph.Graph, k *judge.Carry, old, c int) bool {
	before := from.Components[old].Slots
	for input, slot := range before {
		if slot != "" && r.lost[from.Nodes[old].In+input] {
			return true
		}
	}
	for input, slot := range k.Graph.Components[c].Slots {
		if slot != "" && r.gained[k.Graph.Nodes[c].In+input] && !slices.Contains(before, slot) {
			return true
		}
	}
	return false
}
