package record

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Origin says what a value stems from: a value that entered the Body, a timer, or a component's beginning.
// Origins are in the order in which values would pass if each of those were followed to its end before
// the next, breadth first. See journal/order.md.
type Origin struct {
	// Time is when that was saved, or due. Now is the time that components see, and has no part in the order.
	Time, Now int64
	// Carried is set once Time has been corrected for an outage, or squeezed into one.
	Carried Carried
	// Birth gives the value's age, and has no part in the order.
	Birth Birth
	// The rest is kept only on the way to where paths from one source meet again, and is otherwise zero.
	// Seq is the value's number in its inbox, TimerSeq, BeginSeq, passingSeq or at most squeezedSeq. Tie orders timers.
	Seq int64
	Tie uint64
	// Depth counts the steps since, and Path lists those that took a branch other than the first.
	Depth uint64
	Path  string
}

// Carried says that a time was first noted in an Epoch before an outage, and has since been Moved by so much.
// A Clock moves times from either side of an outage differently, so a copy that is saved after one must still
// go by its first epoch, or it would lose its place among the others. See journal/bugs/outages-reorder-paths.md.
type Carried struct {
	Epoch uint64 `json:"e"`
	Moved int64  `json:"m,omitempty"`
}

// At one time, beginnings come before timers, and those before values.
const (
	BeginSeq = -2
	TimerSeq = -1
)

// passingSeq marks a value that may have overtaken others on its way to where their paths meet. It goes before all that lack the mark.
const passingSeq = -3

// A step back can leave an outage too short for the timers that were due in it. They then share its first moment, and
// keep their order by a Seq that is squeezedSeq, less how much earlier they would be.
const squeezedSeq = -4

// Passing returns the origin with that mark. Only a program of version 5 or later may give it.
func (o Origin) Passing() Origin {
	mark := o.Depth & untiedDepth
	o = o.Coarse()
	o.Seq, o.Depth = passingSeq, mark
	return o
}

// IsPassing reports whether the origin has that mark.
func (o *Origin) IsPassing() bool { return o.Seq == passingSeq }

// maxPathBytes allows for two forks of six bytes at every component, so it bounds only a path that goes round a loop.
const maxPathBytes = 12 * shape.MaxComponents

// Bounds on all origins.
var (
	FirstOrigin = Origin{Time: math.MinInt64}
	LastOrigin  = Origin{Time: math.MaxInt64}
)

// Compare orders two origins.
func (o *Origin) Compare(other *Origin) int {
	if o.IsPassing() != other.IsPassing() && min(o.Time, other.Time) > FirstOrigin.Time {
		if o.IsPassing() {
			return -1
		}
		return 1
	}
	if o.Time != other.Time {
		return cmp.Compare(o.Time, other.Time)
	}
	if o.Seq != other.Seq {
		return cmp.Compare(o.Seq, other.Seq)
	}
	if o.Tie != other.Tie {
		return cmp.Compare(o.Tie, other.Tie)
	}
	return o.compareInTurn(other)
}

// Lower makes o the earlier of the two.
func (o *Origin) Lower(other Origin) {
	if other.Compare(o) < 0 {
		*o = other
	}
}

// Step follows a value to one of its stream's readers, or a call to one of the values that it emits.
func (o Origin) Step(branch int) Origin {
	if o.Seq == 0 {
		return o
	}
	if o.Depth++; branch > 0 && len(o.Path) < maxPathBytes {
		var fork [6]byte // an earlier fork outweighs all later ones
		binary.BigEndian.PutUint16(fork[:], ^uint16(o.Depth))
		binary.BigEndian.PutUint32(fork[2:], uint32(branch))
		o.Path += string(fork[:])
	}
	return o
}

// After returns the origin of the value that is n further on in the same run.
func (o Origin) After(n uint64) Origin {
	if o.Seq > 0 {
		o.Seq += int64(n)
	}
	return o
}

// Within returns how many of a run of count values, from this origin on, are not after a limit.
func (o *Origin) Within(count uint64, limit *Origin) uint64 {
	switch {
	case o.Compare(limit) > 0:
		return 0
	case o.Time < limit.Time || o.Seq <= 0:
		return count
	}
	before := uint64(limit.Seq - o.Seq)
	if level := o.After(before); level.Compare(limit) <= 0 {
		before++
	}
	return min(count, before)
}

// Turn is the part of an Origin that all which stems from one value or timer shares.
type Turn struct {
	Time    int64   `json:"t"`
	Seq     int64   `json:"s,omitempty"`
	Tie     uint64  `json:"i,omitempty"`
	Carried Carried `json:"c,omitzero"`
	// Led is only for a component's last. It is how long after Time the latest timer was due that has gone ahead of it there.
	Led int64 `json:"l,omitempty" since:"6"`
}

// Turn returns the origin's.
func (o *Origin) Turn() Turn { return Turn{Time: o.Time, Seq: o.Seq, Tie: o.Tie, Carried: o.Carried} }

// Origin returns the first origin of the turn.
func (t Turn) Origin() Origin {
	return Origin{Time: t.Time, Carried: t.Carried, Seq: t.Seq, Tie: t.Tie}
}

// Noted returns the first noting of Time, for an origin that was saved in an epoch.
func (o *Origin) Noted(epoch uint64) view.Noted {
	return view.Noted{At: o.Time - o.Carried.Moved, Epoch: cmp.Or(o.Carried.Epoch, epoch)}
}

