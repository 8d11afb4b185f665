package ledger

import "github.com/hearthnet/bodyline/internal/core/handover"

// noteTurns adds what tells the values that are older than the present ones from those that follow from them.
func (l *Ledger) noteTurns(k *carry, plan, unprimed handover.Plan) {
	stirred, now := l.stirred(k, unprimed), l.noteTime()
	for c, part := range plan {
		if part.Stirred = stirred[c] && k.graph.Components[c].Presents; len(part.Primes) > 0 {
			part.At, part.Epoch = now.At, now.Epoch
		}
	}
}

// stirred marks, by new position, the components that something from before a deploy may yet reach.
func (b *Metadata) stirred(k *carry, unprimed handover.Plan) []bool {
	stirred := make([]bool, len(k.graph.Nodes))
	for c, old := range k.components {
		for edge := range k.graph.Nodes[c].edges {
			stirred[c] = stirred[c] || b.waitsOn(k, edge)
		}
		if old != None {
			stirred[c] = stirred[c] || unprimed[old] != nil || b.Accounts[old].Version == 0 && k.graph.Components[c].Presents || b.isOverdue(old)
		}
	}
	k.graph.spread(stirred)
	return stirred
}

// isOverdue reports whether a component may have a timer that is due.
func (b *Metadata) isOverdue(c int) bool {
	due, known := b.FirstDue(c)
	return b.Accounts[c].Timers > 0 && (!known || due <= b.corrected(b.noteTime()))
}

// Behind marks the components that values wait for, or further up.
func (b *Metadata) Behind() []bool {
	behind := make([]bool, len(b.Graph.Nodes))
	for e, edge := range b.Graph.Edges {
		behind[edge.Reader] = behind[edge.Reader] || b.hasWaiting(e)
	}
	b.Graph.spread(behind)
	return behind
}

// hasWaiting reports whether values are queued on an edge.
func (b *Metadata) hasWaiting(edge int) bool {
	return b.Cursors[edge] < b.Flows[b.Graph.Edges[edge].Stream].Head
}

// spread marks all that comes after a marked component.
func (g *Graph) spread(marked []bool) {
	var next []int
	for c, is := range marked {
		if is {
			next = append(next, c)
		}
	}
	for ; len(next) > 0; next = next[1:] {
		node := g.Nodes[next[0]]
		for _, stream := range g.Streams[node.Out : node.Out+node.Outs] {
			for _, edge := range stream.Readers {
				if reader := g.Edges[edge].Reader; !marked[reader] {
					marked[reader], next = true, append(next, reader)
				}
			}
		}
	}
}
