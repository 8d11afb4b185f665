package runner

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// The values that were on their way to a kept component at a deploy are older than its present values, and so go first.
// Its steps say meanwhile that those are still owed.

// yields reports whether the unit's first present values can wait for such values. An edited unit begins before it takes any.
func (u *unit) yields(behind bool) bool {
	u.nextTurn()
	if u.settled = !behind; !u.place.Yields || u.place.At == 0 {
		return false
	}
	if u.begun || !u.hasFirstCall() {
		u.takePlace()
	}
	return behind || u.runner.timeOf(&u.place) < u.deployed
}

func (u *unit) nextTurn() {
	u.place = u.turns[0]
	for i := range u.inlets {
		u.inlets[i].ahead = u.place.Ahead[i]
	}
}

func (u *unit) prepares() bool { return u.unprimed && u.place.Prepares }

// endTurn follows a call with present values. Those of the next deploy then wait for what is older in turn.
func (u *unit) endTurn() {
	r := u.runner
	u.turns, u.unprimed, u.passive, u.spent = u.turns[1:], false, false, true
	if u.yielding = len(u.turns) > 0; u.yielding {
		u.nextTurn()
		u.takePlace()
		r.seen = max(r.seen, u.deployed) // like a value, they show that the Body was there
	} else if r.unprimed--; r.unprimed == 0 {
		r.priming = priming{}
	}
}

// takePlace dates the unit's next present values by the deploy that they are from.
func (u *unit) takePlace() { u.deployed = u.runner.timeOf(&u.place) }

func (r *Runner) timeOf(turn *handover.Turn) int64 {
	if turn.At == 0 {
		return r.planned
	}
	return min(r.Clock.Corrected(turn.At, turn.Epoch), r.planned)
}

// deploy is after all that entered the Body before the unit's deploy, and before the rest.
func (u *unit) deploy() record.Origin { return record.Through(u.deployed - 1) }

func (in *inlet) position() int { return in.edge - in.unit.inlets[0].edge }

// followsPresents reports whether the inlet's next value comes after a present value that it is still owed.
func (in *inlet) followsPresents() bool {
	r, i := in.unit.runner, in.position()
	return slices.ContainsFunc(in.unit.turns, func(turn handover.Turn) bool {
		return slices.Contains(turn.Owed, i) && in.cursor >= turn.Ahead[i] && (!slices.Contains(turn.Early, i) || in.head.Time >= r.timeOf(&turn))
	})
}

// isBehind reports whether the inlet's next value goes before the unit's next present ones.
func (in *inlet) isBehind() bool {
	return in.cursor < in.ahead || in.queued && in.head.Time < in.unit.deployed && !in.followsPresents()
}

// leadsToPresents reports whether only their times tell how many of the inlet's values go before the unit's next present ones.
func (in *inlet) leadsToPresents() bool {
	return in.unit.yielding && in.cursor >= in.ahead && in.isBehind()
}

func (u *unit) isBehind() bool {
	for i := range u.inlets {
		if u.inlets[i].isBehind() {
			return true
		}
	}
	return false
}

// isStalled reports whether the present values wait for a component that does not run: as any value would that came by
// their connection, or since older ones for its slots are stuck there. Later ones on other inputs go on if they may.
func (u *unit) isStalled() bool {
	r, deploy := u.runner, u.deploy()
	return slices.ContainsFunc(u.place.Owed, func(input int) bool {
		until := u.inlets[input].until
		return until != nil && deploy.Compare(until) > 0
	}) || slices.ContainsFunc(u.place.Awaits, func(name string) bool {
		c, kept := r.graph.Index(name)
		if !kept {
			return false
		}
		_, placed := r.Plan.HostOf(c)
		return !placed || r.units[c] != nil && r.units[c].held
	})
}

// presentsWait is isStalled, but also counts a withheld value that waits for older ones at its join. Unlike the others,
// that is still taken if another input's value forces the call, since it would never come again.
func (u *unit) presentsWait() bool {
	deploy := u.deploy()
	return u.isStalled() || slices.ContainsFunc(u.place.Owed, func(input int) bool {
		until := u.inlets[input].presentsUntil
		return until != nil && deploy.Compare(until) > 0
	})
}

// lookAtPresents lowers a horizon to the first call that the unit has yet to make, if it has any.
func (h *horizon) lookAtPresents(u *unit) {
	switch {
	case !u.begun:
		h.Lower(u.beginning())
		if i := slices.IndexFunc(u.turns, func(turn handover.Turn) bool { return turn.Yields }); i >= 0 {
			h.Lower(record.Origin{Time: u.runner.timeOf(&u.turns[i]), Seq: record.BeginSeq})
		}
	case !u.yielding || u.place.Awaits != nil:
	case u.presentsWait():
		h.remote = true
	default:
		h.Lower(u.beginning())
	}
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
	return len(u.waiting) > 0 && u.waiting[0].followsPresents() || !u.isBehind() && !u.presentsWait()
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
	u.settled = u.place.Settles && !early && !u.isBehind() && !u.isStalled()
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
	for i := 0; u.unprimed && i < len(u.inlets); i++ {
		if in := &u.inlets[i]; u.settled || in.ahead > 0 && in.cursor >= in.ahead && slices.Contains(u.place.Direct, i) {
			inputs = append(inputs, i)
		}
	}
	return inputs
}
