package preview

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A deploy that cannot give a reader its present value in order asks. See journal/bugs/other-reader-voids-present.md.

func hasPresentValue(c shape.Component) bool { return c.Presents }

func noteUnserved(listed *changeList, k *judge.Carry, all []handover.Unserved) {
	name := func(c int) string { return k.Graph.Components[c].Name }
	for _, u := range all {
		change := listed.of(name(u.Reader))
		change.Discards = append(change.Discards, fmt.Sprintf("the present value of %s, which another reader of %s has already had", name(u.Source), name(u.Shared)))
		change.Notes = append(change.Notes, fmt.Sprintf("it gets the next value of %s; to give it this one, let it read a copy of %s", name(u.Source), name(u.Shared)))
	}
}

// crowded lists the readers whose withheld present value could be taken early, along with that of another source.
func crowded(k *judge.Carry, plan, unprimed handover.Plan, behind []bool) (readers []int) {
	for c, old := range k.States {
		if old != graph.None && behind[c] && handover.Crowded(plan[c], unprimed[old]) {
			readers = append(readers, c)
		}
	}
	return readers
}

// unheard lists the components whose new connection acts on a present value only because a reader has yet to run, and so
// does not count as having had it. calm is the plan without such readers.
func unheard(e *earlier, k *judge.Carry, calm handover.Plan) (components []int) {
	if len(e.unprimed) == 0 {
		return nil
	}
	acts := func(part *handover.Part, input int) bool {
		return part != nil && slices.ContainsFunc(part.Primes, func(p handover.Prime) bool { return p.Input == input && p.Acts })
	}
	plan := e.PlanFor(k, e.unprimed)
	for c, node := range k.Graph.Nodes {
		for input := range k.Graph.Components[c].From {
			if edge := node.In + input; k.Edges[edge] == graph.None && !onlyFills(k.Graph, edge) && !onlyPassesOn(&k.Graph.Components[c]) && acts(plan[c], input) && !acts(calm[c], input) {
				components = append(components, c)
				break
			}
		}
	}
	return components
}
