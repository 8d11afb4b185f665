package stall

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A value that is older than StaleAfter has waited, and so waits for older ones from other sources too.
const StaleAfter = time.Second

// NowBefore returns the Now of an origin that next may follow. A late clock or spaced value has seen the present, but
// must not make the values that waited behind it do so.
func NowBefore(origin, next *record.Origin, clock *view.Clock) int64 {
	if origin.Now <= origin.Time || origin.IsAhead() {
		return origin.Now
	}
	bornLate := clock.Corrected(origin.Birth.At, origin.Birth.Epoch)-int64(StaleAfter) > origin.Time
	if bornLate || isLate(origin) && next.Now >= next.Time && !isLate(next) {
		return min(origin.Now, max(origin.Time, next.Time))
	}
	return origin.Now
}

func isLate(origin *record.Origin) bool { return origin.Now-int64(StaleAfter) > origin.Time }

// InFuture reports whether a time is from a clock that has since gone back.
func InFuture(at, present int64) bool { return at > present+int64(StaleAfter) }

// EarliestDue is the soonest that a component's first timer can be due. One that a value from before an outage has set
// does not move when the date is set, and only its runner can tell which those are. See journal/bugs/overdue-timer-is-not-awaited.md.
func EarliestDue(log *judge.Metadata, c int) (due int64, known bool) {
	if due, known = log.FirstDue(c); known {
		due = min(due, log.Accounts[c].Due)
	}
	return due, known
}
