package ledger

import (
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// frozenStream is the values that waited in a stream at one moment, from first to head. Those up to stored, and the loans, were on disk.
type frozenStream struct {
	first, stored, head, formerThrough uint64
	recent                             []record.Chunk
	loans                              []loan
	// lent has the chunks that those need and that were not on disk, for all streams.
	lent map[folder]chunks
}

func (l *Ledger) freezeStreams() map[folder]frozenStream {
	streams, lent := map[folder]frozenStream{}, map[folder]chunks{}
	for f := range l.lenders {
		lent[f] = chunks{list: slices.Clone(l.unstoredIn(f).list)}
	}
	for stream := range l.Flows {
		if gone, head := l.Gone(stream), l.Flows[stream].Head; gone < head {
			s := l.stock(stream)
			streams[l.streamFolder(stream)] = frozenStream{
				first: gone + 1, stored: s.Stored, head: head, formerThrough: s.FormerThrough,
				recent: slices.Clone(s.recent.from(max(gone, s.Stored) + 1)), loans: slices.Clone(s.Loans), lent: lent,
			}
		}
	}
	return streams
}

// scanFrom visits the values one by one, since each replica gathers them into chunks of its own. A key has the value's
// number, and that of the last value to visit. So a stream that grows faster than it is read does not keep the inspections to itself.
func (s frozenStream) scanFrom(stored keys, f folder, from string, visit func(key string, value []byte) bool) error {
	next, last, more := uint64(0), uint64(math.MaxUint64), true
	if r := wire.NewReader([]byte(from)); r.More() {
		next, last = r.Uint(), r.Uint()
	}
	next, last = max(next, s.first), min(last, s.head)
	var key []byte
	take := func(chunk record.Chunk) bool {
		chunk = chunk.From(next)
		ref, large := blob.First(chunk.Values)
		values := wire.NewReader(chunk.Values)
		for seq := chunk.First; more && seq <= min(last, chunk.Last()); seq++ {
			value := ref.Hash[:] // A blob's bytes are checked against this hash whenever they are read.
			if !large {
				value = values.Bytes()
			}
			key = wire.AppendUints(key[:0], seq, last)
			more, next = visit(wire.View(key), value), seq+1
		}
		return more && next <= last
	}
	takeOwn := func(through uint64) {
		if onDisk := min(through, last, s.stored); more && next <= onDisk {
			stored.scanChunks(f, s.formerThrough, next, func(chunk record.Chunk) bool { return take(chunk) && next <= onDisk })
		}
		for _, chunk := range s.recent {
			if chunk.First > through || !take(chunk) {
				break
			}
		}
	}
	for _, n := range s.loans {
		takeOwn(n.After)
		if more && n.After < next && next <= min(last, n.Through) {
			n.scan(&stored, s.lent[n.folder()], next, take)
		}
	}
	takeOwn(s.head)
	return stored.err
}
