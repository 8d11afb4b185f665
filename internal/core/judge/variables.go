package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// This file keeps the values that wait for a block through a change in which variables it reads.
// See journal/bugs/new-variable-discards-backlog.md.

// isPaired reports whether a component brings variables to c.
func isPaired(g *graph.Graph, c int) bool {
	_, paired := shape.Pairer(g.Components, c)
	return paired
}

// edgesOf lists those of c. With paired, the ones by which values reach its pairer, if it has one, come first.
func edgesOf(g *graph.Graph, c int, paired bool) (edges []int) {
	if pairer, has := shape.Pairer(g.Components, c); paired && has {
		edges = slices.Collect(g.Nodes[pairer].Edges)
		edges = edges[:len(edges)-len(g.Components[pairer].Variables())]
	}
	return slices.AppendSeq(edges, g.Nodes[c].Edges)
}

// Regrouped gives, for each variable of a kept pairer, its old position or None. It is nil unless those have changed,
// or the edit has Starts because their names have.
func (k *Carry) Regrouped(from *graph.Graph, c int) []int {
	after := k.Graph.Components[c].Variables()
	if len(after) == 0 {
		return nil
	}
	before, positions := from.Components[k.Components[c]].Variables(), map[int]int{}
	for position, variable := range before {
		positions[variable.Component] = position
	}
	was, same := slices.Repeat([]int{graph.None}, len(after)), len(before) == len(after)
	for i, variable := range after {
		if position, kept := positions[k.Components[variable.Component]]; kept {
			was[i] = position
		}
		same = same && was[i] == i
	}
	if same && k.Edit.Of(k.Graph.Components[c].Name).Starts == "" {
		return nil
	}
	return was
}

// canRegroup reports whether the values that a pairer has emitted can take the variables that it is to have.
func (b *Metadata) canRegroup(k *Carry, c int, was []int) bool {
	before, after := &b.Graph.Components[k.Components[c]], &k.Graph.Components[c]
	var added int64
	for i, variable := range after.Variables() {
		if old := k.Components[variable.Component]; was[i] == graph.None && old != graph.None {
			added += b.Accounts[old].Bytes
		}
	}
	fits := func(from, to string) bool { return from == to || k.Edit.Widens && handover.Wider(from, to) }
	return added <= shape.MaxAddedBytes && k.Edit.Of(after.Name).Starts != "" && len(before.Variables()) > 0 &&
		record.CanRegroup(before.Ports[0].Type, after.Ports[0].Type, was, fits)
}
