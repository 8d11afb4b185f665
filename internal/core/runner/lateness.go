package runner

import (
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/view"
)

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

// BornAt gives the time from which a wait's value ages, if the call's origin is from before an outage, and otherwise nothing.
// A duration would not do, since the outage may later prove to have been longer.
func (s *scope) BornAt(at time.Time) (born component.Stamp) {
	if birth := s.origin.FirstBirth(); birth.Epoch != 0 && !s.unit.closesLoop && s.unit.runner.graph.Language >= passingSince {
		born = component.Stamp{Nanos: unixNano(at.Add(-time.Duration(birth.Moved))), Epoch: int64(birth.Epoch)}
	}
	return born
}

// AgeFrom makes all that the call emits as old as a stamp.
func (s *scope) AgeFrom(stamp component.Stamp) {
	r, born := s.unit.runner, view.Noted{At: stamp.Nanos, Epoch: uint64(stamp.Epoch)}
	switch {
	case born.Epoch == 0 || born.Epoch >= r.Clock.Since:
		s.Backdate(max(s.Now().Sub(s.When(stamp)), 0))
	case r.graph.Language >= passingSince:
		s.origin.AgeFrom(&r.Clock, born)
	default:
		earliest, _ := r.Clock.Earliest(born)
		s.Backdate(time.Duration(max(s.now-earliest, 0)))
	}
}

// BackdateTimer says how much older than a timer its call will be, unless it is set for another time.
func (c *call) BackdateTimer(name string, by time.Duration) {
	t := c.unit.timers[name]
	if t == nil || !t.set {
		return
	}
	var born *view.Noted
	if stamp := c.BornAt(time.Unix(0, t.due).Add(-by)); stamp.Epoch != 0 && !c.unit.instance.Paced { // whose timer serves other values
		born = &view.Noted{At: stamp.Nanos, Epoch: uint64(stamp.Epoch)}
	}
	if t.late != int64(by) || t.born != born {
		c.timers = append(c.timers, timerUndo{t, t.setting, t.asked})
		t.late, t.born = int64(by), born
	}
}

func (e *errand) BackdateTimer(name string, by time.Duration) {
	e.do(act{verb: backdates, name: name, number: int64(by)})
}

// MoveTimer is SetTimer for a timer whose call is to be as much older than it as before.
func (c *call) MoveTimer(name string, at time.Time) {
	t := c.unit.timers[name]
	if t == nil {
		return
	}
	was := t.setting
	c.SetTimer(name, at)
	if t.late = was.late; was.born != nil {
		t.born = &view.Noted{At: was.born.At + t.due - was.due, Epoch: was.born.Epoch}
	}
}

func (e *errand) MoveTimer(name string, at time.Time) { e.setTimer(name, at, true) }
