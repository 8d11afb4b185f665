package preview

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// In a busy Body some value is always on its way, so a deploy waits only for those from before its first try.
// See journal/deploy-frontier.md.

// earlier finds those values, by the positions of the deployed program.
type earlier struct {
	*judge.Metadata
	record.Frontier
	flow
	queued Queued
	// unprimed has the components that have yet to take the present values of an earlier deploy.
	unprimed handover.Plan
	// shifts and rewiring are what the deploy changes.
	shifts   []shift
	rewiring rewiring
	// owes is what owing gives for the frontier as it has been moved.
	owes []bool
}

// findEarlier moves the frontier of a deploy's last try, if there was one, as far on as the values have come.
func findEarlier(b *judge.Metadata, k *judge.Carry, unprimed handover.Plan, facts Facts) *earlier {
	e := &earlier{Metadata: b, flow: flowOf(b.Graph), queued: facts.Queued, unprimed: unprimed, shifts: shiftsOf(b.Graph, k), rewiring: rewiringOf(b.Graph, k)}
	e.Frontier = record.Frontier{Program: b.Graph.Hash, Epoch: b.View.Plan.Epoch, Began: b.Corrected(b.Now()), Last: map[int]uint64{}}
	if last := facts.Frontier; last != nil && last.Program == e.Program && last.Epoch == e.Epoch {
		e.Began = last.Began
		maps.Copy(e.Last, last.Last)
	}
	owes := e.owing()
	for c := range b.Graph.Nodes {
		e.pass(c, e.isFed(c, owes))
	}
	e.owes = e.owing()
	return e
}

// pass closes those streams of a component to which nothing from before can come any more. If it is fed, the program has yet to publish such a thing to it.
func (e *earlier) pass(c int, fed bool) {
	node := e.Graph.Nodes[c]
	switch {
	case fed:
	case node.Inbox != graph.None && node.Outbox == graph.None:
		e.close(node.Inbox, uint64(e.queued[e.Flows[node.Inbox].ID]))
	case node.Inbox != graph.None: // Its actions come back as answers.
		if !e.awaits(c, node.Ins-1) && !e.isOwed(c) {
			e.close(node.Outbox, 0)
		}
		if e.isPast(node.Outbox, e.Gone(node.Outbox)) {
			e.close(node.Inbox, 0)
		}
	}
	if !e.awaits(c, node.Ins) && !e.hasTimers(c) && !e.isOwed(c) {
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
		if !e.Graph.ClosesLoop(edge) && leadsOn(e.Graph, edge) && !e.isPast(e.Graph.Edges[edge].Stream, e.Cursors[edge]) {
			return true
		}
	}
	return false
}

func (e *earlier) hasTimers(c int) bool {
	due, known := e.FirstDue(c)
	return e.Accounts[c].Timers > 0 && (!known || due <= e.Began)
}

// isOwed reports whether a component has yet to emit for a present value of an earlier deploy, or for its own start.
func (e *earlier) isOwed(c int) bool {
	if part := e.unprimed[c]; part != nil && (len(part.Debts) > 0 || slices.ContainsFunc(part.Primes, func(p handover.Prime) bool {
		return p.Acts && !e.Graph.Components[c].IsSetting(p.Input)
	})) {
		return true
	}
	return e.Graph.Components[c].Begins && e.Accounts[c].Version == 0
}

// waitsOn reports whether a value from before may be queued on an edge. One that has passed a part which the deploy changes
// counts however late it came, since it would get what neither program gives if it met another.
func (e *earlier) waitsOn(edge int) bool {
	link := e.Graph.Edges[edge]
	isHalfway := !e.Graph.IsInbox(link.Stream) && (e.shifts[e.Graph.Owner(link.Stream)].emits || e.shifts[e.Graph.Owner(link.Stream)].variables)
	return e.HasWaiting(edge) && (isHalfway || !e.isPast(link.Stream, e.Cursors[edge]))
}

// holds reports whether a component has something from before that no connection shows: timers, messages, or actions that lead on.
func (e *earlier) holds(c int) bool {
	node := e.Graph.Nodes[c]
	switch {
	case e.hasTimers(c) || node.Inbox != graph.None && e.waitsOn(node.In+node.Ins-1):
		return true
	case node.Outbox == graph.None:
		return node.Inbox != graph.None && e.queued[e.Flows[node.Inbox].ID] > 0 && !e.isPast(node.Inbox, e.Flows[node.Inbox].Head)
	}
	gone := e.Gone(node.Outbox)
	return (node.Inbox != graph.None || e.Graph.Components[c].Broker != nil) && gone < e.Flows[node.Outbox].Head && !e.isPast(node.Outbox, gone)
}

// owing marks the components that have yet to take something from before, or to emit for it.
func (e *earlier) owing() []bool {
	g, owes := e.Graph, make([]bool, len(e.Graph.Nodes))
	for c, node := range g.Nodes {
		owes[c] = e.holds(c) || e.isOwed(c)
		for edge := range node.Edges {
			owes[c] = owes[c] || leadsOn(g, edge) && e.waitsOn(edge)
		}
	}
	e.spread(owes)
	return owes
}
