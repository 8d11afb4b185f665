package host

import "time"

// pacer decides how long a worker rests between rounds. Most of a round's cost is fixed
// (wake-ups, writes, a sync), so resting trades latency for CPU: whatever arrives meanwhile wakes
// nobody, and shares the next round.
type pacer struct{}

// rest is called after each round, with the time at which that began.
// The present policy is never to rest, so rounds grow only when the worker is saturated.
func (*pacer) rest(time.Duration) {}
