package runner

import (
	"maps"
	"slices"
)

// A kind whose waits follow a variable moves them all. Timers gives it, in order, names that include those of all its timers.

func (c *call) Timers() []string {
	if c.unit.edge != nil {
		c.missed, c.lacksAllTimers = true, !c.missed || c.lacksAllTimers
		return nil
	}
	if c.long = c.long || len(c.unit.timers) > quickItems; c.long {
		return nil // It is made again off the loop.
	}
	return slices.Sorted(maps.Keys(c.unit.timers))
}

func (e *errand) Timers() []string {
	names := slices.Collect(maps.Keys(e.timers))
	e.look(func(u *unit) {
		if u.edge == nil {
			names = slices.AppendSeq(names, maps.Keys(u.timers))
		} else {
			e.missed, e.lacksAllTimers = true, !e.missed || e.lacksAllTimers
		}
	})
	slices.Sort(names)
	return slices.Compact(names)
}
