package ledger

import (
	"slices"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Step is one atomic record of a host's work on any number of its components. Its lists may name a
// component, edge or stream more than once.
type Step struct {
	Epoch uint64
	Host  Host
	// Version is the Metadata's Steps when the epoch began, plus the host's earlier steps in it.
	// Shipped steps are counted apart, since others may pass them.
	Version uint64
	Shipped bool

	Parts []Part
	Takes []Take
	// Passes come before Emissions in their streams.
	Passes    []Pass
	Emissions []Emission
	// Failures holds Failed values for the error stream, each appended with wire.AppendBytes.
	Failed   int
	Failures []byte
}

// Part says that a component has been called, or has changed what it stores.
type Part struct {
	Component int
	// Bytes and Timers say how much the state and timers grew, and how many more timers are set.
	Bytes, Timers int64
	// StateWrites and TimerWrites hold keys and values in turn, each appended with wire.AppendBytes.
	// An empty value deletes.
	StateWrites, TimerWrites []byte
	// Clock, unless zero, is the latest time that its calls have seen, before which no later call may be.
	// Due, unless zero, is when its first timer is due, as the Time of an Origin.
	Clock, Due int64
	// Last, unless zero, is that of its latest call, before which nothing that it emits may be.
	Last Turn
	// Owed is set if it has yet to be given its present values, and so keeps its Version.
	Owed bool
	// folded, unless nil, is what Pack made of StateWrites, which are then empty.
	folded []byte
	// unfolded is set if StateWrites were read from that.
	unfolded bool
	// named is set by the judge if some of the state may be a blob.Ref.
	named bool
}

func (p *Part) hasTimes() bool { return p.Clock != 0 || p.Due != 0 || p.Last != Turn{} }

// Take says how many values were consumed from an edge.
type Take struct{ Edge, Count int }

// Pass adds Count values to a stream, and has every reader consume them.
type Pass struct{ Stream, Count int }

// Emission adds Count values to a stream. Only the last Written of them are in Values:
// every reader consumed the others within the step.
type Emission struct {
	Stream, Count, Written int
	Values                 []byte
	// Origins has those of the Values, if any does not start with this step.
	Origins []byte
	// last is what checkValues found.
	last []byte
}

// Reset empties the step and keeps its storage.
func (s *Step) Reset() {
	clear(s.Parts)
	clear(s.Emissions)
	*s = Step{Parts: s.Parts[:0], Takes: s.Takes[:0], Passes: s.Passes[:0], Emissions: s.Emissions[:0]}
}

// All Bodies read their steps into the same few, which so stay in the processor's cache.
var spareSteps = sync.Pool{New: func() any { return new(Step) }}

func (b *Metadata) applyStepRecord(term, kind uint64, r *wire.Reader) *Rejection {
	s := spareSteps.Get().(*Step)
	defer spareSteps.Put(s)
	defer s.Reset()
	if kind == kindLongStep {
		return b.applyLongStep(term, s, r)
	}
	if s.read(r); r.Err() != nil {
		return errMalformed
	}
	return b.applyStep(term, s)
}

// fence ends an epoch. A plan record seals the one before it just by being in the log:
// from that position on, every replica rejects the old epoch's steps here, whatever their
// host believes and however late they come.
//
// The term matters because hosts run ahead of the commit. A step may have consumed values that
// only its leader's log held, and another leader's log could hold others under the same numbers.
func (b *Metadata) fence(term uint64, s *Step) *Rejection {
	if s.Epoch != b.View.Plan.Epoch || !b.Live(term) {
		return reject(Superseded, "epoch %d is over", s.Epoch)
	}
	return nil
}

func (b *Metadata) applyStep(term uint64, s *Step) *Rejection {
	if rejection := b.fence(term, s); rejection != nil {
		return rejection
	}
	host := slices.Index(b.View.Plan.Hosts, s.Host)
	if host < 0 || host >= len(b.HostVersions) || !b.isPlacedOn(byte(host+1), s) {
		return reject(Invalid, "the step touches what is not placed on its host")
	}
	version := &b.HostVersions[host][0]
	if s.Shipped {
		version = &b.HostVersions[host][1]
	}
	if s.Version != *version {
		return reject(Invalid, "the step builds on version %d of its host's components, not %d", s.Version, *version)
	}
	if !s.isWellFormed() {
		return errMalformed
	}
	rejection := b.settleStep(s)
	if rejection == nil {
		*version++
	}
	return rejection
}

// beginVersions follows a plan. A runner that started from an earlier position of the log has a lower version.
func (b *Metadata) beginVersions(plan *Plan) {
	b.HostVersions = slices.Repeat([][2]uint64{{b.Steps, b.Steps}}, len(plan.Hosts))
}

// isPlacedOn reports whether all that the step names exists, and has this place in the plan.
func (b *Metadata) isPlacedOn(place byte, s *Step) bool {
	g, placement := b.Graph, b.View.Plan.Placement
	emits := func(stream int) bool {
		return stream != ErrorStream && stream < len(g.ports) && !g.ports[stream].inbox && placement[g.ports[stream].owner] == place
	}
	for i := range s.Parts {
		if c := s.Parts[i].Component; c >= len(placement) || placement[c] != place {
			return false
		}
	}
	for _, t := range s.Takes {
		if t.Edge >= len(g.Edges) || placement[g.Edges[t.Edge].Reader] != place {
			return false
		}
	}
	for _, p := range s.Passes {
		if !emits(p.Stream) || g.ports[p.Stream].outbox {
			return false
		}
		for _, edge := range g.readersOf(p.Stream) {
			if placement[g.Edges[edge].Reader] != place {
				return false
			}
		}
	}
	for i := range s.Emissions {
		if !emits(s.Emissions[i].Stream) {
			return false
		}
	}
	return true
}

// maxEncodedBytes leaves room for the framing of the largest value.
const maxEncodedBytes = 2 * shape.MaxValueBytes

func (s *Step) isWellFormed() bool {
	for i := range s.Parts {
		p := &s.Parts[i]
		state, named := checkWrites(p.StateWrites)
		timers, _ := checkWrites(p.TimerWrites)
		if p.named = named; !state || !timers {
			return false
		}
	}
	for i := range s.Emissions {
		e := &s.Emissions[i]
		last, ok := checkValues(e.Values, e.Written, maxEncodedBytes, true)
		if e.last = last; !ok || e.Written > e.Count {
			return false
		}
	}
	return blob.Holds(s.Failures, s.Failed, maxEncodedBytes, false)
}

// checkWrites reports whether writes are whole, and whether a value starts as a blob.Ref does.
func checkWrites(writes []byte) (whole, named bool) {
	r := wire.NewReader(writes)
	for r.More() {
		r.Bytes()
		value := r.Bytes()
		named = named || len(value) > 0 && value[0] == 0
	}
	return r.Err() == nil, named
}

// settleStep advances by a well-formed step, if its counts add up.
func (b *Metadata) settleStep(s *Step) *Rejection {
	adds := b.move(s, 1)
	for _, t := range s.Takes {
		adds = adds && b.Cursors[t.Edge] <= b.Flows[b.Graph.Edges[t.Edge].Stream].Head
	}
	if !adds {
		b.move(s, -1)
		return reject(Invalid, "the step consumes values that do not exist, or drops some that are needed")
	}
	b.Steps++
	b.shelveEmissions(s.Emissions)
	for i := range s.Parts {
		part := &s.Parts[i]
		account := &b.Accounts[part.Component]
		if !part.Owed {
			account.Version++
		}
		account.Bytes += part.Bytes
		account.Timers += part.Timers
		if account.Begun = true; part.hasTimes() {
			account.Clock, account.Due, account.Last, account.ClockEpoch = part.Clock, part.Due, part.Last, s.Epoch
		}
		if part.unfolded {
			b.implied += len(part.StateWrites)
		}
		b.shelf.write(folder{stateKeys, account.ID}, part.StateWrites, part.named)
		b.shelf.write(folder{timerKeys, account.ID}, part.TimerWrites, false)
	}
	if s.Failed > 0 {
		b.appendFailures(s.Failures)
	}
	return nil
}

// move shifts cursors and heads by the step, forward or back. Going forward, it reports whether
// every value that is not written has been consumed.
func (b *Metadata) move(s *Step, sign int) (consumed bool) {
	consumed = true
	for _, t := range s.Takes {
		b.Cursors[t.Edge] += uint64(sign * t.Count)
	}
	for _, p := range s.Passes {
		count, flow := uint64(sign*p.Count), &b.Flows[p.Stream]
		flow.Head += count
		for _, edge := range b.Graph.readersOf(p.Stream) {
			b.Cursors[edge] += count
			consumed = consumed && b.Cursors[edge] >= flow.Head
		}
	}
	for i := range s.Emissions {
		e := &s.Emissions[i]
		flow := &b.Flows[e.Stream]
		flow.Head += uint64(sign * e.Count)
		consumed = consumed && (e.Written == e.Count || b.consumed(e.Stream) >= flow.Head-uint64(e.Written))
	}
	return consumed
}

// shelveEmissions follows move, and so first takes the heads back.
func (b *Metadata) shelveEmissions(emissions []Emission) {
	for i := range emissions {
		b.Flows[emissions[i].Stream].Head -= uint64(emissions[i].Count)
	}
	for i := range emissions {
		e := &emissions[i]
		if b.Flows[e.Stream].Head += uint64(e.Count - e.Written); e.Written > 0 {
			b.appendEmitted(e)
		}
	}
}

func (b *Metadata) appendEmitted(e *Emission) {
	rest := Chunk{Origins: e.Origins}
	add := func(count int, values []byte) {
		chunk := b.nextChunk(e.Stream, count, values)
		chunk.Origins, chunk.passed = rest.Origins, rest.passed
		b.shelf.addChunk(e.Stream, chunk, e.last)
	}
	if e.last != nil {
		add(e.Written, e.Values)
		return
	}
	for count, stretch := range blob.Stretches(e.Values) {
		add(count, stretch)
		rest.passOrigins(count)
	}
}

func (b *Metadata) stateFolder(c int, timers bool) folder {
	if timers {
		return folder{timerKeys, b.Accounts[c].ID}
	}
	return folder{stateKeys, b.Accounts[c].ID}
}
