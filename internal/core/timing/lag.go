package timing

import "time"

// Slow hosts. journal/placement.md has the measurements.
const (
	// While values flow, a member times its wait for a turn about every LagInterval.
	LagInterval = 250 * time.Millisecond
	// A host is busy from a mean wait of BusyLag, and slow from SlowLag. A value waits so at each of about eight hops.
	BusyLag = 8 * time.Millisecond
	SlowLag = 20 * time.Millisecond
	// SlowSpell outlasts the burst in which hosts return or copy their state. The lead and work leave a
	// slow host or disk no sooner, since a move costs a plan.
	SlowSpell = 10 * time.Second
	// Time on a starved host counts StarvedHaste times toward that.
	StarvedHaste = 4
	// A member that gave up the lead for being slow, or whose disk keeps stalling, counts as slow for SlowMemory, or the load would send it back.
	SlowMemory = 5 * time.Minute
)
