package liveness

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

const (
	// A host asks for stallWeight times its longest recent stall, beyond what any timer is late by.
	stallWeight = 6
	timerSlop   = 5 * time.Millisecond
	// Stalls fade by 1/e in stallMemory, and more slowly while there are few chances to see one.
	stallMemory = 10 * time.Second
	// A host that has watched itself for proof has seen the stalls that it is prone to. journal/failure-detection.md has the trials.
	proof = 6 * time.Second
	// habit is how soon one stop must follow another to be expected again.
	habit = stallMemory / 2
	// crowd is more peers than one Body needs.
	crowd = 16
	// throng is more than one core could exchange quick beats with. A co-op's remote holder has thousands.
	throng = 256
)

// Self is what a host knows of itself, and shares among its links.
type Self struct {
	// Peers counts its sessions, and Expected the peers of the Bodies for which it is only the remote holder.
	Peers, Expected int
	// Calendar turns its steady clock into one that other hosts are likely to share. Beats fall on
	// that clock's multiples, so each host wakes once for all its peers.
	Calendar time.Duration

	// stall is the longest recent one, as it had faded by at.
	stall, at time.Duration
	// before is what stall was until doubtedAt, when the host overslept a doze or stopped without warning.
	before, doubtedAt time.Duration
	// stoppedAt is when it last came out of a stall that could have cost its sessions.
	stoppedAt time.Duration
	// watched is how long its timers have lately been frequent.
	watched time.Duration
	// proven is how much of its memory of stalls it has spent watching. A doze wears that off as it does the stalls.
	proven time.Duration
	busyAt time.Duration
}

// Woke notes how late a timer fired.
func (s *Self) Woke(now, late time.Duration) {
	dozed := now-s.at-late > 2*timing.BriskBeat
	passed := min(now-s.at, timing.StrainedBeat)
	if dozed {
		s.watched, s.proven = 0, max(s.proven-passed, 0)
	} else {
		s.watched, s.proven = s.watched+now-s.at, min(s.proven+passed, stallMemory)
	}
	s.stall, s.at = fade(s.stall, passed, stallMemory), now
	// One stop of a punctual host says nothing of the next. A second soon after is a habit.
	sudden := late > timing.Margin+2*stallWeight*s.stall && (s.stoppedAt == 0 || now-s.stoppedAt > habit)
	if sudden || dozed && late-timerSlop > s.stall {
		s.before, s.doubtedAt = s.stall, now
	}
	if late > timing.Margin {
		s.stoppedAt = now
	}
	if late < absence {
		s.stall = max(s.stall, late-timerSlop)
	}
}

// Met notes a new session. A timer that is late after a doze shows only the end of a pause, and a sudden
// stop may be a debugger's or a lid's. If the peers had given up meanwhile, that was an absence.
func (s *Self) Met(now time.Duration) {
	if s.doubtedAt != 0 && now-s.doubtedAt < timing.IdleBeat {
		s.stall, s.doubtedAt = s.before, 0
	}
}

// Watch returns when to call Woke next. It dozes from a while after the host was last busy.
func (s *Self) Watch(now time.Duration, busy bool) (wake time.Duration, dozing bool) {
	if busy {
		s.busyAt = now
	}
	if s.busyAt == 0 || now-s.busyAt > timing.IdleBeat {
		return s.After(now, timing.IdleBeat), true
	}
	return s.After(now, timing.BriskBeat), false
}

func (s *Self) justStopped(now time.Duration) bool {
	return s.stoppedAt != 0 && now-s.stoppedAt < timing.IdleBeat
}

func (s *Self) crowded() bool { return s.Peers > crowd }

// keen reports whether the host has been at work for long enough to know its stalls, and has had none to speak of.
func (s *Self) keen() bool {
	return s.proven >= proof && s.Slack() < timing.Margin-timing.KeenMargin
}

// thronged hosts neither ask for quicker beats nor send them, since that would make their stalls longer.
// They ask for as much patience as an unproven link gets instead.
func (s *Self) thronged() bool { return s.Expected > throng }

// Slack is what the host asks of its peers for its stalls, seen or not.
func (s *Self) Slack() time.Duration {
	if s.thronged() {
		return s.ClientSlack() + timing.RadioMargin
	}
	if !s.crowded() && s.watched < timing.IdleBeat {
		return s.ClientSlack() + timing.DozeMargin
	}
	return s.ClientSlack()
}

// ClientSlack leaves out what it has merely had no chance to see, since a client's mistake is cheap.
func (s *Self) ClientSlack() time.Duration {
	if s.crowded() {
		return stallWeight*s.stall + timing.CrowdMargin
	}
	return stallWeight * s.stall
}

// After returns the first multiple of a period that follows a moment.
func (s *Self) After(at, period time.Duration) time.Duration {
	return at + period - ((at+s.Calendar)%period+period)%period
}
