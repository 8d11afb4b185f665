package runner

// The values that were queued for a kept component at a deploy are older than its present values, and so go first.
// Its steps say meanwhile that those are still owed.

// yields reports whether the unit's first call can wait for such values.
func (u *unit) yields() bool {
	plan := u.runner.handover
	if !plan.Yields(u.index, &u.runner.graph.Components[u.index]) || !u.begun && u.hasFirstCall() {
		return false
	}
	for input, last := range plan[u.index].Ahead {
		u.inlets[input].ahead = last
	}
	return u.isBehind()
}

func (in *inlet) isBehind() bool { return in.cursor < in.ahead }

func (u *unit) isBehind() bool {
	for i := range u.inlets {
		if u.inlets[i].isBehind() {
			return true
		}
	}
	return false
}

// stopsYielding has the first call follow, if those values are taken, or if the next one follows from a present value.
func (u *unit) stopsYielding(next *inlet) bool {
	if !u.yielding || u.isBehind() && (next == nil || next.isBehind() || !u.runner.handover.Owes(u.index, u.version, next.input)) {
		return false
	}
	u.yielding, u.unprimed, u.begun = false, true, false
	return true
}

// end returns the last value of an inlet's that may be taken without another choice.
func (in *inlet) end() uint64 {
	if in.unit.yielding && in.isBehind() {
		return min(in.window.last(), in.ahead)
	}
	return in.window.last()
}

// caughtUp lists the inputs whose older values the unit has taken.
func (u *unit) caughtUp() (inputs []int) {
	for i := range u.inlets {
		if in := &u.inlets[i]; in.ahead > 0 && !in.isBehind() {
			inputs = append(inputs, in.input)
		}
	}
	return inputs
}
