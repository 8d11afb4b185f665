package timing

import (
	"math"
	"time"
)

// Never is a moment that does not come.
const Never = time.Duration(math.MaxInt64)

// Round is one turn of a member's work. Moments are readings of the host's steady clock.
type Round struct {
	// Now is when the round began, and Next when the following one is due.
	Now, Next time.Duration
	// WokeAt is when the first round began, or the first after a gap of SleeperAfter.
	WokeAt, began time.Duration
}

// Begin starts a round.
func (r *Round) Begin(now time.Duration) {
	if r.began == 0 || now-r.began >= SleeperAfter {
		r.WokeAt = now
	}
	r.Now, r.Next, r.began = now, now+IdlePoll, now
}

// WakeAt asks for a round at a moment, or before.
func (r *Round) WakeAt(at time.Duration) { r.Next = min(r.Next, at) }

// Due reports whether a moment has come, and otherwise asks for a round then.
func (r *Round) Due(at time.Duration) bool {
	if r.Now < at {
		r.WakeAt(at)
	}
	return r.Now >= at
}

// Offset returns what to add to the steady clock to get another, which read so many nanoseconds at now.
func Offset(reading int64, now time.Duration) time.Duration { return time.Duration(reading) - now }
