package ledger

import "github.com/hearthnet/bodyline/internal/core/wire"

// A step of format 1 has a part, with a version, for every component that it touches, and all its
// lists are in order. Nothing makes one now, but its logs are still read.

// longStep is what such a record has beyond a Step.
type longStep struct {
	*Step
	versions []uint64 // by part
	writes   []longWrite
}

type longWrite struct {
	component  int
	timer      bool
	key, value []byte
}

func (s *longStep) read(r *wire.Reader) {
	s.Epoch, s.Host = r.Uint(), Host{Member: MemberID(r.Uint()), Boot: r.Uint()}
	for range r.Count() {
		c := r.Small()
		s.versions = append(s.versions, r.Uint())
		s.Parts = append(s.Parts, Part{Component: c, Bytes: r.Int(), Timers: r.Int()})
	}
	for range r.Count() {
		s.Takes = append(s.Takes, Take{Edge: r.Small(), Count: r.Small()})
	}
	for range r.Count() {
		s.Emissions = append(s.Emissions, Emission{Stream: r.Small(), Count: r.Small(), Written: r.Small(), Values: r.Bytes()})
	}
	for range r.Count() {
		s.writes = append(s.writes, longWrite{component: r.Small(), timer: r.Bool(), key: r.Bytes(), value: r.Bytes()})
	}
	s.Failed, s.Failures = r.Small(), r.Bytes()
}

func (b *Metadata) applyLongStep(term uint64, empty *Step, r *wire.Reader) *Rejection {
	s := longStep{Step: empty}
	if s.read(r); r.Err() != nil {
		return errMalformed
	}
	if rejection := b.fence(term, s.Step); rejection != nil {
		return rejection
	}
	if rejection := b.judgeParts(&s); rejection != nil {
		return rejection
	}
	if !s.fitParts(b.Graph) || !s.isWellFormed() {
		return errMalformed
	}
	return b.settleStep(s.Step)
}

func (b *Metadata) judgeParts(s *longStep) *Rejection {
	previous := None
	for i, part := range s.Parts {
		if part.Component <= previous || part.Component >= len(b.Accounts) {
			return errMalformed
		}
		previous = part.Component
		if host, placed := b.View.Plan.HostOf(part.Component); !placed || host != s.Host {
			return reject(Invalid, "%s is not placed on the step's host", b.Graph.Components[part.Component].Name)
		}
		if s.versions[i] != b.Accounts[part.Component].Version {
			return reject(Invalid, "the step builds on another version of %s", b.Graph.Components[part.Component].Name)
		}
	}
	return nil
}

// fitParts reports whether the step touches only the components of its parts, and gives those their writes.
func (s *longStep) fitParts(g *Graph) bool {
	var rest []Part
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
	previous := ErrorStream
	for _, e := range s.Emissions {
		if e.Stream <= previous || e.Stream >= len(g.Streams) || !inPart(g.Streams[e.Stream].Owner) || g.ports[e.Stream].inbox {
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
		*writes = AppendWrite(*writes, w.key, w.value)
	}
	return true
}
