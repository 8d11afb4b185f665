package judge

import (
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A step of format 1 has a part, with a version, for every component that it touches, and all its
// lists are in order. Nothing makes one now, but its logs are still read.

// longStep is what such a record has beyond a Step.
type longStep struct {
	*record.Step
	versions []uint64 // by part
	writes   []longWrite
}

type longWrite struct {
	component  int
	timer      bool
	key, value []byte
}

func (s *longStep) read(r *wire.Reader) {
	s.Epoch, s.Host = r.Uint(), view.Host{Member: view.MemberID(r.Uint()), Boot: r.Uint()}
	for range r.Count() {
		c := r.Small()
		s.versions = append(s.versions, r.Uint())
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

func (b *Metadata) applyLongStep(term uint64, empty *record.Step, r *wire.Reader) *record.Rejection {
	s := longStep{Step: empty}
	if s.read(r); r.Err() != nil {
		return record.ErrMalformed
	}
	if rejection := b.fence(term, s.Step); rejection != nil {
		return rejection
	}
	if rejection := b.judgeParts(&s); rejection != nil {
		return rejection
	}
	if !s.fitParts(b.Graph) || !s.IsWellFormed() {
		return record.ErrMalformed
	}
	return b.settleStep(s.Step)
}

func (b *Metadata) judgeParts(s *longStep) *record.Rejection {
	previous := graph.None
	for i, part := range s.Parts {
		if part.Component <= previous || part.Component >= len(b.Accounts) {
			return record.ErrMalformed
		}
		previous = part.Component
		if host, placed := b.View.Plan.HostOf(part.Component); !placed || host != s.Host {
			return record.Reject(record.Invalid, "%s is not placed on the step's host", b.Graph.Components[part.Component].Name)
		}
		if s.versions[i] != b.Accounts[part.Component].Version {
			return record.Reject(record.Invalid, "the step builds on another version of %s", b.Graph.Components[part.Component].Name)
		}
	}
	return nil
}

// fitParts reports whether the step touches only the components of its parts, and gives those their writes.
func (s *longStep) fitParts(g *graph.Graph) bool {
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
