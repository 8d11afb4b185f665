package runner

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// The values that were on their way to a kept component at a deploy are older than its present values, and so go first.
// Its steps say meanwhile that those are still owed.

// yields reports whether the unit's present values can wait for such values. An edited unit begins before it takes any.
func (u *unit) yields(behind bool) bool {
	r := u.runner
	u.settled = !behind
	turn, yields := r.newPrimer().Turn(u.index)
	if !yields {
		return false
	}
	if u.place = turn; turn.At != 0 && (u.begun || !u.hasFirstCall()) {
		u.takePlace()
	}
	for i := range u.inlets {
		u.inlets[i].ahead = turn.Ahead[i]
		u.inlets[i].early = slices.Contains(turn.Early, i) || !r.handover.Owes(u.index, u.version, i)
	}
	return behind && turn.At != 0
}

// takePlace dates the unit's present values by the deploy that they are from.
func (u *unit) takePlace() {
	u.deployed = min(u.runner.Clock.Corrected(u.place.At, u.place.Epoch), u.runner.planned)
}

// deploy is after all that entered the Body before the unit's deploy, and before the rest.
func (u *unit) deploy() record.Origin { return record.Through(u.deployed - 1) }

// isBehind reports whether the inlet's next value goes before the present ones.
func (in *inlet) isBehind() bool {
	return in.cursor < in.ahead || in.early && in.queued && in.head.Time < in.unit.deployed
}

func (u *unit) isBehind() bool {
	for i := range u.inlets {
		if u.inlets[i].isBehind() {
			return true
		}
	}
	return false
}

// isStalled reports whether older values for its slots cannot come for now. Later ones on other inputs then go on.
func (u *unit) isStalled() bool {
	return slices.ContainsFunc(u.place.Awaits, func(c int) bool {
		_, placed := u.runner.Plan.HostOf(c)
		return !placed || u.runner.units[c] != nil && u.runner.units[c].held
	})
}

// olderTimerIsNext reports whether the unit's next call is for a timer that was due before the deploy.
func (u *unit) olderTimerIsNext() bool {
	t := u.timerBeforeValues()
	switch {
	case t == nil || t.order >= u.deployed:
		return false
	case len(u.waiting) == 0:
		return !u.isTimerParked()
	}
	return u.isOverdue(t.order, &u.waiting[0].head)
}

// presentsAreNext reports whether the unit has no older value or timer, or if the next value follows from a present one.
func (u *unit) presentsAreNext() bool {
	if u.olderTimerIsNext() {
		return false
	}
	if len(u.waiting) > 0 {
		if next := u.waiting[0]; !next.isBehind() && u.runner.handover.Owes(u.index, u.version, next.input) {
			return true
		}
	}
	return !u.isBehind() && !u.isStalled()
}

// stopYielding has the first call follow, unless something older is yet to come.
func (u *unit) stopYielding() bool {
	first, limit := u.deploy(), record.LastOrigin
	early := len(u.waiting) > 0 && u.waiting[0].head.Time < u.deployed
	if early {
		first = u.waiting[0].head
	}
	if !u.isFirst(&first, &limit, true) {
		return false
	}
	u.settled = u.place.Latest && !early && !u.isBehind() && !u.isStalled()
	u.yielding, u.unprimed, u.begun = false, true, false
	return true
}

// end returns the last value of an inlet's that may be taken without another choice.
func (in *inlet) end() uint64 {
	if in.unit.yielding && in.cursor < in.ahead {
		return min(in.window.last(), in.ahead)
	}
	return in.window.last()
}

// settledInputs lists the inputs whose older values the unit has taken.
func (u *unit) settledInputs() (inputs []int) {
	for i := range u.inlets {
		if in := &u.inlets[i]; u.settled || in.ahead > 0 && in.cursor >= in.ahead && u.runner.newPrimer().Direct(u.index, i) {
			inputs = append(inputs, i)
		}
	}
	return inputs
}
