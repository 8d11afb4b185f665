package runner

// An Estate is the cached state that a Runner leaves to the next, which so need not read it again. A table is
// still right if no other epoch and no deploy came between, and the log has every part that its unit made.
// See journal/input-cost.md. It also has the units that leave a running call, or many timers.
type Estate struct {
	epoch uint64
	// saved is set if that epoch's plan is known to be in the log. Until then a later leader may give its number to another.
	saved  bool
	states map[int]bequest // by component
	units  map[int]*unit
}

// testator is what a Runner needs to leave an Estate.
type testator struct {
	// deployedIn is the epoch in which its program was deployed.
	deployedIn uint64
	// left is set once it has ended.
	left bool
}

type bequest struct {
	state
	version uint64
}

// Leave ends the Runner. It leaves no state unless a step was saved, since another plan could still take the number of its epoch.
func (r *Runner) Leave() Estate {
	estate := Estate{r.Plan.Epoch, r.savedSteps > 0, map[int]bequest{}, map[int]*unit{}}
	r.left = true
	for c, u := range r.units {
		if u == nil {
			continue
		}
		if (u.bequeathCall() || u.hasManyTimers()) && r.defect == nil {
			estate.units[c] = u
		}
		if r.savedSteps > 0 && r.defect == nil && u.Cells > 0 && u.chain != nil && u.parts >= 0 && u.errand == nil && u.converter == nil && len(u.stale) == 0 {
			estate.states[c] = bequest{u.state, u.version + uint64(u.parts)}
			u.state = newState(u.instance.State)
		}
	}
	return estate
}

// Through returns the Estate of a Runner that was at work up to an epoch whose plan is saved.
func (e Estate) Through(epoch uint64) Estate { return Estate{epoch, true, e.states, e.units} }

// Serves reports whether the Estate may be of use in an epoch, or later.
func (e Estate) Serves(epoch uint64) bool { return epoch <= e.epoch+1 || len(e.units) > 0 }

// takeOver follows readState.
func (u *unit) takeOver(estate Estate) {
	r := u.runner
	if old := estate.units[u.index]; old != nil && old.runner.graph.Hash == r.graph.Hash && old.runner.deployedIn == r.deployedIn && u.instance.Err == nil {
		alone := estate.epoch+1 == r.Plan.Epoch && (estate.saved || old.runner.Plan.Term == r.Plan.Term)
		if alone && u.version == old.nextVersion() { // The log has all its parts, though it was not told so.
			old.composedAt = progress{}
		}
		u.takeOverCall(old)
		u.takeOverTimers(old, alone)
	}
	left, found := estate.states[u.index]
	if !found || u.whole || left.version != u.version || estate.epoch+1 != r.Plan.Epoch || r.deployedIn >= estate.epoch {
		return
	}
	u.Table, u.whole = left.Table, left.whole
	for id := range u.Cells {
		if c := u.Cell(id); c.Live {
			c.Step, c.Shipment, c.Seen, r.cache.bytes = 0, 0, 0, r.cache.bytes+u.weight(c)
		}
	}
}
