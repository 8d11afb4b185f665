package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A plan may forward a queue's values to an outbox. They stay in the queue's folder, or in its memory until a checkpoint
// has put them there, and the outbox has them on loan. So they are held and written once, however many outboxes have them.
// Each replica has loans of its own, and nobody else meets them.

// loan is the values of an outbox that come After one number, up to another. It outlasts a deploy that discards the queue.
type loan struct {
	After   uint64 `json:"after" since:"6"`
	Through uint64 `json:"through" since:"6"`
	// Folder is the id of the queue's flow, in which they come after QueuedAfter and end at the offset End.
	Folder      uint64 `json:"folder" since:"6"`
	QueuedAfter uint64 `json:"queued_after" since:"6"`
	End         int64  `json:"end" since:"6"`
	// Epoch, Member and Time are those of its chunks.
	Epoch  uint64        `json:"epoch" since:"6"`
	Member view.MemberID `json:"member" since:"6"`
	Time   int64         `json:"time" since:"6"`

	start storedOffset
}

func (n *loan) folder() folder { return folder{chunkKeys, n.Folder} }

// queued returns the number that a value had in the queue, or QueuedAfter for one from before the loan.
func (n *loan) queued(seq uint64) uint64 { return n.QueuedAfter + max(seq, n.After) - n.After }

// relabel turns a chunk of the queue into one of the outbox, which keeps no origins.
func (n *loan) relabel(c record.Chunk) record.Chunk {
	return record.Chunk{First: n.After + c.First - n.QueuedAfter, Count: c.Count, Epoch: n.Epoch, Member: n.Member, Time: n.Time, Values: c.Values}
}

// scan visits the loan's chunks from one of its values on, as scanChunks does. Its lender has those in memory that are not stored.
func (n *loan) scan(k *keys, unstored chunks, seq uint64, visit func(record.Chunk) bool) {
	more := true
	take := func(queued record.Chunk) bool {
		chunk := n.relabel(queued.From(n.queued(seq)))
		if chunk.First != seq {
			return false
		}
		more, seq = visit(chunk), chunk.Last()+1
		return more && seq <= n.Through
	}
	if !unstored.reaches(n.queued(seq)) {
		k.scanChunks(n.folder(), 0, n.queued(seq), take)
	}
	for rest := unstored.from(n.queued(seq)); more && seq <= n.Through && len(rest) > 0 && take(rest[0]); {
		rest = rest[1:]
	}
	if more && seq <= n.Through {
		k.fail(fmt.Errorf("%w: value %d of an outbox is missing", disk.ErrDamaged, seq))
	}
}

// read is readUpTo for one of the loan's values. Its chunks differ only in their values, so small ones are joined.
func (n *loan) read(k *keys, unstored chunks, seq, last uint64, maxBytes int, into []record.Chunk) []record.Chunk {
	joined := wire.Borrow()
	finish := func() {
		if len(joined) > 0 {
			into[len(into)-1].Values, joined = bytes.Clone(joined), joined[:0]
		}
	}
	n.scan(k, unstored, seq, func(chunk record.Chunk) bool {
		switch values := chunk.Values; {
		case len(values) >= storedChunkBytes || chunk.Named():
			finish()
			chunk.Values = bytes.Clone(values)
			into = append(into, chunk)
		case len(joined) > 0 && len(joined) < storedChunkBytes:
			into[len(into)-1].Count += chunk.Count
			joined = append(wire.Grow(joined, len(values)), values...)
		default:
			finish()
			into, joined = append(into, chunk), append(wire.Grow(joined, len(values)), values...)
		}
		maxBytes -= len(chunk.Values)
		return maxBytes > 0 && chunk.Last() < last
	})
	finish()
	wire.GiveBack(joined)
	return into
}

// Forwardable lists the outputs without a host for which over so many values wait, if their outboxes can take those as they are stored.
func (t *Speculative) Forwardable(least uint64) (outputs []int) {
	if t.Void || t.View.Plan.Epoch != t.saved.View.Plan.Epoch { // Only a saved deploy shows what it has converted and handed over.
		return nil
	}
	handedOver := sync.OnceValue(t.saved.Handover)
	for c, node := range t.Graph.Nodes {
		queue := t.RelayedQueue(c)
		if queue == graph.None || !t.Unplaced(c) || t.Flows[queue].Head-t.Cursors[node.In] <= least {
			continue
		}
		if t.saved.stockOf(queue).readsAsWritten(t.Cursors[node.In]) && !handedOver().Due(c, t.Accounts[c].Version) {
			outputs = append(outputs, c)
		}
	}
	return outputs
}

// ForwardingAdds is about the most that forwarding an output's backlog adds to StoredBytes. A queue's only reader adds nothing.
func (t *Speculative) ForwardingAdds(c int) int64 {
	queue := t.RelayedQueue(c)
	if len(t.Graph.ReadersOf(queue)) == 1 {
		return 0
	}
	return sharedBytes * int64(len(t.saved.stockOf(queue).named))
}

// readsAsWritten reports whether the values after one are all in today's type and encoding, and have their blobs.
func (s *stock) readsAsWritten(after uint64) bool {
	return s.FormerThrough <= after && layoutOf(s.Narrower, after+1) == len(s.Narrower) &&
		!slices.ContainsFunc(s.Lost, func(last uint64) bool { return last > after })
}

