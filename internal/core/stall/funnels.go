package stall

import (
	"cmp"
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

// A funnel joins several connections, or one and its clients, whose values are compared there or further on.
// A value that overtook another there would stay ahead of it, and the two would be judged out of turn.
// A join whose author has told it to wait is one too.
type funnel uint8

const (
	noFunnel funnel = iota
	plainFunnel
	// A timedFunnel has timers that a value can move or cancel, or a component on each of its ways has.
	timedFunnel
	// In a watchedFunnel, each way has those of a watchdog or a clock.
	watchedFunnel
)

func findFunnels(g *graph.Graph) []funnel {
	funnels := make([]funnel, len(g.Nodes))
	for c, judged := range slices.Backward(shape.Judged(g.Components)) {
		spec, way := &g.Components[c], max(funnels[c], plainFunnel)
		if spec.Compares() || spec.Steered {
			way = plainFunnel
		}
		switch {
		case !judged:
			way = noFunnel
		case spec.Kind == "watchdog":
			way = watchedFunnel
		case spec.Edge == shape.Inner && !spec.Plain && !spec.Delays:
			way = max(way, timedFunnel)
		}
		for from := range g.Before(c) {
			if way != noFunnel { // of several ways, the one that needs most order counts
				funnels[from] = min(cmp.Or(funnels[from], way), way)
			}
		}
		if funnels[c] = way; g.Components[c].FollowsOnly() {
			funnels[c] = watchedFunnel
		} else if g.Nodes[c].Ins < 2 {
			funnels[c] = noFunnel
		} else if spec.IfStuck == shape.Wait {
			funnels[c] = plainFunnel
		}
	}
	return funnels
}

// holdsAll reports whether the values of every source wait at a component for what is stuck. In front of timers
// they do so only if those wait too, or the timers would fire for want of them.
func (f *search) holdsAll(c int, s stuck) bool {
	if f.funnels[c] < timedFunnel {
		return f.funnels[c] == plainFunnel
	}
	return f.holdsUpTimers(s) && (s.behind != graph.None || f.funnels[c] != watchedFunnel)
}
