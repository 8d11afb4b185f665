package runner

import (
	"github.com/hearthnet/bodyline/internal/core/keepsake"
	"github.com/hearthnet/bodyline/internal/lang/resident"
)

// A call of a custom kind goes on when its Runner ends, on a unit that nothing changes any longer. If the next Runner has
// the same component, that waits for the call, and finds the result among the keepsakes. See journal/continued-plans.md.

// succession links a unit whose call has outlived its Runner to the one that waits for it.
type succession struct {
	forerunner, heir *unit
	// composedAt is the Runner's progress with the unit's last part, and keptAfter the one that its keepsake follows.
	composedAt, keptAfter progress
}

// progress counts a Runner's steps and shipments.
type progress struct {
	steps     uint64
	shipments uint32
}

func (r *Runner) hasSaved(p progress) bool {
	return p.steps <= r.savedSteps && p.shipments <= r.savedShipments
}

// noteComposed follows each of the unit's parts.
func (u *unit) noteComposed() {
	if r := u.runner; r.shipping {
		u.composedAt.shipments = r.madeShipments
	} else {
		u.composedAt.steps = r.steps
	}
}

// nextVersion is that of the account once all of the unit's parts are saved. Until it has had its present values, parts may leave that as it was.
func (u *unit) nextVersion() uint64 {
	if u.parts < 0 || u.untimed != nil || len(u.turns) > 0 && !u.unprimed {
		return keepsake.NoVersion
	}
	return u.version + uint64(u.parts)
}

// isOut reports whether an errand may be reading the unit.
func (u *unit) isOut() bool { return u.away && u.errand != nil }

// outlasts reports whether the unit's calls are worth waiting for. A worker's process keeps its own answers.
func (u *unit) outlasts() bool { return u.instance.Apart && resident.Of(u.instance) == nil }

// bequeathCall is for a Runner that ends. It reports whether the next could use the unit's call, or the keys that it has missed.
func (u *unit) bequeathCall() bool {
	if u.vetKeepsake(); !u.outlasts() {
		return false
	}
	if u.isOut() {
		u.errand.slow.Store(true)
	}
	return u.errand != nil || u.forerunner != nil || len(u.needs) > 0
}

// takeOverCall has the unit wait for the call of an earlier one, unless another host has worked for it since.
func (u *unit) takeOverCall(old *unit) {
	checkAt := old.runner.checkAt
	if old.forerunner != nil {
		old = old.forerunner
	}
	r, e := u.runner, old.errand
	switch {
	case !old.outlasts() || e != nil && u.version > e.version:
	case e == nil:
		u.needs = old.needs
	case !old.away:
		u.needs = e.needs
	default:
		if u.forerunner, old.heir, u.away = old, u, true; !old.counted() {
			r.out, r.checkAt = append(r.out, old), checkAt
		}
	}
}

// succeed follows the return of the forerunner's errand.
func (u *unit) succeed() {
	r, old := u.runner, u.forerunner
	r.stopOverseeing(old)
	u.forerunner, old.heir, u.away, u.needs = nil, nil, false, old.errand.needs
	r.reviewPaging()
	r.wake(u)
}

// abandon has the unit's errand, if one is out, leave it alone from now on.
func (u *unit) abandon() {
	if u.isOut() {
		u.errand.mu.Lock()
		defer u.errand.mu.Unlock()
		u.errand.abandoned = true
	}
}
