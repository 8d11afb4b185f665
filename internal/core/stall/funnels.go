package stall

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// MayWait tells whether a component's values may have to wait, given whether paths of one source meet there.
func (s Stops) MayWait() func(c int, meets bool) bool {
	downstream := s.Downstream()
	if downstream == nil {
		return func(int, bool) bool { return false }
	}
	funnels := findFunnels(s.Graph)
	return func(c int, meets bool) bool {
		return downstream[c] && (meets || funnels[c] != noFunnel)
	}
}

// A funnel joins several connections, or one and its clients, whose values leave the program only once they have been compared, or as a setting.
// A value that overtook a stuck one there would stay ahead of it, and the two would be judged out of turn.
type funnel uint8

const (
	noFunnel funnel = iota
	plainFunnel
	// A timedFunnel has timers, or a component after it has.
	timedFunnel
)

// way says where a component's values go. All but sets end at the first component that compares them.
type way uint8

const (
	compared way = 1 << iota
	// sets means that others are judged by them.
	sets
	// leaves means that they go to an output or an effect, or round a loop.
	leaves
	timed
)

// findWays gives the way of each component's values, from its own timers on.
func findWays(g *graph.Graph) []way {
	ways := make([]way, len(g.Nodes))
	for e, edge := range g.Edges {
		if g.ClosesLoop(e) {
			ways[g.Owner(edge.Stream)], ways[edge.Reader] = leaves, leaves
		}
	}
	for c := range slices.Backward(ways) {
		spec := &g.Components[c]
		switch {
		case spec.Compares():
			ways[c] = compared | ways[c]&sets
		case spec.Edge == shape.Input: // a variable that clients set too
		case spec.Edge != shape.Inner:
			ways[c] = leaves
		case !spec.Plain:
			ways[c] |= timed
		}
		if spec.Kind == "variable" && ways[c]&sets != 0 { // What shows a setting can wait with it.
			ways[c] &^= leaves
		}
		for input, link := range spec.From {
			if link.Component < c {
				if ways[link.Component] |= ways[c]; spec.Slot(input) != "" && ways[c]&compared != 0 {
					ways[link.Component] |= sets
				}
			}
		}
	}
	return ways
}

func findFunnels(g *graph.Graph) []funnel {
	funnels := make([]funnel, len(g.Nodes))
	for c, way := range findWays(g) {
		switch {
		case g.Nodes[c].Ins < 2, way&(compared|leaves) != compared:
		case way&timed != 0:
			funnels[c] = timedFunnel
		default:
			funnels[c] = plainFunnel
		}
	}
	return funnels
}

// holdsAll reports whether the values of every source wait at a component for what is stuck. In front of timers
// they do so only if those wait too, or a watchdog would fire for want of them.
func (f *search) holdsAll(c int, s stuck) bool {
	return f.funnels[c] == plainFunnel || f.funnels[c] == timedFunnel && s.behind != graph.None && f.holdsUpTimers(s)
}
