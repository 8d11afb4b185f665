// Package unpack turns the Refs in what a member is fed back into values, so that no runner or
// reader ever meets one.
//
// The leader sends Refs as it does small values, and gets their credit back as soon as their fetch
// begins. How far ahead of its reader a queue fetches is decided here.
package unpack

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Set is one member's queues.
type Set struct {
	Store *blob.Store
	// A queue may always have WindowBytes of blobs out, and more while all together have under FlightBytes.
	WindowBytes, FlightBytes int

	waiting           []*Queue
	out               int
	readers, watchers turns
}

// Reader takes what a Queue passes on.
type Reader struct {
	Deliver func(record.Chunk)
	// Credit says that so many of the bytes that were added are done with.
	Credit func(bytes int)
	// Starved, if it is set, is told of a value whose blob nobody in touch has. Without it, lost values
	// are delivered empty. With it, they are passed over.
	Starved func(seq uint64)
	// Watches is set for a reader that holds nothing back, of which there may be any number.
	Watches bool
	// Glances is set for one that takes a large value's Ref in its place.
	Glances bool
}

// Queue keeps one stream's chunks in order while their blobs are fetched.
type Queue struct {
	set *Set
	Reader
	items []*item
	// The first begun items have had their fetches started, for fetching bytes.
	begun, fetching int
	// excess is how much has been delivered from blobs, and is not yet done with.
	excess int
	closed bool
	// turnAt is when it last took a turn.
	turnAt time.Duration
}

type item struct {
	chunk record.Chunk
	ref   blob.Ref
	fetch *blob.Fetch
	// values is set once the chunk is ready.
	values []byte
	named  bool
}

// NewQueue returns an empty Queue.
func (s *Set) NewQueue(r Reader) *Queue { return &Queue{set: s, Reader: r} }

// Add takes the next chunk.
func (q *Queue) Add(chunk record.Chunk) {
	ref, named := blob.First(chunk.Values)
	if q.Glances && ref.Run == 0 {
		ref, named = blob.Ref{}, false
	}
	if !named && len(q.items) == 0 {
		q.Deliver(chunk)
		return
	}
	if !slices.Contains(q.set.waiting, q) {
		q.set.waiting = append(q.set.waiting, q)
	}
	q.items = append(q.items, &item{chunk: chunk, ref: ref, named: named})
	q.begin()
}

// Done says that so many of the delivered bytes are done with.
func (q *Queue) Done(bytes int) {
	if q.closed {
		return
	}
	taken := min(bytes, q.excess)
	q.excess, q.set.out = q.excess-taken, q.set.out-taken
	if bytes > taken {
		q.Credit(bytes - taken)
	}
}

// Skip passes over the values up to seq that nobody has.
func (q *Queue) Skip(seq uint64) {
	for _, it := range q.items {
		if it.named && it.chunk.Last() <= seq && (it.fetch == nil && it.values == nil || q.starves(it)) {
			it.cancel()
			it.values = []byte{}
		}
	}
}

// Close drops what waits.
func (q *Queue) Close() {
	for _, it := range q.items {
		it.cancel()
	}
	q.set.out -= q.fetching + q.excess
	q.items, q.begun, q.fetching, q.excess, q.closed = nil, 0, 0, 0, true
}

func (it *item) cancel() {
	if it.fetch != nil {
		it.fetch.Cancel()
		it.fetch = nil
	}
}

func (q *Queue) starves(it *item) bool {
	return it.fetch != nil && it.fetch.Data == nil && q.set.Store.Starved(it.ref.ID)
}

// Poll passes on what has arrived.
func (s *Set) Poll() {
	for i := 0; i < len(s.waiting); i++ { // a reader may open another
		s.waiting[i].poll()
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(q *Queue) bool { return len(q.items) == 0 })
}

func (q *Queue) poll() {
	for q.begin(); q.begun > 0 && (!q.items[0].named || q.items[0].values != nil); q.begin() {
		it := q.items[0]
		q.items[0], q.items, q.begun = nil, q.items[1:], q.begun-1
		q.pass(it)
	}
	for _, it := range q.items[:q.begun] {
		if it.fetch != nil && it.fetch.Data != nil {
			var values []byte
			data := it.fetch.Data
			it.fetch = nil
			q.set.Store.Owner.Go(func() { values = record.Expand(it.ref, data) }, func() {
				if it.values == nil {
					it.values = values
				}
			})
		}
	}
	if q.Starved != nil && q.begun > 0 && q.starves(q.items[0]) {
		q.Starved(q.items[0].chunk.Last())
	}
}

// begin starts the fetches that there is room for.
func (q *Queue) begin() {
	for s := q.set; q.begun < len(q.items); q.begun++ {
		it := q.items[q.begun]
		if it.named && !q.hasRoom(it.ref.Bytes()) {
			q.stopAsking()
			return
		}
		if it.named && !q.takeTurn(it.ref.Bytes()) {
			return
		}
		if it.named {
			q.Credit(len(it.chunk.Values))
		}
		switch q.fetching, s.out = q.fetching+it.ref.Bytes(), s.out+it.ref.Bytes(); {
		case !it.named || it.values != nil:
		case it.ref.Size > 0:
			it.fetch = s.Store.Fetch(it.ref.ID)
			s.Store.Owner.WakeAt(s.Store.Owner.Now())
		case q.Starved == nil:
			it.values = record.Expand(it.ref, nil)
		default:
			it.values = []byte{}
		}
	}
}

// hasRoom lets a second of the largest values come while the first is in use, or the link would idle.
func (q *Queue) hasRoom(bytes int) bool {
	s, own := q.set, q.fetching+q.excess
	return own < s.WindowBytes || s.out < s.FlightBytes || own < bytes+s.WindowBytes && s.out < 3*s.FlightBytes
}

func (q *Queue) pass(it *item) {
	if !it.named {
		q.Deliver(it.chunk)
		return
	}
	q.fetching, q.excess, q.set.out = q.fetching-it.ref.Bytes(), q.excess+len(it.values), q.set.out-it.ref.Bytes()+len(it.values)
	if it.chunk.Values = it.values; len(it.values) > 0 {
		q.Deliver(it.chunk)
	}
}

// Resolve replaces those of some stored values that are Refs by what they stand for, and then calls
// done, at once if there are none. Unless it is patient, it leaves nil for one that nobody in touch has.
func (s *Set) Resolve(stored []*[]byte, patient bool, done func()) (cancel func()) {
	q := s.NewQueue(Reader{Credit: func(int) {}})
	q.Deliver = func(chunk record.Chunk) {
		if chunk.Count == 0 {
			q.Close()
			done()
			return
		}
		r := wire.NewReader(chunk.Values)
		*stored[chunk.First] = r.Bytes()
		q.Done(len(chunk.Values))
	}
	if !patient {
		q.Starved = func(seq uint64) {
			q.Skip(seq)
			s.Store.Owner.WakeAt(s.Store.Owner.Now())
		}
	}
	for i, value := range stored {
		if ref, ok := blob.Read(*value); ok {
			*value = nil
			q.Add(record.Chunk{First: uint64(i), Count: 1, Values: ref.AppendField(nil)})
		}
	}
	q.Add(record.Chunk{})
	return q.Close
}
