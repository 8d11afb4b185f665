package runner

import "time"

// A wait that begins late ends late, though its timer is on time. The standard kinds that hold values back use
// these methods of their Context so that `expiry` counts the time lost. See journal/bugs/expiry-behind-two-timers.md.

// noticeable is the least lateness that is carried on, so that a Body which keeps up saves none.
const noticeable = time.Second

// Lateness is the age of the call's origin. A loop forgets it, or would be late for ever.
func (s *scope) Lateness() time.Duration {
	if late := time.Duration(s.now - s.origin.Born()); late >= noticeable && !s.unit.closesLoop {
		return late
	}
	return 0
}

// Backdate makes all that the call emits older.
func (s *scope) Backdate(by time.Duration) { s.origin.Fresh -= int64(by) }

// BackdateTimer says how much older than a timer its call will be, unless it is set for another time.
func (c *call) BackdateTimer(name string, by time.Duration) {
	if t := c.unit.timers[name]; t != nil && t.set && t.late != int64(by) {
		c.timers = append(c.timers, timerUndo{t, t.setting, t.asked})
		t.late = int64(by)
	}
}

func (e *errand) BackdateTimer(name string, by time.Duration) {
	e.do(act{verb: backdates, name: name, number: int64(by)})
}
