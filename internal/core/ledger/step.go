package ledger

import (
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Step is one atomic record of a host's work on any number of its components.
type Step struct {
	Epoch uint64
	Host  Host
	// Parts are in order of component. The other lists are in order of part.
	Parts     []Part
	Takes     []Take
	Emissions []Emission
	Writes    []Write
	// Failures holds Failed values for the error stream, each appended with wire.AppendBytes.
	Failed   int
	Failures []byte
}

// Part says that a step builds on one version of a component. Its cursors, state and timers
// change only together with its version, so the version stands for all of them.
type Part struct {
	Component int
	Version   uint64
	// Bytes and Timers say how much the state and timers grew, and how many more timers are set.
	Bytes, Timers int64
}

// Take says how many values were consumed from an edge.
type Take struct{ Edge, Count int }

// Emission adds Count values to a stream. Only the last Written of them are in Values:
// every reader consumed the others within the step.
type Emission struct {
	Stream, Count, Written int
	Values                 []byte
}

// Write changes one key of a component's state, or one of its timers. An empty Value deletes.
type Write struct {
	Component  int
	Timer      bool
	Key, Value []byte
}

// Reset empties the step and keeps its storage.
func (s *Step) Reset() {
	clear(s.Emissions)
	clear(s.Writes)
	*s = Step{Parts: s.Parts[:0], Takes: s.Takes[:0], Emissions: s.Emissions[:0], Writes: s.Writes[:0]}
}

// applyStep is the fence. A plan record seals the epoch before it just by being in the log:
// from that position on, every replica rejects the old epoch's steps here, whatever their
// host believes and however late they come.
//
// The term matters because hosts run ahead of the commit. A step may have consumed values that
// only its leader's log held, and another leader's log could hold others under the same numbers.
func (b *Metadata) applyStep(term uint64, s *Step) *Rejection {
	if s.Epoch != b.View.Plan.Epoch || !b.Live(term) {
		return reject(Superseded, "epoch %d is over", s.Epoch)
	}
	if rejection := b.judgeParts(s); rejection != nil {
		return rejection
	}
	if !b.withinParts(s) {
		return errMalformed
	}
	b.move(s, 1)
	adds := b.addsUp(s)
	b.move(s, -1)
	if !adds {
		return reject(Invalid, "the step consumes values that do not exist, or drops some that are needed")
	}
	b.advance(s)
	return nil
}

func (b *Metadata) judgeParts(s *Step) *Rejection {
	previous := None
	for _, part := range s.Parts {
		if part.Component <= previous || part.Component >= len(b.Accounts) {
			return errMalformed
		}
		previous = part.Component
		if host, placed := b.View.Plan.HostOf(part.Component); !placed || host != s.Host {
			return reject(Invalid, "%s is not placed on the step's host", b.Graph.Components[part.Component].Name)
		}
		if part.Version != b.Accounts[part.Component].Version {
			return reject(Invalid, "the step builds on another version of %s", b.Graph.Components[part.Component].Name)
		}
	}
	return nil
}

// withinParts reports whether the step is well formed and touches only the components of its parts.
func (b *Metadata) withinParts(s *Step) bool {
	g := b.Graph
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
		if e.Stream <= previous || e.Stream >= len(g.Streams) || e.Written > e.Count {
			return false
		}
		previous = e.Stream
		stream := &g.Streams[e.Stream]
		if !inPart(stream.Owner) || g.ports[e.Stream].inbox || !blob.Holds(e.Values, e.Written, maxEncodedBytes, true) {
			return false
		}
	}
	rest = s.Parts
	for _, w := range s.Writes {
		if !inPart(w.Component) {
			return false
		}
	}
	return blob.Holds(s.Failures, s.Failed, maxEncodedBytes, false)
}

// maxEncodedBytes leaves room for the framing of the largest value.
const maxEncodedBytes = 2 * shape.MaxValueBytes

// move shifts cursors and heads by the step, forward or back.
func (b *Metadata) move(s *Step, sign int) {
	for _, t := range s.Takes {
		b.Cursors[t.Edge] += uint64(sign * t.Count)
	}
	for _, e := range s.Emissions {
		b.Flows[e.Stream].Head += uint64(sign * e.Count)
	}
}

// addsUp checks the cursors and heads that the step would leave.
func (b *Metadata) addsUp(s *Step) bool {
	for _, t := range s.Takes {
		if b.Cursors[t.Edge] > b.Flows[b.Graph.Edges[t.Edge].Stream].Head {
			return false
		}
	}
	for _, e := range s.Emissions {
		if e.Written < e.Count && b.consumed(e.Stream) < b.Flows[e.Stream].Head-uint64(e.Written) {
			return false
		}
	}
	return true
}

func (b *Metadata) advance(s *Step) {
	for _, part := range s.Parts {
		account := &b.Accounts[part.Component]
		account.Version++
		account.Bytes += part.Bytes
		account.Timers += part.Timers
		account.Begun = true
	}
	for _, t := range s.Takes {
		b.Cursors[t.Edge] += uint64(t.Count)
	}
	for _, e := range s.Emissions {
		b.Flows[e.Stream].Head += uint64(e.Count - e.Written)
		if e.Written > 0 {
			b.append(e.Stream, e.Values)
		}
	}
	for _, w := range s.Writes {
		b.shelf.put(b.stateFolder(w.Component, w.Timer), w.Key, w.Value)
	}
	if s.Failed > 0 {
		b.appendFailures(s.Failures)
	}
}

func (b *Metadata) stateFolder(c int, timers bool) folder {
	if timers {
		return folder{timerKeys, b.Accounts[c].ID}
	}
	return folder{stateKeys, b.Accounts[c].ID}
}
