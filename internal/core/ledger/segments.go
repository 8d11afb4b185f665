package ledger

import (
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Stored values never change, and applying a record of QueuedSince or later reads none. So a copy of a checkpoint may leave runs of them out, and its
// receiver can apply the log before it has those. See journal/segments.md.
//
// While a Ledger LacksSegments, the caller reads no stream and makes no Inspection.

// SegmentsSince is the first version in which a copy may leave any out.
const SegmentsSince version.Number = 6

// segment is the values of a flow that come After one number, up to another, and that this disk is without.
type segment struct {
	Flow    uint64 `json:"flow" since:"6"`
	After   uint64 `json:"after" since:"6"`
	Through uint64 `json:"through" since:"6"`
	// Start and End are its offsets in the stream's bytes.
	Start int64 `json:"start" since:"6"`
	End   int64 `json:"end" since:"6"`
}

var segmentsFolder = folder{kind: segmentKeys}

func (s segment) folder() folder { return folder{chunkKeys, s.Flow} }

// offsetAfter takes the values to be of one size. Offsets only measure the backlog.
func (s segment) offsetAfter(seq uint64) int64 {
	return s.Start + int64(float64(s.End-s.Start)*(float64(seq-s.After)/float64(s.Through-s.After)))
}

// lacking is what a Ledger's disk is without.
type lacking struct {
	// segments keeps those that are no longer needed until a checkpoint shows that, since a restart goes back to the last.
	segments []segment
	// whole is set once none is needed, which cannot be undone.
	whole bool
}

// Heads has the last value of each flow that a replica has had, by the flow's id.
type Heads map[uint64]uint64

// Heads returns this Ledger's.
func (l *Ledger) Heads() Heads {
	heads := Heads{}
	for _, flow := range l.Flows {
		if flow.Head > 0 {
			heads[flow.ID] = flow.Head
		}
	}
	return heads
}

// Append encodes them.
func (h Heads) Append(dst []byte) []byte { return appendNumbers(dst, h) }

// ReadHeads decodes what Append wrote.
func ReadHeads(r *wire.Reader) Heads { return readNumbers(r) }

// sealsSegments reports whether applying the log needs none of a stream's stored values but the last. A doubt copies an effect's.
func (l *Ledger) sealsSegments(stream int) bool {
	g := l.Graph
	return stream != graph.ErrorStream && (!g.IsOutbox(stream) || g.Components[g.Streams[stream].Owner].Edge == shape.Output)
}

// MayHaveSegments reports whether any value waits that some replica may be without.
func (l *Ledger) MayHaveSegments() bool {
	if l.View.Version < SegmentsSince {
		return false
	}
	for stream, flow := range l.Flows {
		if l.Gone(stream) < flow.Head && l.sealsSegments(stream) {
			return true
		}
	}
	return false
}

// LeaveOut returns the changes that make a checkpoint, just opened, into a copy without segments, and about how many bytes that saves.
// The receiver's disk may count as a copy of any value that it has had, so all of those stay in unless it supplies them itself.
func (l *Ledger) LeaveOut(had Heads) (changes []disk.Change, saved int64) {
	var segments []segment
	for stream, s := range l.eachStock {
		after := max(had[l.Flows[stream].ID], s.FormerThrough, s.Forwarded)
		if after >= s.Stored || !l.sealsSegments(stream) {
			continue
		}
		f := l.streamFolder(stream)
		first, start := l.rowWith(f, after+1)
		if first.First <= after {
			first, start = l.rowWith(f, first.Last()+1)
		}
		last, end := l.rowWith(f, s.Stored)
		if first.Count > 0 && first.First < last.First {
			segments = append(segments, segment{Flow: f.id, After: first.First - 1, Through: last.First - 1, Start: start, End: end})
			changes = append(changes, disk.Change{Key: l.path(f, numberKey(first.First)), End: l.path(f, numberKey(last.First))})
			saved += end - start
		}
	}
	if len(segments) == 0 {
		return nil, 0
	}
	return append(changes, l.storeSegments(segments)), saved
}

// rowWith returns the header and offset of the stored chunk that holds seq or the next later value, or zeros.
func (l *Ledger) rowWith(f folder, seq uint64) (header record.Chunk, offset int64) {
	l.scanStream(f, seq, func(_ uint64, stored []byte) bool {
		r := wire.NewReader(stored)
		offset = r.Int()
		header = record.ReadChunkFields(&r)
		header.Origins = slices.Clone(header.Origins)
		return false
	})
	return header, offset
}

func (l *Ledger) storeSegments(segments []segment) disk.Change {
	change := disk.Change{Key: l.path(segmentsFolder, nil)}
	if len(segments) > 0 {
		change.Value = wire.MustJSON(segments)
	}
	return change
}

// ListsSegments reports whether the checkpoint in an area may lack any, without opening it.
func ListsSegments(state disk.Reader, area byte) bool {
	return (&keys{state: state, area: area}).get(segmentsFolder, nil) != nil
}

// LacksSegments reports whether values that still wait are not on this disk.
func (l *Ledger) LacksSegments() bool {
	l.whole = l.whole || !slices.ContainsFunc(l.segments, func(s segment) bool { return l.wantIn(s).First != 0 })
	return !l.whole
}

// LackedBytes is about the size of those values.
func (l *Ledger) LackedBytes() (total int64) {
	for _, s := range l.segments {
		if want := l.wantIn(s); want.First != 0 {
			total += max(s.End-s.offsetAfter(want.First-1), 1)
		}
	}
	return total
}

// lackedBetween is the size of a folder's segments that lie behind the value after floor, up to another.
func (l *Ledger) lackedBetween(f folder, floor, last uint64) (total int64) {
	for _, s := range l.segments {
		if s.folder() == f && floor < s.After && s.Through <= last {
			total += s.End - s.Start
		}
	}
	return total
}

// forgetSegments has the checkpoint that is beginning drop the list, if none of it is needed.
func (l *Ledger) forgetSegments() {
	if len(l.segments) > 0 && !l.LacksSegments() {
		l.segments = nil
		l.put(segmentsFolder, nil, nil)
	}
}

// streamOf returns the stream that has a flow, or graph.None.
func (l *Ledger) streamOf(flow uint64) int {
	for stream := range l.Flows {
		if l.Flows[stream].ID == flow {
			return stream
		}
	}
	return graph.None
}

// heldThrough returns the last value of a folder, from seq on, before one that is lacking.
func (l *Ledger) heldThrough(f folder, seq uint64) uint64 {
	last := uint64(math.MaxUint64)
	for _, s := range l.segments {
		if s.folder() == f && s.Through >= seq {
			last = min(last, s.After)
		}
	}
	return last
}
