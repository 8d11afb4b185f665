package runner

import (
	"math"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// A timer that does not wait for what is stuck goes ahead of its turn, so that all which is stuck keeps its place on every path.
// See journal/bugs/path-falls-behind-a-timer.md.

// placeAhead returns the origin of a timer that follows a call of the origin last, and goes before one of the origin next.
func (u *unit) placeAhead(t *timer, own record.Origin, last, next *record.Origin) record.Origin {
	due := own
	if before := last.Due(); wasPassed(last) && due.Compare(&before) <= 0 {
		due = due.Behind(&before)
	}
	turn := due
	if u.fine && u.resume != nil && (u.timersUntil == nil || due.Compare(u.timersUntil) <= 0) {
		if turn = *u.resume; !u.mixed && turn.Compare(new(last.Turn().Origin())) < 0 {
			turn = turn.Behind(last)
		}
	}
	if next.IsAhead() && due.Compare(new(next.Due())) < 0 {
		turn.Lower(next.Turn().Origin())
	}
	if turn.Compare(&due) >= 0 {
		return own
	}
	if due.Seq == record.TimerSeq && due.Tie>>32 == uint64(u.index) { // The unit's last call may not tell of one that was due with it.
		due.Tie = uint64(u.index)<<32 | u.countEmitted()&math.MaxUint32
	}
	// Later ones have passed it while it stood still. It follows them from here on, or it would do so on some paths only.
	// Unlike a plan, the end of a pause stops no step that is on its way, so the log may not show them yet.
	passed := max(u.passed, u.returned)
	if late := t.placeAt(max(passed, u.runner.planned)); t.order < passed && late.Compare(&due) > 0 {
		due = late
	}
	return due.Ahead(turn.Turn())
}

// passedTie marks a timer that is ahead with a later place than its own.
const passedTie = 1 << 63

// placeAt returns such a place. Timers that share its time go by when they were due, and then by component.
func (t *timer) placeAt(at int64) record.Origin {
	const exact = passedTie / record.ComponentTies / 2 // three days, beyond which the tie has room only for microseconds
	lateness := uint64(max(at-max(t.order, 0), 0))
	if lateness > exact {
		lateness = exact + (lateness-exact)/(2*record.ComponentTies)
	}
	return record.Origin{Time: at, Seq: record.TimerSeq, Tie: t.unit.tieAt(^(lateness * record.ComponentTies))}
}

func wasPassed(origin *record.Origin) bool { return origin.IsAhead() && origin.Due().Tie >= passedTie }

// placeBehind moves the origin of a timer that a step of the time has put in front of what other components had already taken.
func (u *unit) placeBehind(t *timer, origin record.Origin) record.Origin {
	last := u.reached.Origin()
	isStepped := t.stored && t.due == t.inherited && t.inherited-t.saved.due < u.reached.Moved && t.order > last.Time-u.reached.Moved
	if !u.fine || !isStepped || u.resume != nil || origin.IsAhead() || origin.Compare(&last) > 0 {
		return origin
	}
	origin = origin.Behind(&last)
	origin.Tie = max(origin.Tie, t.overdueTie())
	return origin
}

// staysAhead returns the place of what is ahead of a turn that the unit has reached. To go behind would split that turn.
func (u *unit) staysAhead(origin record.Origin) record.Origin {
	if !u.last.IsAhead() {
		return origin
	}
	return origin.Behind(new(u.last.Due())).Ahead(u.last.Turn())
}

// awaitsRivals reports whether a timer that goes ahead would pass something that is moving toward a comparison. If so, the unit is woken.
func (u *unit) awaitsRivals(first, limit *record.Origin) bool {
	if !u.fine || u.resume == nil {
		return false
	}
	if u.toldBound(); u.toldRivals.Compare(first) < 0 {
		if order := u.pending[0].order; order > u.savedDue { // A rival would in turn wait for the time that the leader has.
			u.savedDue = order
			u.touch()
		}
		u.ask()
		return true
	}
	limit.Lower(u.toldRivals)
	return false
}

// awaitsTimers reports whether a timer that was due before the one from which first stems may yet go ahead too. If so, the unit is woken.
func (u *unit) awaitsTimers(first, limit *record.Origin) bool {
	if !first.IsAhead() || !u.wary {
		return false
	}
	if u.toldBound(); u.toldTimers < first.Due().Time {
		u.ask()
		return true
	}
	limit.Lower(*first)
	return false
}
