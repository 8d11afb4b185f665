package ledger

import (
	"bytes"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// A Ledger's values pass through up to four places, and most end in the first or second:
//
//   - While an entry is applied, they are arrivals, which point into it.
//   - Those that it does not itself consume join the tail, copied together or else still packed.
//   - Those that wait long, or that something asks about, are filed in their streams' stocks.
//   - Those that still wait at a checkpoint move to disk.

const (
	// The tail holds at most tailBytes in tailChunks.
	tailBytes, tailChunks = 512 << 10, 4096
	// A read that would go back more than tailReach chunks has them filed first.
	tailReach = 32
	// A chunk of ownBytes or more shares its memory with no other.
	ownBytes = 2 << 10
)

// arrivals is the chunks of the entry that is being applied.
type arrivals struct {
	list  []tailChunk
	parts [][]byte
	// lent is the borrowed buffer that the entry was unpacked in, if any.
	lent []byte
	// packed is the entry before that, unless its values are about to be read.
	packed []byte
}

// All Ledgers share them, so that they stay in the processor's cache.
var spareArrivals = sync.Pool{New: func() any { return new(arrivals) }}

func (l *Ledger) beginEntry(lent, packed []byte) {
	l.arrivals = spareArrivals.Get().(*arrivals)
	l.arrivals.lent, l.arrivals.packed = lent, packed
}

func (l *Ledger) endEntry() {
	l.keepArrivals()
	wire.GiveBack(l.arrivals.lent)
	l.arrivals.lent, l.arrivals.packed = nil, nil
	spareArrivals.Put(l.arrivals)
	l.arrivals = nil
}

func (l savedShelf) AddChunk(stream int, chunk record.Chunk, last []byte) {
	reading := l.Graph.HasReadings(stream)
	if reading {
		l.stockOf(stream).Reading = Reading{chunk.Last(), l.Time, l.View.Plan.Epoch}
	}
	if ref, ok := blob.First(chunk.Values); ok {
		l.nameInStream(stream, named{chunk.Last(), largeValue{ref.ID, ref.Bytes()}})
		l.heard[stream] = nil
	} else if isNotice := l.noticeTest(stream); isNotice != nil {
		for value := range wire.Each(chunk.Values) {
			if !isNotice(value) {
				l.hear(stream, wire.AppendBytes(nil, value))
			}
		}
	} else if g := l.Graph; g.IsInbox(stream) || stream != graph.ErrorStream && g.IsOutbox(stream) || reading {
		if last == nil {
			last = wire.Skip(chunk.Values, chunk.Count-1)
		}
		l.hear(stream, last)
	}
	l.countFormerMessage(stream)
	if l.touched.add(stream); l.arrivals == nil {
		l.tail.add(stream, chunk)
		return
	}
	l.arrivals.list = append(l.arrivals.list, tailChunk{Chunk: chunk, stream: stream})
}

// inboxTypes holds the parsed type of each inbox with notices, by its text. Only standard kinds have those, so they are few.
var inboxTypes sync.Map

// noticeTest returns the function that tells a stream's notices from its readings, or nil if it takes none.
func (l *Ledger) noticeTest(stream int) func(value []byte) bool {
	g := l.Graph
	switch {
	case !g.TakesNotices(stream) || !l.View.HasFormat3Rules():
		return nil
	case g.Language < version.FirstLanguage:
		return shape.IsFormerNotice
	}
	source := &g.Components[g.Owner(stream)]
	of, known := inboxTypes.Load(source.Inbox)
	if !known {
		parsed, err := value.ParseType(source.Inbox)
		if err != nil {
			return nil // No host can run such a source.
		}
		of, _ = inboxTypes.LoadOrStore(source.Inbox, parsed)
	}
	return func(data []byte) bool { return of.(*value.Type).HasField(data, shape.NoticeField) }
}

// keepArrivals moves those that someone may still read to the tail. Nothing else that a Ledger keeps
// points into an entry.
func (l *Ledger) keepArrivals() {
	a := l.arrivals
	if a == nil || len(a.list) == 0 {
		return
	}
	kept := 0
	for i := range a.list { // slices.DeleteFunc would copy each chunk to ask about it.
		if !l.isDoneWith(&a.list[i]) {
			a.list[kept], kept = a.list[i], kept+1
		}
	}
	clear(a.list[kept:])
	a.list = a.list[:kept]
	if a.packed != nil {
		l.leavePacked(a)
	}
	for i := range a.list {
		c := &a.list[i]
		if a.parts = append(a.parts, c.Origins); len(c.Values) < ownBytes {
			a.parts = append(a.parts, c.Values)
		}
	}
	shared := bytes.Join(a.parts, nil)
	next := func(size int) (part []byte) {
		if size > 0 {
			part, shared = shared[:size:size], shared[size:]
		}
		return part
	}
	for i := range a.list {
		c := &a.list[i]
		switch c.Origins = next(len(c.Origins)); {
		case len(c.Values) < ownBytes:
			c.Values = next(len(c.Values))
		case len(c.Values) <= len(a.lent) || l.Flows[c.stream].Watched: // a tap's must not hold on to the whole entry
			c.Values = bytes.Clone(c.Values)
		}
		l.tail.push(c)
	}
	clear(a.parts)
	a.parts = a.parts[:0]
	clear(a.list)
	a.list = a.list[:0]
}

func (l *Ledger) isDoneWith(c *tailChunk) bool {
	return c.Last() <= l.Consumed(c.stream) && !l.Flows[c.stream].Watched
}

// trimTail drops what has been consumed, and files what has waited while the tail filled.
func (l *Ledger) trimTail() {
	l.tail.dropWhile(func(c *tailChunk) bool {
		return l.isDoneWith(c) || (l.tail.bytes > tailBytes || l.tail.count() > tailChunks) && l.fileChunk(c)
	})
}

// file brings the stocks up to date.
func (l *Ledger) file() {
	l.keepArrivals()
	l.tail.dropWhile(func(c *tailChunk) bool { return l.isDoneWith(c) || l.fileChunk(c) })
}

func (l *Ledger) fileChunk(c *tailChunk) bool {
	shares := c.packed.entry == nil && len(c.Values) < ownBytes
	c.unpack()
	chunk := c.Chunk
	if shares {
		chunk.Values = bytes.Clone(chunk.Values)
	}
	chunk.Origins = bytes.Clone(chunk.Origins)
	l.fileIn(c.stream, chunk)
	return true
}

func (l *Ledger) fileIn(stream int, chunk record.Chunk) {
	s := l.stockOf(stream)
	s.recent.add(chunk)
	s.Added += int64(chunk.Size())
	l.holding.add(stream)
}

// stock returns one stream's, with all its values.
func (l *Ledger) stock(stream int) *stock {
	l.file()
	return l.stockOf(stream)
}
