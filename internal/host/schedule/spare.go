package schedule

import (
	"slices"
	"time"
)

// A Body may move leastSpareRate bytes a second without spare time, so that a neighbour which fills the loop cannot stop it.
const leastSpareRate = 2500 << 10

// spareTime holds the work that can be done at any pace, such as reading out a backlog. See journal/budget.md.
type spareTime struct {
	waiting []spareCall
	// rested is how long the loop has rested since the last round.
	rested time.Duration
}

type spareCall struct {
	task *Task
	call func()
	due  time.Duration
}

// AddSpare queues a call that moves so many bytes, for when the loop has nothing else to do. Only the loop calls it.
func (s *Scheduler) AddSpare(t *Task, bytes int, call func(), at time.Duration) {
	s.spare.waiting = append(s.spare.waiting, spareCall{t, call, at + time.Duration(bytes)*time.Second/leastSpareRate})
}

// Rests says that the loop will rest before the next round. That hides its idle moments, so the rest counts as spare time.
func (s *Scheduler) Rests(span time.Duration) { s.spare.rested = span }

// gatherSpare adds calls to a round, oldest first: one if it is empty, one for each minPeriod of rest, and all that are due.
func (s *Scheduler) gatherSpare(at time.Duration) {
	rested := s.spare.rested
	s.spare = spareTime{waiting: slices.DeleteFunc(s.spare.waiting, func(c spareCall) bool {
		if len(s.ready) > 0 && rested <= 0 && at < c.due {
			return false
		}
		s.Add(c.task, Event{Call: c.call})
		rested -= minPeriod
		return true
	})}
}
