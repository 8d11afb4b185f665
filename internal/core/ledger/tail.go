package ledger

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// tail holds the newest chunks of all streams in one ring, in the order of the log. Adding a wave and
// dropping it each walk memory in order, however many streams it touches.
type tail struct {
	// Chunks are numbered from 1. Those after dropped, up to added, are in the ring, whose size is a power of two.
	ring           []tailChunk
	dropped, added uint64
	// newest numbers each stream's last chunk.
	newest []uint64
	bytes  int
}

type tailChunk struct {
	record.Chunk
	stream int
	// previous numbers the stream's chunk before this one.
	previous uint64
	packed   stillPacked
}

const (
	leastRing = 8
	// An empty ring of more than keptRing chunks is let go.
	keptRing = 256
)

func (t *tail) count() int { return int(t.added - t.dropped) }

func (t *tail) at(number uint64) *tailChunk { return &t.ring[number&uint64(len(t.ring)-1)] }

func (t *tail) add(stream int, chunk record.Chunk) { t.push(&tailChunk{Chunk: chunk, stream: stream}) }

func (t *tail) push(c *tailChunk) {
	stream := c.stream
	if t.count() == len(t.ring) {
		t.resize(max(leastRing, 2*len(t.ring)))
	}
	if stream >= len(t.newest) {
		t.newest = append(t.newest, make([]uint64, stream+1-len(t.newest))...)
	}
	t.added++
	c.previous = t.newest[stream]
	*t.at(t.added), t.newest[stream], t.bytes = *c, t.added, t.bytes+c.valueBytes()
}

func (t *tail) resize(size int) {
	old := *t
	t.ring = make([]tailChunk, size)
	for n := t.dropped + 1; n <= t.added; n++ {
		*t.at(n) = *old.at(n)
	}
}

// shrink gives back half of the room that a burst has left unused.
func (t *tail) shrink() {
	if half := len(t.ring) / 2; half >= 2*max(t.count(), tidyEntries) {
		t.resize(half)
	}
}

// dropWhile drops the oldest chunks for as long as done says so.
func (t *tail) dropWhile(done func(*tailChunk) bool) {
	for t.dropped < t.added && done(t.at(t.dropped+1)) {
		t.dropped++
		c := t.at(t.dropped)
		t.bytes, c.Values = t.bytes-c.valueBytes(), nil
		c.leaveEntry()
	}
	if t.count() == 0 && len(t.ring) > keptRing {
		t.ring = nil
	}
}

// read appends a stream's values from seq on, until it has about maxBytes. It looks at up to
// most chunks, from the newest back, and reports whether they reached back to seq.
func (t *tail) read(stream int, seq uint64, maxBytes, most int, into []record.Chunk) (found []record.Chunk, reached bool) {
	if found = into; stream >= len(t.newest) {
		return found, false
	}
	for n := t.newest[stream]; n > t.dropped && !reached && len(found)-len(into) < most; n = t.at(n).previous {
		c := t.at(n)
		if reached = c.First <= seq; c.Last() >= seq {
			c.unpack()
			found = append(found, c.From(seq))
		}
	}
	slices.Reverse(found[len(into):])
	end := len(into)
	for ; end < len(found) && maxBytes > 0; end++ {
		maxBytes -= len(found[end].Values)
	}
	clear(found[end:])
	return found[:end], reached
}
