package blob

import (
	"cmp"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// A blob is put together in memory. Those that somebody here waits for have room of their own, so
// that a disk which is behind holds up no reader. What is no longer needed stays while there is room.
const (
	// Each room is roomFlights times ShareBytes, which in a whole share is two of the largest values.
	roomFlights = 4
	// A blob of up to 1/smallShare of a room may overfill it by a quarter, so as not to wait for large ones.
	smallShare = 16
	// mostIdle entries stay at most, however small, since each Poll looks at them.
	mostIdle = 32
	// borrowAgain is how soon a Lender that had nothing is asked again.
	borrowAgain = 50 * time.Millisecond
)

// Lender shares memory among Stores.
type Lender interface {
	Lend(bytes int) bool
	Repay(bytes int)
}

// admit gives memory to the entries that can use it, in the order in which they are due.
func (s *Store) admit() {
	var rooms [2]room
	var idle []*entry
	for _, e := range s.active {
		switch {
		case !e.admitted || e.holds > 0:
			s.repay(e)
		case e.demanded() && (e.verified || s.obtainable(e)):
			rooms[min(len(e.fetches), 1)].used += e.Size
		case e.lent && !e.busy && !e.demanded():
			s.forget(e)
		case e.lent && e.busy:
		default:
			s.repay(e)
			idle = append(idle, e)
		}
	}
	for _, e := range s.active {
		if !e.admitted && e.demanded() && s.obtainable(e) {
			e.admitted = rooms[min(len(e.fetches), 1)].take(e.Size, s.roomBytes()) && s.borrow(e)
		}
	}
	s.evict(idle)
}

func (s *Store) roomBytes() int { return roomFlights * s.ShareBytes }

// borrow finds memory for a blob that is only being caught up on. A room takes one blob of any size, which
// for a host that returns to many Bodies is too much. What is being saved or read now never waits for other Bodies.
func (s *Store) borrow(e *entry) bool {
	if s.Arrears == nil || len(e.fetches) > 0 || e.maker != (ident.Key{}) {
		return true
	}
	if e.lent = s.Arrears.Lend(e.Size); !e.lent {
		s.Owner.WakeAt(s.Owner.Now() + borrowAgain)
	}
	return e.lent
}

func (s *Store) repay(e *entry) {
	if e.lent {
		e.lent = false
		s.Arrears.Repay(e.Size)
	}
}

type room struct {
	used int
	// closed is set once a large blob waits, so that it is not passed for ever.
	closed bool
}

func (r *room) take(size, limit int) bool {
	fits := r.used == 0 || !r.closed && r.used+size <= limit || size <= limit/smallShare && r.used+size <= limit+limit/4
	if r.closed = r.closed || !fits; fits {
		r.used += size
	}
	return fits
}

// evict keeps one room of idle entries at most. It keeps less of those that the disk has, and lets them go first.
func (s *Store) evict(idle []*entry) {
	limit := func(e *entry) int {
		if e.filed && !e.demanded() {
			return s.ShareBytes
		}
		return s.roomBytes()
	}
	slices.SortStableFunc(idle, func(a, b *entry) int { return cmp.Or(limit(b)-limit(a), cmp.Compare(b.usedAt, a.usedAt)) })
	kept, now := 0, s.Owner.Now()
	for i, e := range idle {
		if expires := e.usedAt + timing.BlobPatience; now < expires && i < mostIdle && (kept == 0 && (e.demanded() || !e.filed || e.Size <= s.roomBytes()) || kept+e.Size <= limit(e)) {
			kept += e.Size
			s.Owner.WakeAt(expires)
		} else if !e.busy {
			if e.demanded() && !e.sealed && e.loaded {
				e.restsUntil = now + timing.TroublePatience
			}
			s.forget(e)
		}
	}
}

// forget lets go of an entry's memory.
func (s *Store) forget(e *entry) {
	s.repay(e)
	e.data, e.cached, e.admitted, e.verifying, e.verified, e.loaded = nil, nil, false, false, false, false
	e.given = nil
	if e.stir(); !e.sealed {
		s.changed(e)
	}
}
