package history

import (
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// One call drops at most sweptBlocks, and leaves the rest to its timer.
const sweptBlocks = 16

// ticket is a block's place in the queue of its tier. Its age is from a Stamp, so
// a correction of the Body's time neither ends a block early nor keeps it for years.
type ticket struct {
	block string
	made  component.Stamp
}

func (t ticket) encode() []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendBytes(nil, t.block), t.made.Nanos), t.made.Epoch)
}

func readTicket(data []byte) (ticket, error) {
	in := wire.NewReader(data)
	return ticket{string(in.Bytes()), component.Stamp{Nanos: in.Int(), Epoch: in.Int()}}, in.Err()
}

// putBlock stores a block in place of what it was before. A new one joins the queue.
func (w *writer) putBlock(in tier, name string, before, data []byte) {
	q := &w.tally().tiers[in]
	w.store(name, data)
	if q.bytes += int64(len(data) - len(before)); len(before) > 0 {
		return
	}
	place, t := ticketKey(in, q.next), ticket{name, w.ctx.Stamp(w.asOf)}.encode()
	w.store(place, t)
	q.next, q.bytes = q.next+1, q.bytes+weight(name, nil)+weight(place, t)
}

// sweep drops the blocks that are too old or have no room, and sets the timer for the next.
func (w *writer) sweep() {
	now := w.ctx.Now()
	for range sweptBlocks {
		from, crowded := w.crowded()
		q := &w.counts.tiers[from]
		if q.first == q.next {
			w.ctx.CancelTimer(sweepTimer)
			return
		}
		place := ticketKey(from, q.first)
		data := w.load(place)
		oldest, err := readTicket(data)
		if w.check(err); err != nil {
			return
		}
		if expires := w.ctx.When(oldest.made).Add(w.keep); !crowded && expires.After(now) {
			w.ctx.SetTimer(sweepTimer, expires)
			return
		}
		q.first, q.bytes = q.first+1, q.bytes-weight(place, data)-weight(oldest.block, w.load(oldest.block))
		q.noteGone(from, oldest.block, now, w.keepsAhead)
		w.ctx.Delete(place)
		w.ctx.Delete(oldest.block)
	}
	w.ctx.SetTimer(sweepTimer, now)
}

// crowded returns the finest tier that has more than its share, if the history is over its quota.
func (w *writer) crowded() (_ tier, over bool) {
	if w.counts.bytes() > w.quota {
		for t := values; t <= days; t++ {
			if w.counts.tiers[t].bytes > w.share() {
				return t, true
			}
		}
	}
	return values, false
}

// noteGone moves the time from which a tier is complete past a block. Blocks go in the order in which they were made,
// so one that is dated before now sets aside a mark that is far ahead. Either of the two clocks may be the wrong one.
func (q *queue) noteGone(in tier, block string, now time.Time, keepsAhead bool) {
	end := timeIn(block) + periodOf[in]
	if timeIn(block) <= now.UnixMilli() {
		if end = min(end, now.UnixMilli()+1); q.ragged(in) > now.UnixMilli() {
			if keepsAhead {
				q.ahead = max(q.ahead, q.complete)
			}
			q.complete = 0
		}
	}
	q.complete = max(q.complete, end)
}

// reviewAhead decides the marks that were set aside. A clock that leaps past one was slow, and one that runs up to it is right.
func (t *tally) reviewAhead(now time.Time) {
	for in := range tiers {
		switch q := &t.tiers[in]; {
		case q.ahead == 0:
		case q.ahead <= now.UnixMilli():
			q.complete, q.ahead = max(q.complete, q.ahead), 0
		case q.ahead-dayMillis <= now.UnixMilli():
			q.ahead = 0
		}
	}
}

// ragged is the time from which, up to complete, a tier may have only a part of what came. A run lasts a day at most.
func (q *queue) ragged(in tier) int64 { return q.complete - periodOf[in] - dayMillis }
