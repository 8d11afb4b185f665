package handover

import "slices"

// Turn says which values a kept component takes before its present ones, since they are older.
type Turn struct {
	// At is the time of the first deploy that it is owed anything from, as of Epoch, or zero if that is not known.
	At    int64
	Epoch uint64
	// Latest is set if that is the last deploy. Ahead is then the Part's.
	Latest bool
	Ahead  map[int]uint64
	// Early lists the primed inputs on which all that entered the Body before that time is older than the present value.
	Early []int
	// Awaits, if it is owed nothing but kept slots that values were on their way to, lists the components that those must pass.
	Awaits []int
}

// Turn reports whether a component that is Due can take older values first. It cannot if they need what it is
// given: a new slot, or timers.
func (p *Primer) Turn(c int) (turn Turn, yields bool) {
	part := p.Plan[c]
	if part.New || part.LacksTimers() {
		return turn, false
	}
	turn = Turn{At: part.At, Epoch: part.Epoch, Latest: true, Ahead: part.Ahead}
	for _, debt := range slices.Backward(part.Debts) {
		earlier := p.asPictured(debt.Picture)
		then := earlier.part(debt.Component)
		for _, prime := range then.Primes {
			switch _, owed := debt.Inputs[prime.Input]; {
			case !owed:
			case prime.Kept && earlier.onTheirWay(debt.Component, prime.Input), p.isOutdated(c, debt, prime): // the last picture makes up for it
			case then.At == 0 || !prime.Kept && earlier.Components[debt.Component].Slot(prime.Input) != "":
				return Turn{}, false
			default:
				turn = Turn{At: then.At, Epoch: then.Epoch}
			}
		}
	}
	awaits := turn.Latest
	for _, prime := range part.Primes {
		slot := p.Components[c].Slot(prime.Input) != ""
		if slot && !prime.Kept && !part.inDebt(prime.Input) {
			return Turn{}, false
		}
		way := p.wayTo(c, prime.Input)
		if turn.Latest && slot && way.busy && !way.stirred {
			turn.Early = append(turn.Early, prime.Input)
		}
		awaits, turn.Awaits = awaits && slot && way.busy, append(turn.Awaits, way.through...)
	}
	if !awaits {
		turn.Awaits = nil
	}
	return turn, true
}

// isOutdated reports whether a debt is for a kept slot whose way has been edited again, while values are on that.
// Those would overwrite what was given at the time of the debt, so the slot must wait for the last picture.
func (p *Primer) isOutdated(c int, debt Debt, prime Prime) bool {
	earlier, input := p.asPictured(debt.Picture), debt.Inputs[prime.Input]
	if !prime.Kept || p.part(c).At == 0 || !p.onTheirWay(c, input) {
		return false
	}
	return !slices.EqualFunc(earlier.wayTo(debt.Component, prime.Input).through, p.wayTo(c, input).through, func(then, now int) bool {
		return earlier.Components[then].Kind == p.Components[now].Kind && earlier.Components[then].Config == p.Components[now].Config
	})
}

// way is the stretch from where a present value stems from up to an input, without what is queued on that.
type way struct {
	through []int
	// busy is set if values were queued there, and stirred if one of its beginnings is.
	busy, stirred bool
}

func (p *Primer) wayTo(c, input int) (w way) {
	seen := map[int]bool{}
	var walk func(from int)
	walk = func(from int) {
		part := p.part(from)
		if part == nil || seen[from] {
			return
		}
		if seen[from] = true; !part.New && p.Components[from].Presents {
			w.stirred = w.stirred || part.Stirred
			return
		}
		w.through, w.busy = append(w.through, from), w.busy || part.Busy
		for _, link := range p.Components[from].From {
			walk(link.Component)
		}
	}
	walk(p.Components[c].From[input].Component)
	return w
}

// onTheirWay reports whether values were queued between an input and where its present value stems from.
func (p *Primer) onTheirWay(c, input int) bool {
	return slices.Contains(p.part(c).Waits, input) || p.wayTo(c, input).busy
}

// Direct reports whether all of those were queued on the input itself.
func (p *Primer) Direct(c, input int) bool { return !p.wayTo(c, input).busy }
