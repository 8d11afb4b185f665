package value

import "time"

// Local returns when the clocks of a zone show what wall shows in UTC. If they show it twice, it
// is the first; if they skip it, it is as long after the change as it would have been.
func Local(wall time.Time, zone *time.Location) time.Time {
	first, _ := showings(wall, zone)
	return first
}

// LocalNear is Local, except that of two times it returns the one nearer to now.
func LocalNear(wall time.Time, zone *time.Location, now time.Time) time.Time {
	first, last := showings(wall, zone)
	if now.After(first.Add(last.Sub(first) / 2)) {
		return last
	}
	return first
}

// showings returns two different times only if the clocks show wall twice.
func showings(wall time.Time, zone *time.Location) (first, last time.Time) {
	offsetAt := func(t time.Time) time.Duration {
		_, seconds := t.In(zone).Zone()
		return time.Duration(seconds) * time.Second
	}
	before, after := offsetAt(wall.Add(-24*time.Hour)), offsetAt(wall.Add(24*time.Hour))
	first, last = wall.Add(-before), wall.Add(-after)
	switch {
	case before == after || offsetAt(last) != after:
		return first, first
	case offsetAt(first) != before:
		return last, last
	}
	return first, last
}
