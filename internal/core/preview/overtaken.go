package preview

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Had they not waited, the values from before a deploy would have met the old program. So the deploy must not change what
// they have yet to reach. See journal/bugs/edit-overtakes-waiting-values.md.

// overtaken says, by old position, what a deploy changes ahead of such values.
func overtaken(e *earlier, k *judge.Carry) map[int]string {
	g, owes, changed := e.Graph, e.owes, map[int]string{}
	comes := func(edge int) bool {
		stream := g.Edges[edge].Stream
		return !g.IsInbox(stream) && !onlyFills(g, edge) && (e.waitsOn(edge) || owes[g.Owner(stream)] || e.isOwed(g.Edges[edge].Reader))
	}
	heirs := judge.Heirs(k.Components, len(g.Nodes))
	for old, c := range heirs {
		before := &g.Components[old]
		if !owes[old] || before.Twin || len(before.Variables()) > 0 || before.Shown { // The owner knows those by their blocks.
			continue
		}
		edges := slices.Collect(g.Nodes[old].Edges)
		if pairer, paired := shape.Pairer(g.Components, old); paired {
			edges = slices.AppendSeq(edges, g.Nodes[pairer].Edges)
		}
		coming := slices.ContainsFunc(edges, comes)
		switch {
		case c == graph.None:
			if !onlyPassesOn(before) && (coming || before.Edge == shape.Inner || e.isFed(old, owes)) {
				changed[old] = "earlier values that are still on their way to it"
			}
		case slices.ContainsFunc(edges, func(edge int) bool { return e.rewiring.lost[edge] && comes(edge) }):
			changed[old] = "earlier values that are still on their way to it by a connection that goes"
		case before.Edge == shape.Effect && coming && saysOther(g, k, c) || isRewritten(k, c) || e.rewiring.hasOtherSlots(g, k, old, c):
			changed[old] = "the meaning of earlier values that are still on their way to it, which its new form would judge"
		case e.isFed(old, owes) && handover.Edited(before, &k.Graph.Components[c], k.Edit):
			changed[old] = "earlier messages that the program has yet to publish to it"
		}
	}
	return changed
}

// saysOther reports whether a kept effect would make other actions of the same values. Where they go does not count.
func saysOther(from *graph.Graph, k *judge.Carry, c int) bool {
	remaking := k.Edit.Of(k.Graph.Components[c].Name).Remaking
	return reworded(from, k, c) || remaking != nil && (remaking.Was.Says != 0 && !remaking.Is.Say(remaking.Was) || remaking.Is.Alter(remaking.Was))
}

// isRewritten reports whether a kept block may give other results for the same values. A history only keeps them.
func isRewritten(k *judge.Carry, c int) bool {
	after := &k.Graph.Components[c]
	edit := k.Edit.Of(after.Name)
	return k.States[c] == graph.None || edit.Recast || edit.Rewritten && !after.History
}
