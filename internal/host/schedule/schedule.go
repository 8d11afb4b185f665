// Package schedule decides which Body has the next turn on a loop that several share. It reads no
// clock, takes no lock and never waits, so that the simulator runs it as a host does.
//
// A loop calls Gather and Rank, then Next, Take and Charge for each turn, and then End. Add, Wake,
// Urge and Retire may be called from elsewhere; a caller that does so holds one lock around
// those, and around Gather, Next, Take and End.
package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// These keep Bodies that are flooded, or catching up, from holding up the others on their loop.
const (
	eventsPerTurn = 512
	bytesPerTurn  = 1 << 20
	// A round gives no more turns after roundTime, so that what has come meanwhile can go first.
	roundTime = 10 * time.Millisecond
)

// Never is later than any time.
const Never = time.Duration(math.MaxInt64)

// Event is a function to call or, if that is nil, a message to receive.
type Event struct {
	Call    func()
	From    any
	Message []byte
	// An Urgent event overtakes those that wait, as far as the last that is Urgent or a Barrier.
	Urgent, Barrier bool
}

// Task is one Body's place on a loop. With nothing to do it costs the loop nothing.
type Task struct {
	// Owner is for the caller.
	Owner   any
	FirstAt time.Duration

	inbox                   []Event
	scheduled, urgent, over bool
	// The first front events cannot be overtaken. While one of them is Urgent the task is pressed,
	// and from the next round on it is favoured: it goes first, and only for those events.
	front             int
	pressed, favoured bool
	// due is when it wants a turn, and position is its place among the alarms, from 1.
	due      time.Duration
	position int
	// quota is the bytes of messages that its next turn may take.
	quota        int
	busy, active activity
	account
}

// Start gives a new task its first event, which wakes nobody.
func (t *Task) Start(first Event) { t.inbox, t.front = []Event{first}, 1 }

// Scheduler gives out the turns of one loop.
type Scheduler struct {
	ready []*Task
	// round holds the tasks of the round that began at began, of which served have been dealt with.
	round  []*Task
	served int
	began  time.Duration
	// quickest is the shortest turn so far, of those that were taken.
	quickest time.Duration
	taken    bool

	alarms alarms
	pacer  pacer
	budget budget
}

// New makes a Scheduler. Those of one host share its count of Bodies.
func New(bodies *Bodies) *Scheduler { return &Scheduler{pacer: pacer{bodies: bodies}} }

// Add queues an event, and reports whether an idle loop must wake for it.
func (s *Scheduler) Add(t *Task, e Event) bool {
	switch {
	case t.over:
	case e.Urgent:
		t.inbox = slices.Insert(t.inbox, t.front, e)
		t.front, t.pressed = t.front+1, true
	default:
		if t.inbox = append(t.inbox, e); e.Barrier {
			t.front = len(t.inbox)
		}
	}
	return s.Wake(t)
}

// Wake gives t a turn in the next round, and reports whether that is news.
func (s *Scheduler) Wake(t *Task) bool {
	if t.scheduled || t.over {
		return false
	}
	t.scheduled, s.ready = true, append(s.ready, t)
	return true
}

// Urge is Wake for a task that is ending, which no rest may delay.
func (s *Scheduler) Urge(t *Task) bool {
	t.urgent = true
	return s.Wake(t)
}

// Retire shuts t's inbox for good, and reports whether it was still open. Only the loop calls it.
func (s *Scheduler) Retire(t *Task) bool {
	open := !t.over
	t.over, t.inbox, t.front = true, nil, 0
	s.alarms.remove(t)
	return open
}

// WakeAt replaces the time at which t next wants a turn. Only the loop calls it.
func (s *Scheduler) WakeAt(t *Task, due time.Duration) {
	if !t.over {
		s.alarms.set(t, due)
	}
}

// Gather begins a round, if any task has events or is due. Otherwise it says when one will be due.
func (s *Scheduler) Gather(at time.Duration) (begun bool, next time.Duration) {
	for s.alarms.next() <= at {
		s.Wake(s.alarms.pop())
	}
	if len(s.ready) == 0 {
		return false, s.alarms.next()
	}
	s.round, s.ready, s.served, s.began = s.ready, s.round[:0], 0, at
	for _, t := range s.round {
		t.favoured = t.pressed
	}
	return true, at
}

// Rank puts first in the round those who have had least.
func (s *Scheduler) Rank() {
	for _, t := range s.round {
		if t.rate(s.began); t.favoured {
			t.rank = math.MinInt64
		}
	}
	slices.SortFunc(s.round, func(a, b *Task) int { return cmp.Compare(a.rank, b.rank) })
}

// Next returns whose turn it is, or nil if the round is over.
func (s *Scheduler) Next(at time.Duration) *Task {
	for s.served < len(s.round) && at-s.began <= roundTime {
		t := s.round[s.served]
		s.served++
		if t.scheduled, t.quota = false, bytesPerTurn; t.over {
			continue
		}
		if s.budget.binds(&t.account, at) {
			if due := s.budget.due(&t.account); at < due && !t.urgent && !t.pressed {
				s.alarms.set(t, due)
				continue
			}
			t.quota /= 4
		}
		s.pacer.count(t, s.began)
		return t
	}
	return nil
}

// Take moves a turn's worth of t's events to the start of spare.
func (s *Scheduler) Take(t *Task, spare []Event) []Event {
	n, most := 0, len(t.inbox)
	if s.taken = true; t.favoured {
		most = t.front
	}
	for bytes := t.quota; n < min(most, eventsPerTurn) && bytes > 0; n++ {
		bytes -= len(t.inbox[n].Message)
	}
	events := append(spare[:0], t.inbox[:n]...)
	clear(t.inbox[:n])
	t.front = max(t.front-n, 0)
	t.pressed = t.pressed && t.front > 0
	switch {
	case n < len(t.inbox):
		t.inbox = t.inbox[n:]
		s.Wake(t)
	case cap(t.inbox) > eventsPerTurn:
		t.inbox = nil
	default:
		t.inbox = t.inbox[:0]
	}
	return events
}

// Slice is how long a piece of work may take, so that everything else soon has its turn.
// On a host so slow that an empty turn takes a good part of that, it is longer.
func (s *Scheduler) Slice() time.Duration { return min(max(roundTime/5, 5*s.quickest), roundTime) }

// Charge notes how long t's turn took.
func (s *Scheduler) Charge(t *Task, began, ended time.Duration) {
	if s.budget.charge(&t.account, began, ended); s.taken {
		s.quickest, s.taken = min(cmp.Or(s.quickest, ended-began), ended-began), false
	}
}

// End finishes a round, and returns when the next may begin. Those that it had no time for take part in that.
func (s *Scheduler) End() (restUntil time.Duration) {
	passed := s.round[s.served:]
	s.ready = append(s.ready, passed...)
	clear(s.round)
	if len(passed) > 0 {
		return 0
	}
	return s.pacer.restUntil(s.began)
}
