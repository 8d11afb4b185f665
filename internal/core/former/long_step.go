package former

import (
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A step of format 1 has a part, with a version, for every component that it touches, and all its
// lists are in order. Nothing makes one now, but its logs are still read.

// LongStep is what such a record has beyond a Step.
type LongStep struct {
	*record.Step
	Versions []uint64 // by part
	writes   []longWrite
}

type longWrite struct {
	component  int
	timer      bool
	key, value []byte
}

// ReadFields decodes all that follows the kind of a KindLongStep.
func (s *LongStep) ReadFields(r *wire.Reader) {
	s.Epoch, s.Host = r.Uint(), view.Host{Member: view.MemberID(r.Uint()), Boot: r.Uint()}
	for range r.Count() {
		c := r.Small()
		s.Versions = append(s.Versions, r.Uint())
		s.Parts = append(s.Parts, record.Part{Component: c, Bytes: r.Int(), Timers: r.Int()})
	}
	for range r.Count() {
		s.Takes = append(s.Takes, record.Take{Edge: r.Small(), Count: r.Small()})
	}
	for range r.Count() {
		s.Emissions = append(s.Emissions, record.Emission{Stream: r.Small(), Count: r.Small(), Written: r.Small(), Values: r.Bytes()})
	}
	for range r.Count() {
		s.writes = append(s.writes, longWrite{component: r.Small(), timer: r.Bool(), key: r.Bytes(), value: r.Bytes()})
	}
	s.Failed, s.Failures = r.Small(), r.Bytes()
}

// FitParts reports whether the step touches only the components of its parts, and gives those their writes.
func (s *LongStep) FitParts(g *graph.Graph) bool {
	var rest []record.Part
	inPart := func(c int) bool {
		for len(rest) > 0 && rest[0].Component < c {
			rest = rest[1:]
		}
		return len(rest) > 0 && rest[0].Component == c
	}
	rest = s.Parts
	for _, t := range s.Takes {
		if t.Edge >= len(g.Edges) || !inPart(g.Edges[t.Edge].Reader) {
			return false
		}
	}
	rest = s.Parts
	previous := graph.ErrorStream
	for _, e := range s.Emissions {
		if e.Stream <= previous || e.Stream >= len(g.Streams) || !inPart(g.Streams[e.Stream].Owner) || g.IsInbox(e.Stream) {
			return false
		}
		previous = e.Stream
	}
	rest = s.Parts
	for _, w := range s.writes {
		if !inPart(w.component) {
			return false
		}
		writes := &rest[0].StateWrites
		if w.timer {
			writes = &rest[0].TimerWrites
		}
		*writes = record.AppendWrite(*writes, w.key, w.value)
	}
	return true
}
