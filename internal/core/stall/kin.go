package stall

import (
	"iter"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Kindred outputs meet in the broker, which runs beside the leader and so reads in the log what it must wait for.

// HeldKin lists the kindred outputs whose meeting a stopped component may hold up.
func (s Stops) HeldKin() (outputs []int) {
	if len(s.Graph.Kin.Sets) == 0 {
		return nil
	}
	downstream := s.Downstream()
	for _, set := range s.Graph.Kin.Sets {
		if slices.ContainsFunc(set, func(c int) bool { return s.Has(c) || downstream != nil && downstream[c] }) {
			outputs = append(outputs, set...)
		}
	}
	return outputs
}

// Underway gives the first value on each of a component's connections, and the bound of its timers. With each comes
// the component from whose sources it stems.
func (s Stops) Underway(log *ledger.Speculative, c int) iter.Seq2[int, record.Origin] {
	return func(yield func(int, record.Origin) bool) {
		g := s.Graph
		if apart := g.Components[c].Edge == shape.Effect || s.Has(c) && !s.holdsUp(c); apart && !g.Kin.Has(c) {
			return
		}
		for input, link := range g.Components[c].From {
			if link.Component >= c || g.Components[c].IsSetting(input) {
				continue
			}
			if origin, waits := log.Waiting(g.Nodes[c].In + input); waits && !yield(link.Component, origin) {
				return
			}
		}
		if origin, known := BeforeTimers(log, c); known {
			yield(c, origin)
		}
	}
}
