package preview

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/stall"
)

// A new connection starts at the end of its stream, so what still waits in front of that stream comes to it as new.
// See journal/bugs/new-gate-arms-the-past.md.

// inheriting lists the first components to keep, show or act on what a new connection brings from before the deploy.
// A slot that only fills does none of that, since it ends on the same value however late it begins.
func inheriting(t *ledger.Speculative, k *judge.Carry, queued Queued, paused []int, tries *Tries) (components []int) {
	b := &t.Metadata
	g, was := k.Graph, slices.Clone(handover.WithTwins(k.Graph.Components, k.Components))
	for c := range g.Components {
		if pairer, paired := shape.Pairer(g.Components, c); paired {
			was[pairer] = was[c] // In the text, its connections are those of its block.
		}
	}
	// By component: whether it has yet to emit for something from before the deploy, and whether a new connection brings it that.
	owes, gets := make([]bool, len(g.Nodes)), make([]bool, len(g.Nodes))
	// undated is set where some of what is owed has yet to enter, and will then seem to be from after the first try.
	undated := make([]bool, len(g.Nodes))
	stopped, began := mayBeStopped(b, paused), tries.join(b, g.Hash)
	for range 2 { // and again for what comes round a loop
		for c, node := range g.Nodes {
			component := &g.Components[c]
			undated[c] = k.States[c] != graph.None && stopped(k.States[c]) && b.IsOverdue(k.States[c]) || isQueued(b, k, queued, node) || keepsActions(b, k, c)
			owes[c] = undated[c] || node.Inbox != graph.None && hasEarlier(t, k, node.In+node.Ins-1, began)
			for input, link := range component.From {
				if from := link.Component; component.Slot(input) == "" || component.Presents {
					isNew := owes[from] && isNewConnection(b, k, was[c], c, input)
					owes[c] = owes[c] || hasEarlier(t, k, node.In+input, began) || owes[from] && !isNew
					if undated[c] = undated[c] || undated[from] && !isNew; undated[from] && isNew {
						tries.forget()
					}
					gets[c] = gets[c] || isNew || gets[from] && onlyPassesOn(&g.Components[from])
				}
			}
		}
	}
	for c := range gets {
		if gets[c] && !onlyPassesOn(&g.Components[c]) {
			components = append(components, c)
		}
	}
	return components
}

// mayBeStopped tells whether a component has no host, is paused, or may wait for one that is. The timers of any other
// only look overdue, since word of their firing takes time to reach the leader.
func mayBeStopped(b *judge.Metadata, paused []int) func(c int) bool {
	stops := stall.Stops{Graph: b.Graph, Plan: &b.View.Plan, Paused: paused}
	if stops.Plan.Program != b.Graph.Hash {
		return func(int) bool { return true }
	}
	downstream := stops.Downstream()
	return func(c int) bool { return stops.Has(c) || downstream != nil && downstream[c] }
}

// hasEarlier reports whether a value waits on a kept edge that may have entered before the deploy began.
func hasEarlier(t *ledger.Speculative, k *judge.Carry, edge int, began int64) bool {
	if waits := t.WaitsOn(k, edge); !waits || began == 0 {
		return waits
	}
	origin, known := t.Waiting(k.Edges[edge])
	return !known || origin.Time <= began
}

// isQueued reports whether messages wait at the broker for a kept inbox.
func isQueued(b *judge.Metadata, k *judge.Carry, queued Queued, node graph.Node) bool {
	return node.Inbox != graph.None && k.Streams[node.Inbox] != graph.None && queued[b.Flows[k.Streams[node.Inbox]].ID] > 0
}

// onlyPassesOn also holds for a pairer, which the owner knows by the block that it serves.
func onlyPassesOn(c *shape.Component) bool {
	return len(c.Variables()) > 0 || c.Edge == shape.Inner && c.Plain && c.State == ""
}

// isNewConnection is false for one that the program's text had, though it has a new type, or now comes from a twin or a pairer.
func isNewConnection(b *judge.Metadata, k *judge.Carry, old, c, input int) bool {
	before, after := b.Graph.Components, k.Graph.Components
	link := after[c].From[input].Written(after)
	if k.Edges[k.Graph.Nodes[c].In+input] != graph.None || len(after[link.Component].Variables()) > 0 {
		return false
	}
	if old == graph.None {
		return true
	}
	if pairer, paired := shape.Pairer(before, old); paired {
		old = pairer
	}
	return !slices.ContainsFunc(before[old].From, func(was shape.Link) bool {
		was = was.Written(before)
		return was.Component == k.Components[link.Component] && before[was.Component].Ports[was.Port].Name == after[link.Component].Ports[link.Port].Name
	})
}

func anyIsOverdue(b *judge.Metadata) bool {
	for c := range b.Accounts {
		if b.IsOverdue(c) {
			return true
		}
	}
	return false
}
