package stall

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
)

// A reader works out by itself a present value that a join has withheld. That must not pass what is stuck where the
// value would have come through. See journal/bugs/other-reader-voids-present.md.

// PresentsSince is the first language whose hosts all know those waits.
const PresentsSince = 5

// holdPresents finds the waits of a running component's withheld values. Later values on their edges need not wait.
func (f *search) holdPresents(edges []int, all []stuck) {
	for _, edge := range edges {
		first := slices.IndexFunc(all, func(s stuck) bool { return s.edge == edge && (f.isShared(s.cause, edge) || f.isShared(s.behind, edge)) })
		if first < 0 || f.Graph.Language < PresentsSince {
			continue
		}
		if present, owed := f.log.WithheldOn(edge); owed && present.Compare(&all[first].origin) > 0 {
			f.Presents[edge] = Wait{After: all[first].origin, For: all[first].cause, Begun: true, MayEnd: all[first].mayGo}
		}
	}
}

// isShared reports whether a component on the way to an edge is more than the path of one of several sources.
func (f *search) isShared(c, edge int) bool {
	if c == graph.None {
		return false
	}
	sources := &f.sources[c]
	return int(sources.TrailingZeroBits()) < sources.BitLen()-1 || sources.Cmp(&f.sources[f.writer(edge)]) == 0
}
