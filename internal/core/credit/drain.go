package credit

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// A Drain reads drainShare bytes in the time that a commit queues, or in timing.QueueTime if that is less.
const drainShare = 256 << 10

// Drain has a long backlog take only the time that a shared host can spare. Its readers' credit would fill any machine,
// and the Cadence would then make other Bodies pay for that queue. Its zero value is ready. See journal/return-order.md.
type Drain struct {
	// owed is the bytes that it has read ahead of its share, as of at.
	owed int
	at   time.Duration
}

// Read counts bytes of the backlog.
func (d *Drain) Read(bytes int) { d.owed += bytes }

// Saved takes the bytes that have entered the log while readers waited. A backlog must shrink however fast values come.
func (d *Drain) Saved(bytes int) { d.owed -= 2 * bytes }

// Rest takes how long a commit has last taken, and the quickest. It returns how long the backlog must wait, unless that changes.
func (d *Drain) Rest(took, quickest, now time.Duration) time.Duration {
	queue := min(max(took-quickest, time.Microsecond), timing.QueueTime)
	// Time earns no more than one share in advance.
	d.owed, d.at = min(d.owed, max(d.owed-within(min(now-d.at, time.Second), queue, drainShare), -drainShare)), now
	return queue * time.Duration(max(d.owed, 0)) / drainShare
}
