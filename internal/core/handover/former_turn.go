package handover

import "slices"

// A deploy without InTurn has a component take all that it is owed in one call, at the time of the first such deploy.

// onlyTurn describes that call. It cannot yield if older values need what it gives: a new slot, or timers.
func (p *Primer) onlyTurn(c int) Turn {
	part := p.Plan[c]
	if part.New || part.LacksTimers() || slices.ContainsFunc(part.Primes, func(prime Prime) bool {
		return p.Components[c].Slot(prime.Input) != "" && !prime.Kept && !part.inDebt(prime.Input)
	}) {
		return Turn{}
	}
	turn := p.turnOf(Debt{Component: c, Inputs: part.primed(), Ahead: part.Ahead})
	for _, debt := range slices.Backward(part.Debts) {
		earlier := p.asPictured(debt.Picture)
		then := earlier.part(debt.Component)
		for _, prime := range then.Primes {
			switch _, owed := debt.Inputs[prime.Input]; {
			case !owed:
			case prime.Kept && earlier.onTheirWay(debt.Component, prime.Input), p.isOutdated(c, debt, prime): // the last picture makes up for it
			case then.At == 0 || !prime.Kept && earlier.Components[debt.Component].Slot(prime.Input) != "":
				return Turn{}
			default:
				turn = Turn{At: then.At, Epoch: then.Epoch}
			}
		}
	}
	turn.Yields = true
	return turn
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
