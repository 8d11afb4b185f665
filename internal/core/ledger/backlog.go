package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/former"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// watchedBytes of a watched stream stay in memory, so that a tap can follow a change of leader.
	watchedBytes = 1 << 20
	// tidyBytes of log are applied between looks for values to let go of.
	tidyBytes = 64 << 10
	// Or else tidyEntries are, since the chunks of small ones take more memory than their bytes.
	tidyEntries = 16
)

// stock says where a stream's waiting values are, once they are filed. Recent ones are in memory;
// those that still wait at a checkpoint move to disk.
type stock struct {
	// Added counts the bytes ever filed, so that the backlog is the difference of two offsets.
	Added int64 `json:"a,omitempty"`
	// The disk holds the waiting values up to Stored, and none up to Cleared.
	Stored  uint64 `json:"s,omitempty"`
	Cleared uint64 `json:"c,omitempty"`
	// FormerThrough is the last value from before format 4. Those have the older encoding, and an outbox may lack
	// some of them, because until format 3 each replica expired values by itself.
	FormerThrough uint64 `json:"f,omitempty"`
	// Narrower lists the types that values which may still be read were written in, oldest first.
	Narrower []narrower `json:"n,omitempty"`
	// Heard is how a checkpoint stores Ledger.heard.
	Heard []byte `json:"h,omitempty"`
	// Counted is the last message that a source with Notices has counted, unless that was large. It belongs to the inbox.
	Counted []byte `json:"counted,omitempty"`
	// Reading goes with Heard, for a source's main port.
	Reading Reading `json:"reading,omitzero"`
	// Lost holds the last value of each Ref whose blob was given up.
	Lost []uint64 `json:"l,omitempty"`
	// Doubted has the size of each value in doubt, and doubtedBytes their sum.
	Doubted map[uint64]int64 `json:"d,omitempty"`
	// Attempts has the first of each, so that a retry keeps its token.
	Attempts     map[uint64]record.Attempt `json:"attempts,omitempty"`
	doubtedBytes int64
	// Loans has the values that lie in another stream's folder, oldest first. The rest of the stock leaves them out.
	Loans []loan `json:"loans,omitempty" since:"6"`
	// Forwarded is the last value that a plan has put in an outbox. Another replica may have had those in their queue.
	Forwarded uint64 `json:"forwarded,omitempty" since:"6"`

	recent chunks
	// named holds the Refs among the waiting values, which stand for namedBytes.
	named      []named
	namedBytes int64
	start      storedOffset
}

// storedOffset remembers that the stored chunk which holds value seq starts at an offset.
type storedOffset struct {
	seq    uint64
	offset int64
}

// find returns the offset of the stored chunk that holds seq or the next later value, or else end.
func (o *storedOffset) find(k *keys, f folder, seq uint64, end int64) int64 {
	if o.seq != seq {
		*o = storedOffset{seq, end}
		k.scanStream(f, seq, func(_ uint64, stored []byte) bool {
			r := wire.NewReader(stored)
			o.offset = r.Int()
			return false
		})
	}
	return o.offset
}

// stockOf returns a stream's, which it makes if there is none. That lacks what has yet to be filed.
func (l *Ledger) stockOf(stream int) *stock {
	if l.stocks[stream] == nil {
		l.stocks[stream] = new(stock)
	}
	return l.stocks[stream]
}

// eachStock visits the streams that have one.
func (l *Ledger) eachStock(yield func(stream int, s *stock) bool) {
	for stream, s := range l.stocks {
		if s != nil && !yield(stream, s) {
			return
		}
	}
}

// Touched returns the streams that have gained values since the last call.
func (l *Ledger) Touched() []int { return l.touched.take() }

// TidyIfDue tidies once enough has been added to be worth a look at every stream.
func (l *Ledger) TidyIfDue() {
	if l.untidy >= tidyBytes {
		l.trimTail()
		if l.tidyStocks(); l.Remote() {
			l.tail.shrink()
		}
	}
}

// Tidy lets go of values in memory that are consumed or on disk.
func (l *Ledger) Tidy() {
	l.file()
	l.tidyStocks()
}

