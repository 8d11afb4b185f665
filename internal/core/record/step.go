package record

import (
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// CheckValues is blob.Holds, in the one walk that a replica takes over them. If all are short and
// none is a blob.Ref, it also returns the last, with its length.
func CheckValues(values []byte, count, limit int, runs bool) (last []byte, ok bool) {
	before, rest := wire.SkipShort(values, count-1)
	if one, end := wire.SkipShort(rest, 1); before+one == count && len(end) == 0 && count > 0 {
		return rest, true
	}
	return nil, blob.Holds(rest, count-before, limit, runs)
}

// Step is one atomic record of a host's work on any number of its components. Its lists may name a
// component, edge or stream more than once.
type Step struct {
	Epoch uint64
	Host  view.Host
	// Version is the Metadata's Steps when the epoch began, plus the host's earlier steps in it.
	// Shipped steps are counted apart, since others may pass them.
	Version uint64
	Shipped bool

	Parts []Part
	Takes []Take
	Skims []Skim `since:"7"`
	// Passes come before Emissions in their streams.
	Passes    []Pass
	Emissions []Emission
	// Failures holds Failed values for the error stream, each appended with wire.AppendBytes.
	Failed   int
	Failures []byte
	// Notes tell package trace of the calls. No verdict depends on them.
	Notes []byte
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
	// Counts is set if a source has taken a message that is now its last value. Counted is that message, or empty if it is too large to keep.
	Counts  bool
	Counted []byte
	// folded, unless nil, is what Pack made of StateWrites, which are then empty.
	folded []byte
	// Unfolded is set if StateWrites were read from that.
	Unfolded bool
	// Named is set by IsWellFormed if some of the state may be a blob.Ref.
	Named bool
}

func (p *Part) HasTimes() bool { return p.Clock != 0 || p.Due != 0 || p.Last != Turn{} }

// Take says how many values were consumed from an edge.
type Take struct{ Edge, Count int }

// Skim says that the untied values of an edge have been consumed up to the one numbered Through, though others before them wait.
type Skim struct {
	Edge    int
	Through uint64
}

// Pass adds Count values to a stream, and has every reader consume them.
type Pass struct{ Stream, Count int }

// Emission adds Count values to a stream. Only the last Written of them are in Values:
// every reader consumed the others within the step.
type Emission struct {
	Stream, Count, Written int
	Values                 []byte
	// Origins has those of the Values, if any does not start with this step.
	Origins []byte
	// Last is set by IsWellFormed to what CheckValues found.
	Last []byte
}

// Reset empties the step and keeps its storage.
func (s *Step) Reset() {
	clear(s.Parts)
	clear(s.Emissions)
	*s = Step{Parts: s.Parts[:0], Takes: s.Takes[:0], Passes: s.Passes[:0], Emissions: s.Emissions[:0]}
}

// MaxEncodedBytes leaves room for the framing of the largest value.
const MaxEncodedBytes = 2 * shape.MaxValueBytes

// IsWellFormed reports whether the writes and values of a step are whole. It notes what it finds in Part.Named and Emission.Last.
func (s *Step) IsWellFormed() bool {
	for i := range s.Parts {
		p := &s.Parts[i]
		state, named := checkWrites(p.StateWrites)
		timers, _ := checkWrites(p.TimerWrites)
		if p.Named = named; !state || !timers {
			return false
		}
	}
	for i := range s.Emissions {
		e := &s.Emissions[i]
		last, ok := CheckValues(e.Values, e.Written, MaxEncodedBytes, true)
		if e.Last = last; !ok || e.Written > e.Count {
			return false
		}
	}
	return blob.Holds(s.Failures, s.Failed, MaxEncodedBytes, false)
}

// checkWrites reports whether writes are whole, and whether a value starts as a blob.Ref does.
func checkWrites(writes []byte) (whole, named bool) {
	r := wire.NewReader(writes)
	for r.More() {
		_, value := r.Pair()
		named = named || len(value) > 0 && value[0] == 0
	}
	return r.Err() == nil, named
}
