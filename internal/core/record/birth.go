package record

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// Birth is when a value was sent, or its timer was due. All that is made from the value keeps it, and a block
// that holds the value back adds its wait. It stays as it was first noted. See journal/births.md.
type Birth struct {
	view.Noted
	// Outside is how much of its age the value had as it entered the Body: a message's wait at its host, or the age of an answer's question.
	Outside int64
}

// Entered is when the value entered the Body, plus its planned waits.
func (b Birth) Entered(clock *view.Clock) int64 { return clock.Likeliest(b.Noted) + b.Outside }

const (
	// leastKept is the least lateness that is kept, so that a value which is on time saves none.
	leastKept = int64(time.Millisecond)
	// noticeable is the least that tells of a stall. A wait behind less still ends by its value's own time.
	noticeable = int64(time.Second)
)

// Lateness is what a block keeps of the Birth of a value that it holds back. It is zero if the value is born as its wait ends.
type Lateness struct {
	// By is how long before the end of the wait that is. It is negative if the wait is cut short.
	By int64
	// Before, unless it is zero, is the birth itself, which is then from before an outage. A duration would
	// not do, since the outage may yet prove to have been longer.
	Before  view.Noted
	Outside int64
}

// Held adds a wait, which is to end at a time. The value is born no later than that.
func (b Birth) Held(clock *view.Clock, wait time.Duration, end int64) Lateness {
	age := end - clock.Corrected(b.At, b.Epoch)
	late := Lateness{By: age - int64(wait)}
	late.Outside = min(b.Outside, max(late.By, 0))
	switch {
	case clock.HasOutageSince(b.Epoch):
		late.Before = view.Noted{At: b.At + min(int64(wait), age), Epoch: b.Epoch}
		if clock.CameInThisRun(b.Noted) { // This wait counts from when that one ended, so that a valve which opens late is not shut at once.
			late.Before.Run, late.By = b.Run, max(late.By, noticeable)
		}
	case late.By < leastKept:
		return Lateness{}
	}
	return late
}

// LatenessFrom is for a timer that holds no value back, and is born when it is due. If the call
// that sets it sees a time before an outage, it is as if it had been set then.
func LatenessFrom(clock *view.Clock, now, due int64) Lateness {
	epoch, past := clock.EpochAt(now)
	if !past || due <= now {
		return Lateness{}
	}
	return Lateness{}.Spanning(clock, view.Noted{At: due - clock.Corrected(0, epoch), Epoch: epoch})
}

// Spanning is for a wait that is about to end or move. If its end was noted before an outage, so was its value's birth.
func (l Lateness) Spanning(clock *view.Clock, end view.Noted) Lateness {
	if l.Before.Epoch == 0 && clock.HasOutageSince(end.Epoch) {
		l.Before = view.Noted{At: end.At - l.By, Epoch: end.Epoch, Run: clock.Since}
	} else if l.Before.Run != 0 {
		l.Before.Run = clock.Since
	}
	return l
}

// Spaced is the lateness of the turn after this value's, which has been held up for so long. That turn's timer has no End, since a date must not shorten a spacing.
func (l Lateness) Spaced(spacing, heldUp time.Duration) Lateness {
	if l.Before.Epoch == 0 {
		return Lateness{By: int64(heldUp)}
	}
	return Lateness{By: max(int64(heldUp), noticeable), Before: l.Longer(spacing + time.Duration(l.By)).Before}
}

// Longer is for a wait whose end has moved by so much.
func (l Lateness) Longer(by time.Duration) Lateness {
	if l.Before.Epoch != 0 {
		l.Before.At += int64(by)
	}
	return l
}

// Birth is that of the value, once its wait has ended.
func (l Lateness) Birth(end view.Noted) Birth {
	if l.Before.Epoch != 0 {
		return Birth{l.Before, l.Outside}
	}
	return Birth{view.Noted{At: end.At - l.By, Epoch: end.Epoch}, l.Outside}
}

// EndedBy is the birth of a value whose wait a change has ended. Unless a stall has held the value up, it counts from that change.
func (l Lateness) EndedBy(change Birth, end view.Noted) Birth {
	if l.Before.Epoch != 0 || l.By >= noticeable {
		return l.Birth(end)
	}
	change.At, change.Outside = change.At-l.By, change.Outside+l.By
	return change
}

// End gives the end of a wait that counts from its value's own time before an outage. That time does not move
// when the date is set, so neither does the end, though it was noted since.
func (l Lateness) End() (end view.Noted, fromBefore bool) {
	return view.Noted{At: l.Before.At + l.By, Epoch: l.Before.Epoch}, l.Before.Epoch != 0 && 0 <= l.By && l.By < noticeable
}

// LatenessNumbers are the fields of a Lateness, as they are saved.
type LatenessNumbers [5]int64

// Numbers also says how many of them are needed.
func (l Lateness) Numbers() (all LatenessNumbers, needed int) {
	switch {
	case l.Before.Run != 0:
		needed = 5
	case l.Outside != 0:
		needed = 4
	case l.Before.Epoch != 0:
		needed = 3
	case l.By != 0:
		needed = 1
	}
	return LatenessNumbers{l.By, l.Before.At, int64(l.Before.Epoch), l.Outside, int64(l.Before.Run)}, needed
}

// LatenessOf undoes Numbers.
func LatenessOf(all LatenessNumbers) Lateness {
	return Lateness{all[0], view.Noted{At: all[1], Epoch: uint64(all[2]), Run: uint64(all[4])}, all[3]}
}
