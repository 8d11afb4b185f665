package limits

import (
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// An output that has as many values as its keep allows drops one for each that it gets. To refuse its input would keep
// a Body full that the next value might empty. See journal/bugs/large-record-tile-never-shows.md.

// replaceable is the mean size of the values of such an output, and 0 for any other component.
func (r review) replaceable(c int) int64 {
	outbox, keep := r.saved.Graph.Nodes[c].Outbox, r.saved.Graph.Components[c].KeepCount
	if outbox == graph.None || keep == 0 || !r.saved.Expires(outbox) || r.saved.Flows[outbox].Head-r.saved.Gone(outbox) < keep {
		return 0
	}
	return r.saved.BytesAfter(outbox, r.saved.Gone(outbox)) / int64(keep)
}

// replacing is the room for a value on its way to the one that it replaces, when the Body has both.
func (r review) replacing() int64 {
	var bytes int64
	for c := range r.saved.Graph.Nodes {
		bytes += withJitter(r.replaceable(c))
	}
	return min(bytes, shape.MaxValueBytes)
}

// withJitter allows for values that are alike, such as a camera's pictures, not being of just one size.
func withJitter(bytes int64) int64 { return bytes + bytes/8 }

// letReplace holds all that feed an output to values of about the size that it keeps.
func (r review) letReplace(c int, size int64) {
	feeders(r.saved.Graph, c, func(up int) bool {
		name := r.saved.Graph.Components[up].Name
		larger := withJitter(size) > r.replaces[name]
		if larger {
			r.replaces[name] = withJitter(size)
		}
		return larger
	})
}
