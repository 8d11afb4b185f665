package runner

// An Estate is the cached state that a Runner leaves to the next, which so need not read it again. A table is
// still right if no other epoch and no deploy came between, and the log has every part that its unit made.
// See journal/input-cost.md.
type Estate struct {
	epoch  uint64
	states map[int]bequest // by component
}

type bequest struct {
	state
	version uint64
}

// Leave ends the Runner. It leaves nothing unless a step was saved, since another plan could still take the number of its epoch.
func (r *Runner) Leave() Estate {
	estate := Estate{r.Plan.Epoch, map[int]bequest{}}
	for c, u := range r.units {
		if r.savedSteps > 0 && r.defect == nil && u != nil && u.Cells > 0 && u.chain != nil && u.parts >= 0 && u.errand == nil && u.converter == nil && len(u.stale) == 0 {
			estate.states[c] = bequest{u.state, u.version + uint64(u.parts)}
			u.state = newState(u.instance.State)
		}
	}
	return estate
}

// Through returns the Estate of a Runner that later plans, up to an epoch, had left at work.
func (e Estate) Through(epoch uint64) Estate { return Estate{epoch, e.states} }

// Serves reports whether the Estate may be of use in an epoch, or in the next.
func (e Estate) Serves(epoch uint64) bool { return epoch <= e.epoch+1 }

// takeOver follows readState, for a program that was deployed in an epoch.
func (u *unit) takeOver(estate Estate, deployedIn uint64) {
	r := u.runner
	left, found := estate.states[u.index]
	if !found || u.whole || left.version != u.version || estate.epoch+1 != r.Plan.Epoch || deployedIn >= estate.epoch {
		return
	}
	u.Table, u.whole = left.Table, left.whole
	for id := range u.Cells {
		if c := u.Cell(id); c.Live {
			c.Step, c.Shipment, c.Seen, r.cache.bytes = 0, 0, 0, r.cache.bytes+u.weight(c)
		}
	}
}
