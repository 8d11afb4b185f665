package stall

import (
	"math/big"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// MayWait tells whether a component's values may have to wait, given whether paths of one source meet there.
func (s Stops) MayWait() func(c int, meets bool) bool {
	downstream := s.Owed()
	if downstream == nil {
		return func(int, bool) bool { return false }
	}
	funnels, guarded := shape.Funnels(s.Graph.Components), s.guardedJoins()
	return func(c int, meets bool) bool {
		return downstream[c] && (meets || funnels[c] != shape.NoFunnel || guarded != nil && guarded[c])
	}
}

// holdsAll reports whether the values of every source wait at a component for what is stuck.
func (f *search) holdsAll(c int, s stuck) bool {
	return waitsAt(f.funnels[c], s) || f.guards(c, s) && f.Graph.Components[c].Joins()
}

// waitsAt has values go on in front of a watchdog that does not wait, or it would fire for want of them.
func waitsAt(funnel shape.Funnel, s stuck) bool {
	return funnel == shape.PlainFunnel || funnel == shape.WatchedFunnel && s.behind != graph.None
}

// asSeenBy has a join that needs no choice, since one source reaches it by all its inputs, keep the order all the same. That source's
// values may be dropped on the stuck path, and so cannot be relied on to wait. Behind a join that lets others pass,
// only the sources of the stopped component do.
func (f *search) asSeenBy(edge int, s stuck) stuck {
	c, from := f.Graph.Edges[edge].Reader, f.writer(edge)
	switch {
	case !f.keepsOrder(c) || f.shareASource(s.behind, from):
	case !s.passable && f.hasCommonSource(c):
		s.behind = from
	default:
		s.behind = s.cause
	}
	return s
}

func (f *search) keepsOrder(c int) bool { return KeepsOrder(f.Graph, c) }

func (f *search) hasCommonSource(c int) bool {
	common := big.NewInt(-1)
	for from := range f.Graph.Before(c) {
		common.And(common, &f.sources[from])
	}
	return common.Sign() > 0
}