func (l *Ledger) tidyStocks() {
	l.untidy = 0
	l.reviewLenders()
	l.holding.retain(func(stream int) bool {
		s, spare := l.stockOf(stream), 0
		if l.Flows[stream].Watched {
			spare = watchedBytes
		}
		s.recent.dropThrough(l.spareThrough(stream), spare)
		return len(s.recent.list) > 0
	})
}

// Read appends a stream's values from seq on to into, until it has about maxBytes. Values that
// are no longer kept are passed over.
func (l *Ledger) Read(stream int, seq uint64, maxBytes int, into []record.Chunk) []record.Chunk {
	// A deploy and a loss of blobs both empty the tail, so its values need no converting.
	if found, ok := l.readTail(stream, seq, maxBytes, into); ok {
		return found
	}
	found := l.ReadAsWritten(stream, seq, maxBytes, into)
	l.stockOf(stream).markLost(found[len(into):])
	return found[:len(into)+len(l.widen(stream, found[len(into):], maxBytes))]
}

func (l *Ledger) readTail(stream int, seq uint64, maxBytes int, into []record.Chunk) (found []record.Chunk, ok bool) {
	if seq > l.Flows[stream].Head {
		return into, true
	}
	l.keepArrivals()
	return l.tail.read(stream, seq, maxBytes, tailReach, into)
}

func (l *Ledger) ReadAsWritten(stream int, seq uint64, maxBytes int, into []record.Chunk) []record.Chunk {
	if found, ok := l.readTail(stream, seq, maxBytes, into); ok {
		return found
	}
	return l.readUpTo(stream, seq, math.MaxUint64, maxBytes, into)
}

// readUpTo takes no chunk from the disk that begins after last.
func (l *Ledger) readUpTo(stream int, seq, last uint64, maxBytes int, into []record.Chunk) []record.Chunk {
	kept := max(seq, l.Gone(stream)+1)
	switch n := l.loanFrom(stream, kept); {
	case n == nil:
		return l.readOwn(stream, seq, last, maxBytes, into)
	case kept <= n.After:
		found := l.readOwn(stream, kept, min(last, n.After), maxBytes, into)
		own := slices.DeleteFunc(found[len(into):], func(c record.Chunk) bool { return c.First > n.After })
		return found[:len(into)+len(own)]
	default:
		return n.read(&l.keys, l.unstoredIn(n.folder()), kept, last, maxBytes, into)
	}
}

// readOwn reads the values that are filed and not on loan. It takes none after last from the disk.
func (l *Ledger) readOwn(stream int, seq, last uint64, maxBytes int, into []record.Chunk) []record.Chunk {
	s := l.stock(stream)
	if s.recent.reaches(seq) {
		return s.recent.read(seq, maxBytes, into)
	}
	kept := max(seq, l.Gone(stream)+1)
	if kept > s.Stored || s.recent.reaches(kept) {
		return s.recent.read(seq, maxBytes, into)
	}
	before, next := len(into), kept
	l.scanChunks(l.streamFolder(stream), s.FormerThrough, kept, func(chunk record.Chunk) bool {
		if chunk = chunk.From(kept); chunk.Count == 0 {
			return true
		}
		l.checkHole(stream, next, chunk.First-1)
		chunk.Values, chunk.Origins = bytes.Clone(chunk.Values), bytes.Clone(chunk.Origins)
		into, next = append(into, chunk), chunk.Last()+1
		maxBytes -= len(chunk.Values)
		return maxBytes > 0 && next <= last
	})
	if len(into) == before {
		l.checkHole(stream, kept, s.Stored)
		return s.recent.read(seq, maxBytes, into)
	}
	return into
}

// checkHole fails the Ledger if the disk lacks the values from first to last, and they cannot have expired.
func (l *Ledger) checkHole(stream int, first, last uint64) {
	if first <= last && (last > l.stockOf(stream).FormerThrough || !l.Graph.IsOutbox(stream)) {
		l.fail(fmt.Errorf("%w: value %d of a stream is missing", disk.ErrDamaged, first))
	}
}

