package ledger

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Less than spentBytes is not worth taking out of a record.
const spentBytes = 32

// passing follows the values of the open entry, to find those that it need not hold.
type passing struct {
	records int
	chunks  []passingChunk
	// whole is set once the entry has a record for which a replica may look at values that wait.
	whole bool
}

type passingChunk struct {
	record.Spent
	stream int
	last   uint64
}

// notePassing takes a chunk of the record that is being judged. Without last it has large values, or names blobs.
func (t *Speculative) notePassing(stream int, chunk *record.Chunk, last []byte) {
	if p := &t.passing; last != nil && len(chunk.Values)-len(last) >= spentBytes && stream != graph.ErrorStream && !t.Graph.IsOutbox(stream) && !t.Graph.TakesNotices(stream) {
		p.chunks = append(p.chunks, passingChunk{record.Spent{Record: p.records, Values: chunk.Values, Last: last}, stream, chunk.Last()})
	}
}

// noteAccepted follows each record that joins the entry.
func (t *Speculative) noteAccepted(rec []byte) {
	p := &t.passing
	switch kind := uint64(rec[0]); {
	case record.IsSend(kind):
		if n := len(p.chunks) - 1; n >= 0 && p.chunks[n].Record == p.records && t.digests(rec) {
			p.chunks = slices.Delete(p.chunks, n, n+1)
		}
	case kind != record.KindStep && kind != record.KindAcks && kind != record.KindStamp:
		p.whole = true
	}
	p.records++
}

// digests reports whether every replica sums up the values of a send.
func (t *Speculative) digests(rec []byte) bool {
	send, _ := record.ReadSend(rec)
	return t.Sender(send.Sender).Digest != nil
}

// EndEntry says that the records since the last call make one entry. It returns the values that this consumes itself.
func (t *Speculative) EndEntry() (spent []record.Spent) {
	p := &t.passing
	for i := 0; i < len(p.chunks) && !p.whole; i++ {
		if c := &p.chunks[i]; c.last <= t.Consumed(c.stream) && !t.Flows[c.stream].Watched {
			spent = append(slices.Grow(spent, len(p.chunks)-i), c.Spent)
		}
	}
	clear(p.chunks)
	*p, t.Handed = passing{chunks: p.chunks[:0]}, false
	return spent
}
