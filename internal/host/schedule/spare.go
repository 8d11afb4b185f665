package schedule

import (
	"cmp"
	"os"
	"time"
)

var sparePatience, _ = time.ParseDuration(cmp.Or(os.Getenv("X_AGE"), "100ms"))

// spareCall is work that can be done at any pace, such as reading out a backlog.
type spareCall struct {
	task  *Task
	call  func()
	since time.Duration
}

// AddSpare queues a call for when the loop has nothing else to do. Only the loop calls it.
func (s *Scheduler) AddSpare(t *Task, call func(), at time.Duration) {
	s.spare = append(s.spare, spareCall{t, call, at})
}

// gatherSpare gives an empty round to the call that has waited longest.
func (s *Scheduler) gatherSpare(at time.Duration) {
	for len(s.spare) > 0 && (len(s.ready) == 0 || at-s.spare[0].since >= sparePatience) {
		s.Add(s.spare[0].task, Event{Call: s.spare[0].call})
		s.spare[0], s.spare = spareCall{}, s.spare[1:]
	}
}