// OnDisk reports whether reading a stream from seq may take the disk.
func (l *Ledger) OnDisk(stream int, seq uint64) bool {
	return stream < len(l.stocks) && l.stocks[stream] != nil && (seq <= l.stocks[stream].Stored || l.loanFrom(stream, seq) != nil)
}

func (l *Ledger) streamFolder(stream int) folder { return folder{chunkKeys, l.Flows[stream].ID} }

func (k *keys) scanStream(f folder, seq uint64, visit func(last uint64, stored []byte) bool) {
	prefix := len(k.path(f, nil))
	k.fail(k.state.Scan(k.path(f, numberKey(seq)), k.end(f), func(key, stored []byte) bool {
		return visit(binary.BigEndian.Uint64(key[prefix:]), stored)
	}))
}

// scanChunks visits what storeChunk wrote, from the chunk that holds seq on. Its bytes are valid only during the visit.
func (k *keys) scanChunks(f folder, formerThrough, seq uint64, visit func(record.Chunk) bool) {
	var chunk record.Chunk
	missing := 0
	k.scanStream(f, seq, func(last uint64, stored []byte) bool {
		r, isFormer := wire.NewReader(stored), last <= formerThrough
		if missing == 0 {
			r.Int()
			if isFormer {
				chunk = former.ReadChunkFields(&r)
			} else {
				chunk = record.ReadChunkFields(&r)
			}
			if missing = r.Small(); missing > len(r.Rest()) { // It goes on under other keys.
				chunk.Values, chunk.Origins = make([]byte, 0, min(missing, former.MaxParcelBytes)), bytes.Clone(chunk.Origins)
			}
		}
		if missing -= len(r.Rest()); missing < 0 || r.Err() != nil {
			missing = -1
			return false
		}
		if chunk.Values == nil {
			chunk.Values = r.Rest()
		} else {
			chunk.Values = append(chunk.Values, r.Rest()...)
		}
		if missing == 0 && isFormer {
			return !slices.ContainsFunc(former.SplitRetries(chunk), func(piece record.Chunk) bool { return !visit(piece) })
		}
		return missing > 0 || visit(chunk)
	})
	if missing != 0 {
		k.fail(fmt.Errorf("%w: a stream's values are unreadable", disk.ErrDamaged))
	}
}

// Backlog is about how many bytes of a stream are waiting.
func (l *Ledger) Backlog(stream int) int64 { return l.plainBacklog(stream) + l.namedBacklog(stream) }

// BytesAfter is the size of a stream's values after seq. Backlog counts the whole of a chunk that is partly
// consumed. This does not, and may read the disk for that.
func (l *Ledger) BytesAfter(stream int, seq uint64) int64 {
	if seq >= l.Flows[stream].Head {
		return 0
	}
	found := l.ReadAsWritten(stream, seq+1, 1, nil)
	if len(found) == 0 {
		return 0
	}
	first := found[0]
	total := int64(len(first.Values)) + l.plainBytesAfter(stream, first.Last())
	if ref, ok := blob.First(first.Values); ok {
		total += int64(ref.Size) * int64(ref.Count()) / int64(ref.Skip+ref.Count())
	}
	total += l.namedBacklog(stream)
	for _, ref := range l.stockOf(stream).named {
		if ref.last > first.Last() {
			break
		}
		total -= int64(ref.bytes)
	}
	return total
}

func (l *Ledger) plainBacklog(stream int) int64 { return l.plainBytesAfter(stream, l.Gone(stream)) }

// plainBytesAfter is the size of the chunks that hold later values than floor, without their blobs.
func (l *Ledger) plainBytesAfter(stream int, floor uint64) int64 {
	l.file()
	return l.ownBytesAfter(stream, floor) + l.lentBytesAfter(stream, floor)
}

