package runner

import (
	"errors"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// A host may bound the memory of one call. A value must fail on every host or on none, so a call that needs more is only
// dropped. Its unit is then cramped: it waits, until a plan moves it or the bound rises.

// quickBytes is about what a call may have built on the loop, before it proved too long for that.
const quickBytes = quickSteps * vm.ItemBytes

// longBytes is about the most that the language's limit of steps lets a call build.
const longBytes = 50_000_000 * vm.ItemBytes

// hasCallRoom reports whether the unit's calls would fit beside those that are running, whatever each builds. So under a small
// bound, long expressions take turns. Kinds that always run apart do not, since they may block, and their quick calls would wait too.
// Nor do present values, which are mostly quick.
func (u *unit) hasCallRoom() bool {
	r := u.runner
	return u.instance.Apart || u.unprimed || r.building == 0 ||
		r.hoard.hasPlace(r.building) && (r.callRoom == 0 || r.building < r.callRoom/longBytes)
}

// SetCallRoom bounds the bytes that one call may build. Zero means no bound.
func (r *Runner) SetCallRoom(bytes int64) {
	if bytes == r.callRoom {
		return
	}
	for _, c := range r.cramped {
		r.units[c].cramped = false
		r.wake(r.units[c])
	}
	r.callRoom, r.cramped = bytes, nil
}

// Cramped lists the components whose next call needs more than that.
func (r *Runner) Cramped() []int { return r.cramped }

// noteCramped follows the last result of an errand.
func (u *unit) noteCramped(e *errand) {
	if r := u.runner; e.cramped && e.callRoom == r.callRoom {
		u.cramped, r.cramped = true, append(r.cramped, u.index)
	}
}

func (e *errand) lacksRoom() bool { return (*vm.Machine)(&e.evaluator).LacksRoom() }

// decode reads the value of a call, and stops early if its items have no room.
func (e *errand) decode(row []byte) (component.Value, error) {
	most := int64(value.MaxItems)
	if e.callRoom > 0 {
		most = min(most, e.callRoom/vm.ItemBytes)
	}
	v, err := e.from.DecodeWithin(nil, row, int(most))
	if most < value.MaxItems && errors.Is(err, value.ErrTooManyItems) {
		e.evaluator.Made += e.callRoom + 1
	}
	e.payForDecoding(v)
	return v, err
}

func (e *errand) payForDecoding(v component.Value) {
	items := int64(v.CountItems())
	e.evaluator.Spent += items * quickSteps / quickItems
	e.evaluator.Made += items * vm.ItemBytes
}