// Behind moves an origin to the turn after that of last. It keeps its birth and the time that components see.
func (o Origin) Behind(last *Origin) Origin {
	return Origin{Time: last.Time, Now: o.Now, Carried: last.Carried, Birth: o.Birth, Seq: last.Seq, Tie: last.Tie + 1}
}

// ComponentTies is a power of two above the number of components.
const ComponentTies = 1 << 14

// TieBehind returns the Tie of a component's timer that goes right after this origin, which stems from a timer too.
// Timers of one component and time leave room between them, for those that each leaves overdue further on.
func (o *Origin) TieBehind(c int) uint64 {
	if o.Tie>>32 == uint64(c) {
		return o.Tie&^(ComponentTies-1) + ComponentTies
	}
	return max(o.Tie+1, o.Tie&^(ComponentTies-1)|uint64(c))
}

// Refined gives a Coarse origin a turn of its own, by its number in a stream. That is before any which
// the stream's later values may have.
func (o Origin) Refined(seq uint64) Origin {
	if o.Seq == 0 {
		o.Time, o.Seq = o.Time-1, int64(seq)
	}
	return o
}

// Coarse leaves only the times.
func (o Origin) Coarse() Origin {
	if o.IsAhead() {
		o = o.Due()
	}
	return Origin{Time: o.Time, Now: o.Now, Carried: o.Carried, Birth: o.Birth}
}

// Corrected is Clock.Corrected, for an origin that was saved in an epoch. Its place in the order goes by the epoch that
// first noted it. So does the time that components see, unless that was taken from a later present. A birth needs no correction.
func (o Origin) Corrected(clock *view.Clock, epoch uint64) Origin {
	noted, ahead := o.Noted(epoch), o.Now-o.Time
	if o.Time = clock.Corrected(noted.At, noted.Epoch); o.Seq == TimerSeq || o.Seq <= squeezedSeq {
		o.Seq = TimerSeq
		if last, known := clock.LastBefore(noted.Epoch); known && o.Time <= last {
			o.Time, o.Seq = last+1, squeezedSeq-(last-o.Time)
		}
	}
	if ahead == 0 || ahead == 1 { // Refined takes one off
		o.Now = o.Time + ahead
	} else {
		o.Now = clock.Corrected(o.Now, epoch)
	}
	if clock.HasOutageSince(noted.Epoch) || o.Seq <= squeezedSeq || o.Carried.Epoch != 0 {
		o.Carried = Carried{noted.Epoch, o.Time - noted.At}
	}
	return o
}

// Dated has a new origin go by the epoch in which its time was the present, as the values around it do.
// See journal/bugs/timer-between-two-outages.md.
func (o Origin) Dated(clock *view.Clock) Origin {
	if epoch, past := clock.EpochAt(o.Time); past && o.Carried.Epoch == 0 {
		o.Carried = Carried{epoch, clock.Corrected(o.Time, epoch) - o.Time}
	}
	return o
}

// Runs gives the chunk's values in runs: how many, and the origin of the first, as of the chunk's Epoch.
// Values without Origins are their own.
func (c Chunk) Runs() iter.Seq2[int, Origin] {
	return func(yield func(int, Origin) bool) {
		for count, saved := range c.SavedRuns() {
			if !yield(count, saved.in(c.Epoch)) {
				return
			}
		}
	}
}

// SavedRuns is Runs, with the origins as they are encoded.
func (c Chunk) SavedRuns() iter.Seq2[int, SavedOrigin] {
	return func(yield func(int, SavedOrigin) bool) {
		r, skip, left := wire.NewReader(c.Origins), c.passed, c.Count
		for left > 0 && r.More() {
			count, saved := r.Small(), ReadSavedOrigin(&r)
			saved.Origin = saved.After(uint64(skip))
			taken := min(count-skip, left)
			if taken > 0 && !yield(taken, saved) {
				return
			}
			left, skip = left-max(taken, 0), max(skip-count, 0)
		}
		if left > 0 {
			yield(left, SavedOrigin{Origin: Origin{Time: c.Time, Now: c.Time, Seq: int64(c.Last()) + 1 - int64(left)}})
		}
	}
}

// TakeOrigins gives the chunk the origins that another has from its first value on, as far as it needs them.
func (c *Chunk) TakeOrigins(from *Chunk) {
	const fewBytes = 64 // These stay whole, as in the stored effects of released records.
	if c.Origins, c.passed = from.Origins, from.passed; len(c.Origins) <= fewBytes {
		return
	}
	r := wire.NewReader(from.Origins)
	for left := from.passed + c.Count; left > 0 && r.More(); ReadSavedOrigin(&r) {
		left -= r.Small()
	}
	c.Origins = c.Origins[:len(c.Origins)-len(r.Rest())]
}

// PassOrigins moves the Origins past some values.
func (c *Chunk) PassOrigins(count int) {
	for c.passed += count; len(c.Origins) > 0; {
		r := wire.NewReader(c.Origins)
		if count = r.Small(); count > c.passed {
			return
		}
		ReadSavedOrigin(&r)
		c.Origins, c.passed = r.Rest(), c.passed-count
	}
	c.Origins, c.passed = nil, 0
}

// AppendOrigins spells out those of just this chunk's values.
func (c Chunk) AppendOrigins(origins []byte) []byte {
	for count, saved := range c.SavedRuns() {
		origins = saved.AppendRun(origins, count)
	}
	return origins
}

// Through returns the last origin at a time.
func Through(at int64) Origin { return Origin{Time: at, Seq: math.MaxInt64} }
