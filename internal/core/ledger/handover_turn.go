package ledger

import (
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
)

// heirsOfInlets maps the end of each connection that a deploy keeps to its new one.
func (l *Ledger) heirsOfInlets(k *judge.Carry) map[handover.Inlet]handover.Inlet {
	heirs := map[handover.Inlet]handover.Inlet{}
	for edge, old := range k.Edges {
		if old != graph.None {
			heir := inletOf(k.Graph, edge)
			if handover.IsNewTwin(k.Graph.Components, k.Components, heir.Component) {
				heir.Component-- // it gets a copy of what its join is owed
			}
			heirs[inletOf(l.Graph, old)] = heir
		}
	}
	return heirs
}

func inletOf(g *graph.Graph, edge int) handover.Inlet {
	reader := g.Edges[edge].Reader
	return handover.Inlet{Component: reader, Input: edge - g.Nodes[reader].In}
}

// noteTurns adds what tells the values that are older than the present ones from those that follow from them.
func (l *Ledger) noteTurns(k *judge.Carry, plan, unprimed handover.Plan) {
	stirred, now := l.Stirred(k, unprimed), l.Now()
	for c, part := range plan {
		if part.Stirred = stirred[c] && k.Graph.Components[c].Presents; len(part.Primes) > 0 {
			part.At, part.Epoch = now.At, now.Epoch
		}
	}
}
