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

// Some values that wait can be judged rightly only by the program that they began under. A deploy lets that
// finish them, or asks. See journal/bugs/deploy-joins-backlog.md.

// unfinished says, by new position, what a deploy would upset if it came now.
func unfinished(t *ledger.Speculative, k *judge.Carry, plan, unprimed handover.Plan, e *earlier) map[int][]string {
	upset := map[int][]string{}
	note := func(components []int, what string) {
		for _, c := range components {
			upset[c] = append(upset[c], what)
		}
	}
	behind := behindAfter(&t.Metadata, k)
	note(unordered(t, k), "the order of values that wait on paths which meet there")
	note(passedInInputs(t, k), "the order between the paths of values that wait in it, which later ones have passed")
	note(rewired(&t.Metadata, k, behind), "the latest value that those which wait for it should be judged by")
	note(inheriting(e, k), "the meaning of earlier values that are still on their way to it, which it would take as new and judge by what is so now")
	note(switched(&t.Metadata, k), "its place among the values that wait in front of a join")
	note(overwritten(t, k, plan, unprimed), "a present value, which a waiting result of the old program would overwrite")
	if overqueued := t.Overqueued(k, plan); k.Edit.InTurn {
		note(overqueued, "the present values of its keys, so that new readers get only the keys among its many waiting values")
	} else {
		note(overqueued, "the list of keys among its many waiting values, so that new readers may get a key twice")
	}
	note(crowded(k, plan, unprimed, behind), "the place of a present value behind the values that wait on the way to it")
	note(unheard(e, k, plan), "the record of which present values have reached it, since some from an earlier deploy are still on their way")
	note(uncaused(t, k), "the meaning of any actions from before the upgrade that wait or are in doubt")
	note(unnoted(t, k), "actions that have waited through a deploy before version 7, which may go to errors if that was an edit too")
	note(holding(&t.Metadata, k, refused), "actions that wait or are in doubt, which may go to errors, since both where they go and what they say have changed")
	note(holding(&t.Metadata, k, altered), "the mode, retain, qos or headers that actions which wait or are in doubt were made with, since they get the new ones")
	for c, old := range k.States {
		if !k.Edit.InTurn && behind[c] && unprimed[old] != nil && plan[c] != nil && len(plan[c].Primes) > 0 {
			upset[c] = append(upset[c], "the order of waiting values and the present values of two deploys")
		}
	}
	return upset
}

// behindAfter marks the components that values are on their way to, on connections that stay.
func behindAfter(b *judge.Metadata, k *judge.Carry) []bool {
	behind := make([]bool, len(k.Graph.Nodes))
	for e, edge := range k.Graph.Edges {
		behind[edge.Reader] = behind[edge.Reader] || b.WaitsOn(k, e) || k.Edges[e] != graph.None && behind[k.Graph.Streams[edge.Stream].Owner]
	}
	return behind
}

// stretch is the values of one stream that come after a number.
type stretch struct {
	stream int
	after  uint64
}

// positions covers those of components from lo up to, but not with, hi.
type positions struct{ lo, hi int }

func (p *positions) add(other positions) {
	if p.hi == 0 {
		*p = other
	} else if other.hi != 0 {
		p.lo, p.hi = min(p.lo, other.lo), max(p.hi, other.hi)
	}
}

func (p *positions) overlaps(other positions) bool { return max(p.lo, other.lo) < min(p.hi, other.hi) }

// timed covers, by component, those whose timers its values may stem from.
func timed(g *graph.Graph) []positions {
	timed := make([]positions, len(g.Nodes))
	for c := range timed {
		if component := &g.Components[c]; !component.Plain && component.Edge != shape.Input {
			timed[c] = positions{c, c + 1}
		}
		for from := range g.Before(c) {
			timed[c].add(timed[from])
		}
	}
	return timed
}

// underway describes what is yet to pass some point of the new Graph.
type underway struct {
	// stretches has at most two of those that it stems from. The values of one have a common numbering.
	stretches []stretch
	// joins is set if some of that comes by a new connection.
	joins bool
	// fired covers the old positions of the timers that it may stem from, and crossed those that overdue timers move to or past.
	fired, crossed positions
}

func (u *underway) add(other underway) {
	for _, s := range other.stretches {
		if len(u.stretches) < 2 && !slices.Contains(u.stretches, s) {
			u.stretches = append(u.stretches, s)
		}
	}
	u.joins = u.joins || other.joins
	u.fired.add(other.fired)
	u.crossed.add(other.crossed)
}

