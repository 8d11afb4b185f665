package ledger

import (
	"fmt"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Each replica gathers values into chunks of its own. So a segment is asked for by its values' numbers, which any replica can answer.

// Want names values of a flow that a Ledger lacks.
type Want struct {
	Flow, First, Last uint64
	// Outbox, unless 0, is the flow to which a plan has forwarded them, and in which they begin at FirstThere.
	// Another replica may have them only there. No reader of the queue needs them, and so nor their origins.
	Outbox, FirstThere uint64
}

// Append encodes it.
func (w Want) Append(dst []byte) []byte {
	return wire.AppendUints(dst, w.Flow, w.First, w.Last, w.Outbox, w.FirstThere)
}

// ReadWant decodes what Append wrote.
func ReadWant(r *wire.Reader) Want {
	return Want{Flow: r.Uint(), First: r.Uint(), Last: r.Uint(), Outbox: r.Uint(), FirstThere: r.Uint()}
}

// Wants lists the oldest values of each segment that are still needed.
func (l *Ledger) Wants() (wants []Want) {
	for _, s := range l.segments {
		if want := l.wantIn(s); want.First != 0 {
			wants = append(wants, want)
		}
	}
	return wants
}

// wantIn is zero if none of a segment is needed.
func (l *Ledger) wantIn(s segment) (want Want) {
	gone := s.Through
	if stream := l.streamOf(s.Flow); stream != graph.None {
		gone = min(gone, l.Gone(stream))
	}
	if gone < s.Through {
		want = Want{Flow: s.Flow, First: max(gone, s.After) + 1, Last: s.Through}
	}
	for outbox, stock := range l.eachStock {
		for _, n := range stock.Loans {
			first, last := max(n.queued(l.Gone(outbox)), s.After)+1, min(n.queued(n.Through), gone)
			if n.Folder == s.Flow && first <= last && (want.First == 0 || first < want.First) {
				want = Want{Flow: s.Flow, First: first, Last: last, Outbox: l.Flows[outbox].ID, FirstThere: n.After + first - n.QueuedAfter}
			}
		}
	}
	return want
}

// Supply returns about maxBytes from the start of what another Ledger wants, or nothing if this one lacks the first value.
func (l *Ledger) Supply(want Want, maxBytes int) []record.Chunk {
	found := l.readHeld(want.Flow, want.First, want.Last, maxBytes)
	if len(found) > 0 || want.Outbox == 0 {
		return found
	}
	found = l.readHeld(want.Outbox, want.FirstThere, want.FirstThere+want.Last-want.First, maxBytes)
	for i := range found {
		found[i].First += want.First - want.FirstThere
	}
	return found
}

// readHeld reads a flow from exactly first on, and stops at last or at a segment.
func (l *Ledger) readHeld(flow, first, last uint64, maxBytes int) (found []record.Chunk) {
	stream := l.streamOf(flow)
	if stream == graph.None || first <= l.Gone(stream) || first > l.Flows[stream].Head {
		return nil
	}
	f, shift := l.streamFolder(stream), uint64(0)
	if n := l.loanFrom(stream, first); n != nil && first > n.After {
		f, shift, last = n.folder(), n.queued(first)-first, min(last, n.Through)
	} else if n != nil {
		last = min(last, n.After)
	}
	held := min(l.heldThrough(f, first+shift), last+shift)
	if held < first+shift {
		return nil
	}
	last, next := held-shift, first
	for _, chunk := range l.readUpTo(stream, first, last, maxBytes, nil) {
		if chunk.First != next || next > last {
			break
		}
		found, next = append(found, chunk.UpTo(last)), chunk.Last()+1
	}
	return found
}

// Filling is values of segments on their way to the disk. It is written in order with the checkpoints, and one at a time.
type Filling struct {
	changes []disk.Change
	rest    []segment
}

// BeginFilling takes chunks by flow, each list consecutive. It passes over what is not wanted any more, and is nil if that is all.
func (l *Ledger) BeginFilling(supplied map[uint64][]record.Chunk) *Filling {
	f, writer := new(Filling), Checkpoint{keys: l.keys}
	for _, s := range l.segments {
		want := l.wantIn(s)
		chunks := within(supplied[s.Flow], want)
		if len(chunks) == 0 {
			f.rest = append(f.rest, s)
			continue
		}
		if after := want.First - 1; after > s.After {
			f.rest = append(f.rest, segment{Flow: s.Flow, After: s.After, Through: after, Start: s.Start, End: s.offsetAfter(after)})
		}
		if last := chunks[len(chunks)-1].Last(); last < s.Through {
			f.rest = append(f.rest, segment{Flow: s.Flow, After: last, Through: s.Through, Start: s.offsetAfter(last), End: s.End})
		}
		stream := l.streamOf(s.Flow)
		change := streamChange{folder: s.folder(), hasOrigins: stream != graph.None && l.Graph.HasOrigins(stream)}
		for len(chunks) > 0 {
			n := joinable(chunks)
			change.add, change.offset, chunks = chunks[:n], s.offsetAfter(chunks[0].First-1), chunks[n:]
			f.changes = writer.appendChunks(f.changes, change)
		}
	}
	if len(f.changes) == 0 {
		return nil
	}
	f.changes = append(f.changes, l.storeSegments(f.rest))
	return f
}

// within returns the consecutive values from the start of a Want that some chunks have.
func within(chunks []record.Chunk, want Want) (found []record.Chunk) {
	next := want.First
	for _, chunk := range chunks {
		if chunk.First <= next && next <= min(chunk.Last(), want.Last) {
			found, next = append(found, chunk.From(next).UpTo(want.Last)), chunk.Last()+1
		}
	}
	return found
}

// Write stores the values atomically. It may run on any goroutine.
func (f *Filling) Write(state disk.State) error { return state.Write(f.changes) }

// EndFilling follows a successful Write.
func (l *Ledger) EndFilling(f *Filling) {
	if len(l.segments) > 0 { // or else a checkpoint has forgotten them meanwhile
		l.segments = f.rest
	}
	for _, s := range l.eachStock {
		s.start = storedOffset{}
		for i := range s.Loans {
			s.Loans[i].start = storedOffset{}
		}
	}
}

// lostRun values at most share a chunk once they are given up.
const lostRun = 1024

// LoseSegments gives up the values that are lacking, as LoseBlobs does, and says so in the error stream.
func (l *Ledger) LoseSegments(state disk.State) error {
	lost := 0
	for l.LacksSegments() && l.err == nil {
		want := l.Wants()[0]
		// They stand where the next value does in the order.
		next, _ := l.rowWith(folder{chunkKeys, want.Flow}, want.Last+1)
		for _, origin := range next.Runs() {
			next.Time = origin.Time
			break
		}
		var chunks []record.Chunk
		for first := want.First; first <= want.Last; first += lostRun {
			count := int(min(want.Last+1-first, lostRun))
			values := blob.Ref{Run: count}.AppendField(nil)
			chunks, lost = append(chunks, record.Chunk{First: first, Count: count, Epoch: next.Epoch, Time: next.Time, Values: values}), lost+count
		}
		filling := l.BeginFilling(map[uint64][]record.Chunk{want.Flow: chunks})
		if err := filling.Write(state); err != nil {
			return err
		}
		l.EndFilling(filling)
	}
	if lost > 0 {
		cause := fmt.Sprintf("%s had not reached the copy that this Body was recovered from", english.Plural(lost, "waiting value", ""))
		l.AppendFailures(record.Failure{Component: "recover", Cause: cause}.Append(nil))
	}
	return l.err
}
