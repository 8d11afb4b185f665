package credit

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// leastBacklog is how many values may wait on a connection, however slowly it passes them.
const leastBacklog = 64

// Backlog follows one connection from review to review, to tell whether its reader keeps up.
type Backlog struct {
	head, cursor uint64
	// passed is about how many values the reader took in the last timing.BacklogTime.
	passed int64
	// least is the smallest that the backlog has been since it was found too long, or 0.
	least int64
}

// NewBacklog starts from the last values that were written and read.
func NewBacklog(head, cursor uint64) Backlog { return Backlog{head: head, cursor: cursor} }

// Review reports whether the backlog is too long and, if so, how many values may be added all the
// same. That is half of what it has shrunk by, so an old backlog slows new values but does not stop them.
func (b *Backlog) Review(head, cursor uint64, elapsed time.Duration) (room int, long bool) {
	waiting := int64(b.head) - int64(cursor) // those that came since the last review have had no chance yet
	b.passed = int64(float64(b.passed+int64(cursor-b.cursor)) * float64(timing.BacklogTime) / float64(timing.BacklogTime+elapsed))
	b.head, b.cursor = head, cursor
	if waiting <= leastBacklog+b.passed {
		b.least = 0
		return 0, false
	}
	if all := int64(head - cursor); b.least == 0 {
		b.least = all
	} else if all < b.least {
		room, b.least = int(min((b.least-all+1)/2, 1<<30)), all
	}
	return room, true
}
