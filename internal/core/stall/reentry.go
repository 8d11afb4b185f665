package stall

import (
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A value that is stuck in an input has set out on none of its paths. So a join that must keep their order can still let others pass,
// if the input then gives that value a turn behind those. See journal/bugs/other-sources-wait-at-a-meeting.md.

// Reenters reports whether a component is such an input.
func Reenters(g *graph.Graph, c int) bool { return g.Language >= OthersSince && g.Bypass(c).Reenters }

// MustReenter reports whether a component is such an input, and such a join has passed the first value in it.
func MustReenter(log *ledger.Speculative, c int) bool {
	g := log.Graph
	if !Reenters(g, c) || g.Nodes[c].Inbox == graph.None {
		return false
	}
	first, waits := log.Waiting(g.Nodes[c].In)
	behind := make([]bool, len(g.Nodes))
	behind[c] = waits
	g.Spread(behind)
	for join, is := range behind {
		if last := lastTurn(log, join); is && KeepsOrder(g, join) && last.Seq != 0 && last.Compare(&first) > 0 {
			return true
		}
	}
	return false
}

// KeepsOrder reports whether a component is such a join.
func KeepsOrder(g *graph.Graph, c int) bool {
	return g.Language >= graph.ChoicesSince && g.Bypass(c).Strict && g.Components[c].IfStuck != shape.Pass
}
