package preview

import (
	"maps"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// In a busy Body some value is always on its way, so a deploy waits only for those from before its first try.
// See journal/deploy-frontier.md.

// earlier finds those values, by the positions of the deployed program.
type earlier struct {
	*judge.Metadata
	record.Frontier
	queued Queued
}

// findEarlier moves the frontier of a deploy's last try, if there was one, as far on as the values have come.
func findEarlier(b *judge.Metadata, facts Facts) *earlier {
	e := &earlier{Metadata: b, queued: facts.Queued}
	e.Frontier = record.Frontier{Program: b.Graph.Hash, Epoch: b.View.Plan.Epoch, Began: b.Corrected(b.Now()), Last: map[int]uint64{}}
	if last := facts.Frontier; last != nil && last.Program == e.Program && last.Epoch == e.Epoch {
		e.Began = last.Began
		maps.Copy(e.Last, last.Last)
	}
	for c := range b.Graph.Nodes {
		e.pass(c)
	}
	return e
}

// pass closes those streams of a component to which nothing from before can come any more.
func (e *earlier) pass(c int) {
	node := e.Graph.Nodes[c]
	switch {
	case node.Inbox != graph.None && node.Outbox == graph.None:
		e.close(node.Inbox, uint64(e.queued[e.Flows[node.Inbox].ID]))
	case node.Inbox != graph.None: // Its actions come back as answers.
		if !e.awaits(c, node.Ins-1) {
			e.close(node.Outbox, 0)
		}
		if e.isPast(node.Outbox, e.Gone(node.Outbox)) {
			e.close(node.Inbox, 0)
		}
	}
	if !e.awaits(c, node.Ins) && !e.hasTimers(c) {
		for stream := node.Out; stream < node.Out+node.Outs; stream++ {
			e.close(stream, 0)
		}
	}
}

// close notes that a stream gets only so many more values from before.
func (e *earlier) close(stream int, more uint64) {
	if last, closed := e.Last[stream]; !closed || e.Flows[stream].Head+more < last {
		e.Last[stream] = e.Flows[stream].Head + more
	}
}

func (e *earlier) isPast(stream int, taken uint64) bool {
	last, closed := e.Last[stream]
	return closed && taken >= last
}

// awaits reports whether a component has yet to emit for something on one of its first so many inputs.
// What a loop's delay takes from now on falls due later.
func (e *earlier) awaits(c, inputs int) bool {
	for input := range inputs {
		edge := e.Graph.Nodes[c].In + input
		if !e.Graph.ClosesLoop(edge) && !onlyFills(e.Graph, edge) && !e.isPast(e.Graph.Edges[edge].Stream, e.Cursors[edge]) {
			return true
		}
	}
	return false
}

func (e *earlier) hasTimers(c int) bool {
	due, known := e.FirstDue(c)
	return e.Accounts[c].Timers > 0 && (!known || due <= e.Began)
}

// waitsOn reports whether a value from before may be queued on an edge.
func (e *earlier) waitsOn(edge int) bool {
	return e.HasWaiting(edge) && !e.isPast(e.Graph.Edges[edge].Stream, e.Cursors[edge])
}

// holds reports whether a component has something from before that no connection shows: timers, actions to be answered, or messages.
func (e *earlier) holds(c int) bool {
	node := e.Graph.Nodes[c]
	switch {
	case node.Inbox == graph.None:
	case e.waitsOn(node.In + node.Ins - 1):
		return true
	case node.Outbox == graph.None:
		return e.hasTimers(c) || !e.isPast(node.Inbox, e.Flows[node.Inbox].Head)
	default:
		gone := e.Gone(node.Outbox)
		return gone < e.Flows[node.Outbox].Head && !e.isPast(node.Outbox, gone)
	}
	return e.hasTimers(c)
}

// onlyFills reports whether an edge leads to a slot for which its reader emits nothing. That ends on the same value however late it is filled.
func onlyFills(g *graph.Graph, edge int) bool {
	c := g.Edges[edge].Reader
	return g.Components[c].Slot(edge-g.Nodes[c].In) != "" && !g.Components[c].Presents
}
