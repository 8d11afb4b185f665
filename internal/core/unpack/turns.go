package unpack

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// turns bounds the memory of many queues, each of which needs a copy of its own. A turn lapses, since
// a reader may never be done. Watchers take turns apart from the rest, whom they must not hold up.
type turns struct {
	// holding have blobs out, and asking wait for room, in order.
	holding, asking []*Queue
}

func (q *Queue) turns() (t *turns, room int, lasts time.Duration) {
	if q.Watches {
		return &q.set.watchers, 2 * q.set.FlightBytes, timing.LargeTurn
	}
	return &q.set.readers, 3 * q.set.FlightBytes, timing.PiecePatience
}

// stopAsking gives up the queue's place in the line for a turn.
func (q *Queue) stopAsking() {
	t, _, _ := q.turns()
	t.asking = slices.DeleteFunc(t.asking, func(other *Queue) bool { return other == q })
}

// takeTurn reports whether the queue may fetch its next blob, of so many bytes.
func (q *Queue) takeTurn(bytes int) bool {
	if !q.Watches && bytes <= 2*q.set.WindowBytes {
		q.stopAsking()
		return true
	}
	t, room, lasts := q.turns()
	owner := q.set.Store.Owner
	now, out := owner.Now(), 0
	t.holding = slices.DeleteFunc(t.holding, func(q *Queue) bool { return q.fetching+q.excess == 0 || now >= q.turnAt+lasts })
	t.asking = slices.DeleteFunc(t.asking, func(q *Queue) bool { return q.closed })
	for _, other := range t.holding {
		out += other.fetching + other.excess
	}
	if !slices.Contains(t.asking, q) {
		t.asking = append(t.asking, q)
	}
	if out >= room {
		owner.WakeAt(t.holding[0].turnAt + lasts)
		return false
	}
	if t.asking[0] != q {
		owner.WakeAt(now) // the first may have been passed in this round
		return false
	}
	t.holding = append(slices.DeleteFunc(t.holding, func(other *Queue) bool { return other == q }), q)
	t.asking, q.turnAt = t.asking[1:], now
	return true
}
