package stall

import (
	"math/big"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// reach says what a component can bring for as long as the plan stands.
type reach struct {
	// open has the sources whose new values can get there. Every path from the others has a component without a host.
	open big.Int
	// latest is the last origin that any of those components took.
	latest record.Origin
}

func (f *search) findReach(c int) {
	r, spec, account := &f.reaches[c], &f.Graph.Components[c], &f.log.Accounts[c]
	cut := f.holdsUp(c) && !f.IsPlaced(c)
	r.latest = record.FirstOrigin
	switch links := f.links(c); {
	case cut && account.Last.Seq != 0:
		r.latest = account.Last.Origin().Corrected(&f.log.View.Clock, account.ClockEpoch)
	case cut && !f.hasEmitted(c):
	case spec.Plain && spec.Edge == shape.Inner && len(links) > 0 && len(links) == len(spec.From): // it has no timers, so it emits only as it takes
		for _, edge := range links {
			from := &f.reaches[f.writer(edge)]
			if r.open.Or(&r.open, &from.open); from.latest.Compare(&r.latest) > 0 {
				r.latest = from.latest
			}
		}
	default:
		r.open.Set(&f.sources[c])
	}
}

func (f *search) hasEmitted(c int) bool {
	first := f.Graph.Nodes[c].Out
	return slices.ContainsFunc(f.log.Flows[first:first+len(f.Graph.Components[c].Ports)], func(flow judge.StreamProgress) bool { return flow.Head > 0 })
}

// beforeJoins marks the components whose values go on to one that reads several, or meet others in the broker.
func beforeJoins(g *graph.Graph) []bool {
	marked := make([]bool, len(g.Nodes))
	for c := range slices.Backward(marked) {
		marked[c] = marked[c] || g.Kin.Has(c)
		for from := range g.Before(c) {
			marked[from] = marked[from] || marked[c] || len(g.Components[c].From) > 1
		}
	}
	return marked
}

// mayFollow reports whether an edge can bring a value of the same source that belongs after what is stuck.
// It takes that for granted before a later join, where a value that had been overtaken would come out of turn.
func (f *search) mayFollow(s stuck, edge int) bool {
	c := f.writer(edge)
	if shares := f.shareASource(s.behind, c); !shares || f.joinsLater[f.Graph.Edges[edge].Reader] {
		return shares
	}
	r, entered := &f.reaches[c], record.Origin{Time: s.origin.Time, Seq: s.origin.Seq}
	// One from before a deploy may have come by another path.
	return entered.Time <= f.log.Rewired() || r.latest.Compare(&entered) >= 0 || new(big.Int).And(&f.sources[s.behind], &r.open).Sign() != 0
}
