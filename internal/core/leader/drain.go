package leader

import (
	"cmp"
	"os"
	"strconv"
)

// A backlog is read from the disk far faster than its values came, and its readers then fill every machine on their way.
// So a host with many busy Bodies reads it only in its spare time. See journal/budget.md.

// A feed's first resumeBytes go at once, so that its reader resumes, and a value that a checkpoint has overtaken does not wait.
const resumeBytes = 1 << 10

var sliceBytes, _ = strconv.Atoi(cmp.Or(os.Getenv("X_SLICE"), "262144"))

// drain has the feeds that wait for spare time, in turn.
type drain struct {
	draining []*feed
	// askedSpare is set from when the host is asked for some until that has been used, and hasSpare once it has come.
	askedSpare, hasSpare bool
	// allowance is the bytes that are left to read in it.
	allowance int
}

// portion returns how many bytes a feed may read from the disk now. If there are none, it waits for its turn.
func (l *Leader) portion(f *feed) int {
	switch {
	case !l.member.Condition.Shared || sliceBytes == 0:
		return f.credit
	case !f.drains:
		f.drains = true
		return resumeBytes
	case l.allowance <= 0:
		f.waits, l.draining = true, append(l.draining, f)
	}
	return l.allowance
}

// pollDrain follows the other feeds' turns.
func (l *Leader) pollDrain() {
	if l.hasSpare {
		l.askedSpare, l.hasSpare, l.allowance = false, false, max(sliceBytes, 1)
	}
	for l.allowance > 0 && len(l.draining) > 0 {
		f := l.draining[0]
		l.draining[0], l.draining = nil, l.draining[1:]
		if f.waits = false; !f.closed {
			l.pump(f)
		}
	}
	if l.allowance = 0; len(l.draining) > 0 && !l.askedSpare {
		l.askedSpare = true
		l.member.Env.PostSpare(sliceBytes, func() { l.hasSpare = true })
	}
}
