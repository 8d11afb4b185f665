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

// A funnel joins several connections, and compares their values or passes them only to components that do.
// A value that overtook a stuck one there would stay ahead of it, and the two would be judged out of turn.
type funnel uint8

const (
	noFunnel funnel = iota
	plainFunnel
	// A timedFunnel has timers, or a component on its way to those has.
	timedFunnel
)

func findFunnels(g *graph.Graph) []funnel {
	// way has the kind that a component's readers would make it, and free marks those with a reader that leads elsewhere.
	funnels, way, free := make([]funnel, len(g.Nodes)), make([]funnel, len(g.Nodes)), make([]bool, len(g.Nodes))
	for e, edge := range g.Edges {
		if g.ClosesLoop(e) {
			free[g.Owner(edge.Stream)], free[edge.Reader] = true, true
		}
	}
	for c := range slices.Backward(funnels) {
		spec, kind := &g.Components[c], way[c]
		if free[c] || spec.Edge != shape.Inner {
			kind = noFunnel
		} else if kind != noFunnel && !spec.Plain {
			kind = timedFunnel
		}
		if spec.Compares() {
			kind = plainFunnel
		}
		if len(spec.From) > 1 {
			funnels[c] = kind
		}
		for from := range g.Before(c) {
			way[from], free[from] = max(way[from], kind), free[from] || kind == noFunnel
		}
	}
	return funnels
}

// holdsAll reports whether the values of every source wait at a component for what is stuck. In front of timers
// they do so only if those wait too, or a watchdog would fire for want of them.
func (f *search) holdsAll(c int, s stuck) bool {
	return f.funnels[c] == plainFunnel || f.funnels[c] == timedFunnel && s.behind != graph.None && f.holdsUpTimers(s)
}
