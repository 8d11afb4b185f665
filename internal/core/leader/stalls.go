package leader

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/stall"
)

// stops returns what would not run if these components were paused. Between a deploy and its plan, that is not known.
func (l *Leader) stops(paused []int) (stops stall.Stops, known bool) {
	g, plan := l.speculative.Graph, &l.speculative.View.Plan
	return stall.Stops{Graph: g, Plan: plan, Paused: paused, Overfull: l.overflow.overfull}, plan.Program == g.Hash && l.saved.Graph.Hash == g.Hash
}

// stalls returns what would have to wait for components that do not run, if these were paused.
func (l *Leader) stalls(paused []int) stall.Waits {
	if stops, known := l.stops(paused); known {
		return stops.Find(l.speculative)
	}
	return stall.Waits{}
}

// mayStall reports whether a component that does not run has others after it.
func (l *Leader) mayStall() bool {
	stops, known := l.stops(l.overflow.held)
	return known && stops.Downstream() != nil
}

// waitingTroubles lists the components that run, but have values or timers that wait for one that does not.
func (l *Leader) waitingTroubles() (list record.Troubles) {
	g, waits, awaited := l.speculative.Graph, l.stalls(l.overflow.held), map[int]int{}
	for _, edge := range slices.Sorted(maps.Keys(waits.Values)) {
		if wait := waits.Values[edge]; wait.Begun {
			awaited[g.Edges[edge].Reader] = wait.For
		}
	}
	for c, wait := range waits.Timers {
		if wait.Begun {
			awaited[c] = wait.For
		}
	}
	for _, c := range slices.Sorted(maps.Keys(awaited)) {
		list = list.Add(record.Trouble{Kind: record.Waiting, Component: g.Components[c].Name, Count: 1, Cause: g.Components[awaited[c]].Name})
	}
	return list
}

// spareAwaited takes components out of paused if backlogs wait for them, and they feed nothing else that fills the Body. Otherwise
// neither could ever go on. The backlogs are streams, and the components in firm stay paused whatever waits for them.
func (l *Leader) spareAwaited(paused, firm map[int]string, backlogs []int) {
	g := l.saved.Graph
	for count := 0; count != len(paused); {
		count = len(paused)
		waits, feeds := l.stalls(slices.Sorted(maps.Keys(paused))), map[int]bool{}
		var awaited []int
		for _, stream := range backlogs {
			readers := g.Streams[stream].Readers
			if len(readers) == 0 {
				continue
			}
			slowest := slices.MinFunc(readers, func(a, b int) int { return cmp.Compare(l.saved.Cursors[a], l.saved.Cursors[b]) })
			if wait := waits.Values[slowest]; wait.Begun && paused[wait.For] != "" {
				awaited = append(awaited, wait.For)
			} else if paused[g.Edges[slowest].Reader] == "" {
				g.Upstream(g.Streams[stream].Owner, func(c int) (first bool) {
					first, feeds[c] = !feeds[c], true
					return first
				})
			}
		}
		for _, c := range awaited {
			if !feeds[c] && firm[c] == "" {
				delete(paused, c)
			}
		}
	}
}
