package stall

import (
	"math/big"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A join that is told to let others pass has given up the order between its sources' paths. If one of its values still waited
// for a stuck sibling further on, the others would wait behind it on their connection. See journal/bugs/other-sources-wait-at-a-meeting.md.

// OthersSince is the first language in which nothing waits there, as all its hosts know.
const OthersSince = 7

// leeway has two sets of a component's sources.
type leeway struct {
	// released are those of such joins on the way to it, and stopped those with a path to it that does not run.
	released, stopped big.Int
}

func (f *search) findLeeway(c int) {
	l, spec := &f.leeways[c], &f.Graph.Components[c]
	for input, link := range spec.From {
		if link.Component < c && !spec.IsSetting(input) {
			from := &f.leeways[link.Component]
			l.released.Or(&l.released, &from.released)
			l.stopped.Or(&l.stopped, new(big.Int).And(&from.stopped, &f.sources[link.Component]))
		}
	}
	if spec.Edge == shape.Effect {
		l.released.SetInt64(0)
	} else if spec.IfStuck == shape.Pass && len(spec.From) > 1 && f.funnels[c] != shape.PlainFunnel {
		l.released.Set(&f.sources[c])
	}
	if f.Has(c) {
		l.stopped.Set(&f.sources[c])
	}
}

// goesOn reports whether an edge carries a source that is neither stopped nor stuck, and only released ones could fall out of order if it did not wait.
func (f *search) goesOn(edge int, s stuck) bool {
	c, from := f.Graph.Edges[edge].Reader, f.writer(edge)
	released, passed := &f.leeways[from].released, &f.sources[s.cause]
	if s.behind != graph.None {
		passed = &f.sources[s.behind]
	}
	switch {
	case f.Graph.Language < OthersSince || released.Sign() == 0 || isWithin(&f.sources[from], new(big.Int).Or(&f.leeways[c].stopped, passed)):
		return false
	case f.keepsOrder(c): // Whatever is passed there falls behind on that path only. It still waits for a source that does not run.
		return len(f.Graph.Components[s.cause].From) > 0 && isWithin(passed, &f.leeways[c].released)
	}
	return isWithin(new(big.Int).And(passed, &f.sources[from]), released)
}

func isWithin(part, whole *big.Int) bool { return new(big.Int).AndNot(part, whole).Sign() == 0 }
