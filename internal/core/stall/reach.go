package stall

import (
	"math/big"
	"slices"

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
	return slices.ContainsFunc(f.log.Flows[first:first+len(f.Graph.Components[c].Ports)], func(flow judge.Flow) bool { return flow.Head > 0 })
}

// mayFollow reports whether a component can bring a value of the same source that belongs after what is stuck.
func (f *search) mayFollow(s stuck, c int) bool {
	if !f.shareASource(s.behind, c) {
		return false
	}
	r, entered := &f.reaches[c], record.Origin{Time: s.origin.Time, Seq: s.origin.Seq}
	// One from before the last deploy may have come by another path.
	return entered.Time <= f.log.Corrected(f.log.Deployed) || r.latest.Compare(&entered) >= 0 || new(big.Int).And(&f.sources[s.behind], &r.open).Sign() != 0
}