// ownBytesAfter leaves out the tail and the loans.
func (l *Ledger) ownBytesAfter(stream int, floor uint64) int64 {
	s := l.stocks[stream]
	if s == nil || floor >= l.Flows[stream].Head {
		return 0
	}
	if floor >= s.Stored {
		// Values that are gone stay in memory until the next Tidy, or longer for a tap.
		return int64(s.recent.bytes) - sizeOf(s.recent.list[:len(s.recent.list)-len(s.recent.from(floor+1))])
	}
	f := l.streamFolder(stream)
	return s.Added - s.start.find(&l.keys, f, floor+1, s.Added-int64(s.recent.bytes)) - l.lackedBetween(f, floor, s.Stored)
}

func (l savedShelf) KeepDoubt(stream int, seq uint64) {
	found := l.ReadAsWritten(stream, seq, 1, nil)
	if len(found) == 0 || found[0].First != seq {
		l.fail(fmt.Errorf("%w: claimed value %d is missing", disk.ErrDamaged, seq))
		return
	}
	l.stockOf(stream).markLost(found[:1])
	r := wire.NewReader(found[0].Values)
	value := wire.AppendBytes(nil, r.Bytes())
	if ref, ok := blob.First(found[0].Values); ok {
		ref.Run = min(ref.Run, 1)
		value = ref.AppendField(nil)
	}
	l.put(folder{doubtKeys, l.Flows[stream].ID}, numberKey(seq), value)
	l.stockOf(stream).countDoubt(seq, value)
	if l.View.HasFormat3Rules() {
		l.stockOf(stream).noteAttempt(found[0])
	}
}

// noteAttempt keeps what the token of a chunk's first value is made from.
func (s *stock) noteAttempt(chunk record.Chunk) {
	if s.Attempts == nil {
		s.Attempts = map[uint64]record.Attempt{}
	}
	s.Attempts[chunk.First] = chunk.FirstAttempt(chunk.First)
}

func (l savedShelf) ForgetDoubt(stream int, seq uint64) {
	l.put(folder{doubtKeys, l.Flows[stream].ID}, numberKey(seq), nil)
	s := l.stockOf(stream)
	s.doubtedBytes -= s.Doubted[seq]
	delete(s.Doubted, seq)
	delete(s.Attempts, seq)
}

func (s *stock) countDoubt(seq uint64, packed []byte) {
	if s.Doubted == nil {
		s.Doubted = map[uint64]int64{}
	}
	ref, _ := blob.First(packed)
	size := int64(len(packed) + ref.Bytes())
	s.Doubted[seq], s.doubtedBytes = size, s.doubtedBytes+size-s.Doubted[seq]
}

// measureDoubts adds up those of a checkpoint. One from before format 3 has no sizes.
func (l *Ledger) measureDoubts() {
	for _, d := range l.Doubts {
		if outbox := l.Graph.Outbox(d.Component); outbox == graph.None {
			continue
		} else if s := l.stockOf(outbox); s.Doubted[d.Seq] > 0 {
			s.doubtedBytes += s.Doubted[d.Seq]
		} else {
			s.countDoubt(d.Seq, l.get(folder{doubtKeys, l.Flows[outbox].ID}, numberKey(d.Seq)))
		}
	}
}

// Doubted is the bytes of a component's values that are in doubt.
func (l *Ledger) Doubted(c int) int64 {
	if outbox := l.Graph.Nodes[c].Outbox; outbox != graph.None {
		return l.stockOf(outbox).doubtedBytes
	}
	return 0
}

// DoubtValue returns a value in doubt, packed.
func (l *Ledger) DoubtValue(stream int, seq uint64) []byte {
	kept := []record.Chunk{{First: seq, Count: 1, Values: l.get(folder{doubtKeys, l.Flows[stream].ID}, numberKey(seq))}}
	return l.widen(stream, kept, 1)[0].Values
}

func (l savedShelf) Requeue(stream int, seq uint64, chunk record.Chunk) {
	if chunk.Values = l.DoubtValue(stream, seq); len(chunk.Values) == 0 {
		chunk.Values = wire.AppendBytes(nil, "")
	}
	if first, known := l.stockOf(stream).Attempts[seq]; known {
		chunk.Retry = &first
	}
	l.AddChunk(stream, chunk, nil)
}
