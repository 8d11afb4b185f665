package credit

import "time"

// leastBacklog is how many values may wait on a connection, however slowly it passes them.
const leastBacklog = 64

// Backlog follows one connection from review to review, to tell whether its reader keeps up.
type Backlog struct {
	head, cursor uint64
	// passed is about how many values the reader took in the last horizon.
	passed int64
	// least is the smallest that the backlog has been since it was found too long, or 0.
	least int64
	// wary is how much longer it gives only the room that it has, if it stays short.
	wary time.Duration
}

// NewBacklog starts from the last values that were written and read.
func NewBacklog(head, cursor uint64) Backlog { return Backlog{head: head, cursor: cursor} }

// Review reports whether what feeds the connection must be limited and, if so, how many values may be
// added. To a backlog that is too long that is half of what it has shrunk by, so an old one slows new
// values but does not stop them.
func (b *Backlog) Review(head, cursor uint64, elapsed, horizon time.Duration) (room int, limited bool) {
	all, old := int64(head-cursor), int64(b.head)-int64(cursor) // the newer ones have had no chance yet
	b.passed = int64(float64(b.passed+int64(cursor-b.cursor)) * float64(horizon) / float64(horizon+elapsed))
	b.head, b.cursor = head, cursor
	allowed := leastBacklog + b.passed
	if b.wary = max(b.wary-elapsed, 0); old > allowed || b.wary > 0 && 2*all > allowed {
		b.wary = 2 * horizon
	}
	switch {
	case old <= allowed:
		b.least = 0
		return int(min(allowed-all, 1<<30)), b.wary > 0
	case b.least == 0:
		b.least = all
	case all < b.least:
		room, b.least = int(min((b.least-all+1)/2, 1<<30)), all
	}
	return room, true
}
