package leader

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/elastic"
)

// A backlog is read from the disk, far faster than its values came, and its readers then fill every machine on their way.
// So those reads keep to the host's budget. See journal/budget.md.

const (
	// freeBytes of a backlog go at once, so that each reader resumes, and a value that a checkpoint has overtaken does not wait.
	freeBytes = 1 << 10
	// New values wait behind a backlog, and are due within promisedTime of the return that set it going. That goes before the
	// neighbours, so it is sent within sendTime whatever the budget says. One that outlasts the promise keeps to the budget again.
	sendTime, promisedTime = 3500 * time.Millisecond, 5 * time.Second
)

// drain is the leader's part of that budget.
type drain struct {
	claim elastic.Claim
	// allowance is what is left of a portion, which lapses with the round. There is no other before askAt.
	allowance int
	askAt     time.Duration
	// paced holds the feeds that wait for one, in turn.
	paced []*feed
}

// draining is a feed's part.
type draining struct {
	// drains is set while it reads from the disk, and waits while it is among the paced, until it hasTurn.
	drains, waits, hasTurn bool
	// It began to drain with the value numbered from, after a member had come back at returnedAt.
	from       uint64
	returnedAt time.Duration
}

// portion returns how many bytes a feed may read now, and whether the budget pays for them. If there are none, it waits for its turn.
func (l *Leader) portion(f *feed) (bytes int, paid bool) {
	began := f.drains
	if f.drains = l.saved.OnDisk(f.stream, f.next); !f.drains {
		return f.credit, false
	}
	if !began {
		f.from, f.returnedAt = f.next, l.peers.LastGreeted()
	}
	switch overdue := l.overdue(f); {
	case f.hasTurn && l.allowance > 0, !f.hasTurn && len(l.paced) == 0 && l.mayDrain():
		return min(f.credit, l.allowance), true
	case !began:
		return min(f.credit, freeBytes), false
	case overdue > 0:
		return min(f.credit, overdue*leastValueBytes), false
	case !f.waits:
		f.waits, l.paced = true, append(l.paced, f)
	}
	return 0, false
}

// leastValueBytes turns a count of values into bytes that hold hardly more.
const leastValueBytes = 8

// overdue counts the values that a feed must send now to end in time. Most go late, since a return has other work at first.
func (l *Leader) overdue(f *feed) int {
	since := l.member.Now - f.returnedAt
	if since >= promisedTime || !l.saved.OnDisk(f.stream, f.next) {
		return 0
	}
	elapsed := min(float64(since)/float64(sendTime), 1)
	due := float64(l.saved.Flows[f.stream].Head+1-f.from) * elapsed * elapsed
	return int(min(due-float64(f.next-f.from), float64(f.credit)))
}

// spend follows a read that the budget pays for.
func (l *Leader) spend(bytes int) {
	l.allowance, l.claim.Spent = l.allowance-bytes, l.claim.Spent+bytes
}

// hurryPaced queues the feeds that can wait no longer.
func (l *Leader) hurryPaced() {
	l.paced = slices.DeleteFunc(l.paced, func(f *feed) bool {
		if f.waits = !f.closed && l.overdue(f) <= 0; !f.waits && !f.closed {
			l.enqueue(f)
		}
		return !f.waits
	})
}

// pollPaced gives the others their turns, as far as the budget goes.
func (l *Leader) pollPaced() {
	for len(l.paced) > 0 && l.mayDrain() {
		f := l.paced[0]
		l.paced[0], l.paced = nil, l.paced[1:]
		if f.waits = false; !f.closed {
			f.hasTurn = true
			l.pump(f)
			f.hasTurn = false
		}
	}
	l.allowance = 0
}

func (l *Leader) mayDrain() bool {
	if m := l.member; l.allowance <= 0 && m.Due(l.askAt) {
		bytes, wait := m.Env.Allow(&l.claim)
		if l.allowance, l.askAt = bytes, m.Now+wait; bytes == 0 {
			m.WakeAt(l.askAt)
		}
	}
	return l.allowance > 0
}
