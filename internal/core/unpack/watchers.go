package unpack

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// watchers take turns with blobs, since each needs a copy of its own and need never read it.
type watchers struct {
	// holding have blobs out, and asking wait for room, in order.
	holding, asking []*Queue
}

// takeTurn reports whether a watcher may fetch its next blob.
func (s *Set) takeTurn(q *Queue) bool {
	now, out := s.Store.Owner.Now(), 0
	s.holding = slices.DeleteFunc(s.holding, func(q *Queue) bool { return q.fetching+q.excess == 0 || now >= q.turnAt+timing.WatchTurn })
	s.asking = slices.DeleteFunc(s.asking, func(q *Queue) bool { return q.closed })
	for _, other := range s.holding {
		out += other.fetching + other.excess
	}
	if !slices.Contains(s.asking, q) {
		s.asking = append(s.asking, q)
	}
	if out >= 2*s.FlightBytes {
		s.Store.Owner.WakeAt(s.holding[0].turnAt + timing.WatchTurn)
		return false
	}
	if s.asking[0] != q {
		s.Store.Owner.WakeAt(now) // the first may have been passed in this round
		return false
	}
	s.holding = append(slices.DeleteFunc(s.holding, func(other *Queue) bool { return other == q }), q)
	s.asking, q.turnAt = s.asking[1:], now
	return true
}
