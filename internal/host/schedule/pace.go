package schedule

import (
	"sync/atomic"
	"time"
)

const (
	// Each Body that is busy adds periodPerBody to a round, up to maxPeriod. A value waits for
	// it at every hop, so a shorter one than minPeriod costs more than it saves.
	periodPerBody = 200 * time.Microsecond
	minPeriod     = time.Millisecond
	maxPeriod     = 4 * time.Millisecond
	// A Body is busy if it had busyTurns turns in the last censusTime, and active if it had them in the last activeTime.
	censusTime = 100 * time.Millisecond
	activeTime = 2 * time.Second
	busyTurns  = 4
)

func period(busy int64) time.Duration { return min(time.Duration(busy)*periodPerBody, maxPeriod) }

// pacer decides how long a loop rests between rounds. Most of a round's cost is fixed
// (wake-ups, writes, a sync), so resting trades latency for CPU: whatever arrives meanwhile wakes
// nobody, and shares the next round. One Body never makes a host rest, because its clients pace
// it; many do, because only the host can make their rounds coincide.
type pacer struct {
	bodies       *Bodies
	busy, active census
}

// Bodies counts those of all of a host's loops. One that is active has work, though it may get too few turns to be busy.
type Bodies struct{ Busy, Active atomic.Int64 }

// census counts the tasks that have busyTurns in one span of time. mine is this loop's share of the last total.
type census struct{ number, counting, mine int64 }

// activity is a task's count of turns in one census.
type activity struct{ census, turns int64 }

// count notes a turn in a round that began at the given time.
func (p *pacer) count(t *Task, began time.Duration) {
	p.busy.count(&t.busy, int64(began/censusTime), &p.bodies.Busy)
	p.active.count(&t.active, int64(began/activeTime), &p.bodies.Active)
}

func (c *census) count(a *activity, number int64, total *atomic.Int64) {
	if number != c.number {
		if number != c.number+1 {
			c.counting = 0
		}
		total.Add(c.counting - c.mine)
		c.number, c.mine, c.counting = number, c.counting, 0
	}
	if a.census != c.number {
		*a = activity{census: c.number}
	}
	if a.turns++; a.turns == busyTurns {
		c.counting++
	}
}

// restUntil is when a round may follow the one that began at the given time. Loops wake on the same
// beat, so that they share syncs too.
func (p *pacer) restUntil(began time.Duration) time.Duration {
	if period := period(p.bodies.Busy.Load()); period >= minPeriod {
		return began.Truncate(period) + period
	}
	return 0
}
