package runner

import (
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// What a call emits has the call's birth. The standard kinds that hold values back, or read answers, use these
// methods of their Context to hand on that of an earlier call. See journal/births.md.

// rebirth is the birth of a call's emissions, from the one numbered first on.
type rebirth struct {
	first int
	record.Birth
}

// Born is the time of the call's birth.
func (s *scope) Born() time.Time {
	return time.Unix(0, s.unit.runner.Clock.Corrected(s.origin.Birth.At, s.origin.Birth.Epoch))
}

// Entered tells a history when the call's value entered the Body or left a wait. Now may be later, since it never goes back.
func (s *scope) Entered() time.Time {
	return time.Unix(0, min(s.origin.Birth.Entered(&s.unit.runner.Clock), s.now))
}

// Lateness is that of the call's value, if it is held back for a wait. A loop forgets it, or would be late for ever.
func (s *scope) Lateness(wait time.Duration, end time.Time) record.Lateness {
	if s.unit.closesLoop {
		return record.Lateness{}
	}
	return s.origin.Birth.Held(&s.unit.runner.Clock, wait, unixNano(end))
}

// starts is the lateness of a timer as it is set.
func (s *scope) starts(due int64) record.Lateness {
	if s.unit.live {
		return record.Lateness{}
	}
	return record.LatenessFrom(&s.unit.runner.Clock, s.now, due)
}

// Spanning is that of Lateness, for a wait in a queue.
func (s *scope) Spanning(late record.Lateness, end component.Stamp) record.Lateness {
	return s.unit.spanning(late, view.Noted{At: end.Nanos, Epoch: uint64(end.Epoch)})
}

func (u *unit) spanning(late record.Lateness, end view.Noted) record.Lateness {
	if u.closesLoop {
		return late
	}
	return late.Spanning(&u.runner.Clock, end)
}

// lateness is that of a timer which ends or moves.
func (t *timer) lateness() record.Lateness {
	r := t.unit.runner
	end := view.Noted{At: t.due, Epoch: r.Plan.Epoch}
	if t.stored && r.Clock.HasOutageSince(t.saved.epoch) && r.Clock.Corrected(t.saved.due, t.saved.epoch) == t.due {
		end = view.Noted{At: t.saved.due, Epoch: t.saved.epoch}
	}
	return t.unit.spanning(t.late, end)
}

// released is the birth of a value whose wait is over, by its timer or by a variable.
func (s *scope) released(late record.Lateness, end int64) record.Birth {
	at := view.Noted{At: end, Epoch: s.unit.runner.Plan.Epoch}
	if s.ringing {
		return late.Birth(at)
	}
	return late.EndedBy(s.origin.Birth, at)
}

// answering is the birth of an answer that has entered with this call.
func (s *scope) answering(question component.Stamp) record.Birth {
	clock := &s.unit.runner.Clock
	birth := record.Birth{Noted: view.Noted{At: question.Nanos, Epoch: uint64(max(question.Epoch, -question.Epoch))}}
	if question.Epoch < 0 && !clock.HasOutageSince(s.origin.Birth.Epoch) { // See Action.BeforeOutage.
		birth.Run = clock.Since
	}
	birth.Outside = s.origin.Birth.Entered(clock) - birth.Entered(clock)
	if birth.Outside < 0 { // The two clocks differ by more than the action took.
		return s.origin.Birth
	}
	return birth
}

func (c *call) bear(birth record.Birth) {
	c.rebirths = append(c.rebirths, rebirth{len(c.emitted), birth})
}

func (e *errand) bear(birth record.Birth) { e.do(act{verb: bears, birth: &birth}) }

// Release says that what the call emits next has ended a wait.
func (c *call) Release(late record.Lateness, end time.Time) { c.bear(c.released(late, unixNano(end))) }

func (e *errand) Release(late record.Lateness, end time.Time) {
	e.bear(e.released(late, unixNano(end)))
}

// Answer says that what the call emits next is the answer to a value with this birth.
func (c *call) Answer(question component.Stamp) { c.bear(c.answering(question)) }

func (e *errand) Answer(question component.Stamp) { e.bear(e.answering(question)) }

// SetLateness gives that of a timer's call, until the timer is set for another time.
func (c *call) SetLateness(timer string, late record.Lateness) {
	if t := c.known(timer); t != nil && t.set && t.late != late && !c.unit.closesLoop {
		c.timers = append(c.timers, timerUndo{t, t.setting, t.asked})
		t.late = late
	}
}

func (e *errand) SetLateness(timer string, late record.Lateness) {
	e.do(act{verb: backdates, name: timer, late: &late})
}

// MoveTimer is SetTimer for a timer that keeps its lateness.
func (c *call) MoveTimer(name string, at time.Time) {
	if t := c.known(name); t != nil {
		was, late := t.due, t.lateness()
		c.SetTimer(name, at)
		t.late = late.Longer(time.Duration(t.due - was))
	}
}

func (e *errand) MoveTimer(name string, at time.Time) { e.setTimer(name, at, true) }

// EndTimer cancels a timer, and says that what the call emits next has ended that wait.
func (c *call) EndTimer(name string) {
	if t := c.known(name); t != nil {
		c.bear(c.released(t.lateness(), t.due))
	}
	c.CancelTimer(name)
}

func (e *errand) EndTimer(name string) {
	e.spend(len(name))
	e.do(act{verb: ends, name: name})
}

// A saved timer ends with its lateness. Of those numbers only the epoch has no sign.
const latenessEpoch = 2

func appendLateness(stored []byte, late record.Lateness) []byte {
	numbers, needed := late.Numbers()
	for i, n := range numbers[:needed] {
		if i == latenessEpoch {
			stored = wire.AppendUints(stored, uint64(n))
		} else {
			stored = wire.AppendInt(stored, n)
		}
	}
	return stored
}

func readLateness(stored *wire.Reader) record.Lateness {
	var numbers record.LatenessNumbers
	for i := 0; i < len(numbers) && stored.More(); i++ {
		if i == latenessEpoch {
			numbers[i] = int64(stored.Uint())
		} else {
			numbers[i] = stored.Int()
		}
	}
	return record.LatenessOf(numbers)
}
