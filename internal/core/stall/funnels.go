package stall

import (
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// MayWait tells whether a component's values may have to wait, given whether paths of one source meet there.
func (s Stops) MayWait() func(c int, meets bool) bool {
	downstream := s.Downstream()
	if downstream == nil {
		return func(int, bool) bool { return false }
	}
	funnels := shape.Funnels(s.Graph.Components)
	return func(c int, meets bool) bool {
		return downstream[c] && (meets || funnels[c] != shape.NoFunnel)
	}
}

// holdsAll reports whether the values of every source wait at a component for what is stuck. In front of timers
// they do so only if those wait too, or the timers would fire for want of them.
func (f *search) holdsAll(c int, s stuck) bool {
	return f.waitsAt(f.funnels[c], s) || f.Graph.Bypass(c).Insists
}

func (f *search) waitsAt(funnel shape.Funnel, s stuck) bool {
	if funnel < shape.TimedFunnel {
		return funnel == shape.PlainFunnel
	}
	return f.holdsUpTimers(s) && (s.behind != graph.None || funnel != shape.WatchedFunnel)
}

// asSeenBy has an edge of a join that must keep the order wait for any stopped component that its source leads to, whatever is stuck there.
// Such a join needs no choice if one source reaches it by all its inputs, and so relies on that.
func (f *search) asSeenBy(edge int, s stuck) stuck {
	c := f.Graph.Edges[edge].Reader
	keepsOrder := f.Graph.Language >= graph.ChoicesSince && f.Graph.Bypass(c).Strict && f.Graph.Components[c].IfStuck != shape.Pass
	if keepsOrder && !f.shareASource(s.behind, f.writer(edge)) {
		s.behind = s.cause
	}
	return s
}
