package preview

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/stall"
)

// A new connection starts at the end of its stream, so what still waits in front of that stream comes to it as new.
// See journal/bugs/new-gate-arms-the-past.md.

// inheriting lists the first components to keep, show or act on what a new connection brings from before the deploy.
// A slot that only fills does none of that, since it ends on the same value however late it begins.
func inheriting(b *judge.Metadata, k *judge.Carry, queued Queued, paused []int) (components []int) {
	g, was := k.Graph, slices.Clone(handover.WithTwins(k.Graph.Components, k.Components))
	for c := range g.Components {
		if pairer, paired := shape.Pairer(g.Components, c); paired {
			was[pairer] = was[c] // In the text, its connections are those of its block.
		}
	}
	// By component: whether it has yet to emit for something from before the deploy, and whether a new connection brings it that.
	owes, gets := make([]bool, len(g.Nodes)), make([]bool, len(g.Nodes))
	stopped := mayBeStopped(b, paused)
	for range 2 { // and again for what comes round a loop
		for c, node := range g.Nodes {
			component := &g.Components[c]
			owes[c] = k.States[c] != graph.None && stopped(k.States[c]) && b.IsOverdue(k.States[c]) || hasUnread(b, k, queued, node) || keepsActions(b, k, c)
			for input, link := range component.From {
				if from := link.Component; component.Slot(input) == "" || component.Presents {
					isNew := owes[from] && isNewConnection(b, k, was[c], c, input)
					owes[c] = owes[c] || b.WaitsOn(k, node.In+input) || owes[from] && !isNew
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

// hasUnread reports whether values wait in a kept inbox, or at the broker for it.
func hasUnread(b *judge.Metadata, k *judge.Carry, queued Queued, node graph.Node) bool {
	if node.Inbox == graph.None || k.Streams[node.Inbox] == graph.None {
		return false
	}
	return b.WaitsOn(k, node.In+node.Ins-1) || queued[b.Flows[k.Streams[node.Inbox]].ID] > 0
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