func (t unsavedShelf) Forward(queue int, _ uint64, outbox int, whole record.Chunk) {
	_, largest := t.LargestWaiting(queue)
	t.bulky, t.Handed = append(t.bulky, bulkyChunk{outbox, int(largest), whole.Last()}), true
}

func (l savedShelf) Forward(queue int, after uint64, outbox int, whole record.Chunk) {
	from, to := l.lend(queue, after), l.stock(outbox)
	n := loan{
		After: whole.First - 1, Through: whole.Last(),
		Folder: l.Flows[queue].ID, QueuedAfter: after, End: from.Added,
		Epoch: whole.Epoch, Member: whole.Member, Time: whole.Time,
	}
	to.Loans = append(to.Loans, n)
	for _, ref := range from.named {
		if ref.last > after {
			l.nameInStream(outbox, named{n.After + ref.last - after, ref.largeValue})
		}
	}
	to.Forwarded, l.heard[outbox] = whole.Last(), nil
	if from.last != nil {
		l.hear(outbox, from.last)
	}
	l.touched.add(outbox)
}

// loanFrom returns a stream's first loan that has this value or later ones, or nil.
func (l *Ledger) loanFrom(stream int, seq uint64) *loan {
	if s := l.stocks[stream]; s != nil {
		for i := range s.Loans {
			if seq <= s.Loans[i].Through {
				return &s.Loans[i]
			}
		}
	}
	return nil
}

// lentBytesAfter is the size of the chunks on loan to a stream that hold later values than floor.
func (l *Ledger) lentBytesAfter(stream int, floor uint64) (total int64) {
	for n := l.loanFrom(stream, floor+1); n != nil; n = l.loanFrom(stream, n.Through+1) {
		total += l.bytesOfLoan(n, n.queued(floor), n.queued(n.Through), n.End)
	}
	return total
}

// bytesOfLoan is the size of the chunks in a loan's folder from the value after floor up to the last, which ends at an offset.
func (l *Ledger) bytesOfLoan(n *loan, floor, last uint64, end int64) int64 {
	if unstored := l.unstoredIn(n.folder()); n.start.seq != floor+1 && unstored.reaches(floor+1) {
		n.start = storedOffset{floor + 1, l.lenders[n.folder()].Added - sizeOf(unstored.from(floor+1))}
	}
	return max(end-n.start.find(&l.keys, n.folder(), floor+1, n.End)-l.lackedBetween(n.folder(), floor, last), 0)
}

// lentBytes is the size of the chunks that only loans still need. Each counts once.
func (l *Ledger) lentBytes() (total int64) {
	type needed struct {
		*loan
		floor uint64
	}
	var all []needed
	for stream, s := range l.eachStock {
		for i := range s.Loans {
			if n, gone := &s.Loans[i], l.Gone(stream); gone < n.Through {
				all = append(all, needed{n, n.queued(gone)})
			}
		}
	}
	if len(all) == 0 {
		return 0
	}
	slices.SortStableFunc(all, func(a, b needed) int { return cmp.Or(cmp.Compare(a.Folder, b.Folder), cmp.Compare(a.floor, b.floor)) })
	queues := map[uint64]int{}
	for stream := range l.eachStock {
		queues[l.Flows[stream].ID] = stream
	}
	for len(all) > 0 {
		first := all[0]
		last, end := first.queued(first.Through), first.End
		for ; len(all) > 0 && all[0].Folder == first.Folder && all[0].floor < last; all = all[1:] {
			last, end = max(last, all[0].queued(all[0].Through)), max(end, all[0].End)
		}
		if queue, kept := queues[first.Folder]; kept && l.Gone(queue) < last { // The queue counts what it still has.
			last = l.Gone(queue)
			end = l.stocks[queue].Added - l.ownBytesAfter(queue, last)
		}
		if first.floor < last {
			total += l.bytesOfLoan(first.loan, first.floor, last, end)
		}
	}
	return total
}

// endLoans forgets those whose values are all gone. It returns, for each folder that is still lent, the last value that no loan needs.
func (l *Ledger) endLoans() (lent map[folder]uint64) {
	lent = map[folder]uint64{}
	for stream, s := range l.eachStock {
		gone := l.Gone(stream)
		s.Loans = slices.DeleteFunc(s.Loans, func(n loan) bool { return n.Through <= gone })
		for _, n := range s.Loans {
			if floor, shared := lent[n.folder()]; !shared || n.queued(gone) < floor {
				lent[n.folder()] = n.queued(gone)
			}
		}
	}
	return lent
}

// takeDropped returns the discarded folders that a checkpoint may delete. Those that are lent wait for a later one.
func (l *Ledger) takeDropped(lent map[folder]uint64) (dropped []folder) {
	all := l.dropped
	l.dropped = nil
	for _, f := range all {
		if _, needed := lent[f]; needed {
			l.dropped = append(l.dropped, f)
		} else {
			dropped = append(dropped, f)
		}
	}
	return dropped
}

// findDroppedLenders has a checkpoint's discarded folders wait for their loans to end, as they did before it was written.
func (l *Ledger) findDroppedLenders() {
	for _, s := range l.eachStock {
		for _, n := range s.Loans {
			if !slices.ContainsFunc(l.Flows, func(f judge.StreamProgress) bool { return f.ID == n.Folder }) {
				l.dropped = append(l.dropped, n.folder())
			}
		}
	}
}