// unordered lists the meetings that could not tell the order of what is under way. Values that have parted
// are numbered only if they were to meet, and timers of one instant go by their components' positions.
func unordered(t *ledger.Speculative, k *judge.Carry) (meetings []int) {
	g := k.Graph
	passing, meets, timed := make([]underway, len(g.Nodes)), g.Meetings(), timed(t.Graph)
	crossed := map[int]positions{}
	for c, old := range k.States {
		if old != graph.None && old != c && t.IsOverdue(old) {
			crossed[c] = positions{min(c, old+1), max(c+1, old)}
		}
	}
	for c, node := range g.Nodes {
		// idle is set by a kept connection that nothing is on its way to, and so may have brought later values.
		all, idle, swaps, queued := &passing[c], false, false, 0
		for input, link := range g.Components[c].From {
			if link.Component >= c {
				continue
			}
			var in underway
			in.add(passing[link.Component])
			old := k.Edges[node.In+input]
			if t.WaitsOn(k, node.In+input) {
				stream := t.Graph.Edges[old].Stream
				fired := timed[t.Graph.Streams[stream].Owner]
				if len(crossed) > 0 && predatesProgram(t, old) { // the positions of its time are not known
					fired = positions{0, shape.MaxComponents}
				}
				in.add(underway{stretches: []stretch{{stream, t.Cursors[old]}}, fired: fired})
			}
			if len(in.stretches) > 0 {
				in.joins, queued = in.joins || old == graph.None, queued+1
			} else if old != graph.None {
				idle = true
			}
			swaps = swaps || in.crossed.overlaps(all.fired) || in.fired.overlaps(all.crossed)
			all.add(in)
		}
		mixes := all.joins && (idle || queued > 1 && len(all.stretches) > 1)
		if meets[c] && (mixes || swaps) {
			meetings, all.joins, all.crossed = append(meetings, c), false, positions{}
		}
		all.crossed.add(crossed[c])
	}
	return meetings
}

// passedInInputs lists the inputs whose stuck values need a later turn, and could no longer take one.
func passedInInputs(t *ledger.Speculative, k *judge.Carry) (inputs []int) {
	for c, old := range k.Components {
		if old != graph.None && k.Graph.Bypass(c).Tied && !stall.Reenters(k.Graph, c) && stall.MustReenter(t, old) {
			inputs = append(inputs, c)
		}
	}
	return inputs
}

// rewired lists the components with a slot that gets another source, while values are on their way that need the old one.
func rewired(b *judge.Metadata, k *judge.Carry, behind []bool) (components []int) {
	for c, old := range k.Components {
		if old == graph.None || !behind[c] {
			continue
		}
		for input, slot := range k.Graph.Components[c].Slots {
			if slot != "" && k.Edges[k.Graph.Nodes[c].In+input] == graph.None && slices.Contains(b.Graph.Components[old].Slots, slot) {
				components = append(components, c)
				break
			}
		}
	}
	return components
}

// overwritten lists the components with a slot whose present value would be followed by results of an earlier program.
// A kept slot waits for those, unless the component needs a new one or must begin first, or its source may yet change.
func overwritten(t *ledger.Speculative, k *judge.Carry, plan, unprimed handover.Plan) (components []int) {
	g, stirred := k.Graph, t.Stirred(k, unprimed)
	// By component, since the last that has a present value of its own: whether the deploy changes what it gives,
	// whether earlier results have yet to pass it, and whether that present value may yet change.
	changed, stale, unsettled := make([]bool, len(g.Nodes)), make([]bool, len(g.Nodes)), make([]bool, len(g.Nodes))
	for c, old := range k.States {
		component, part := &g.Components[c], plan[c]
		if part == nil {
			continue
		}
		isStale := func(input int) bool {
			from, edge := component.From[input].Component, g.Nodes[c].In+input
			return stale[from] || t.WaitsOn(k, edge) && (changed[from] || predatesProgram(t, k.Edges[edge]))
		}
		slots := slices.DeleteFunc(slices.Clone(part.Primes), func(p handover.Prime) bool { return component.Slot(p.Input) == "" })
		edited := old == graph.None || handover.Edited(&t.Graph.Components[old], component, k.Edit)
		hurries := edited && component.Begins || slices.ContainsFunc(slots, func(p handover.Prime) bool { return !p.Kept })
		if slices.ContainsFunc(slots, func(p handover.Prime) bool {
			return (hurries || unsettled[component.From[p.Input].Component]) && isStale(p.Input)
		}) {
			components = append(components, c)
		}
		changed[c] = edited || len(part.Primes) > 0
		if old != graph.None && component.Presents {
			unsettled[c] = stirred[c]
			continue
		}
		for input, link := range component.From {
			changed[c], unsettled[c] = changed[c] || changed[link.Component], unsettled[c] || unsettled[link.Component]
			stale[c] = stale[c] || isStale(input)
		}
	}
	return components
}

// predatesProgram reports whether the first value on an edge entered the Body before the last deploy, which may have been an edit of its way.
func predatesProgram(t *ledger.Speculative, edge int) bool {
	origin, waits := t.Waiting(edge)
	return waits && origin.Time+1 < t.Corrected(t.Deployed) // Refined has taken one off
}
