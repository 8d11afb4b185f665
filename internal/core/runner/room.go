package runner

import (
	"errors"
	"math"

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

// hasCallRoom reports whether the unit's calls would fit beside those that are running, whatever each builds.
// So under a small bound, long expressions take turns.
func (u *unit) hasCallRoom() bool {
	r := u.runner
	return u.skipsTurn() || r.building == 0 ||
		r.hoard.hasPlace(r.building) && (r.callRoom == 0 || r.building < r.callRoom/longBytes)
}

// skipsTurn reports whether the unit's calls need no turn. Those of a kind that always runs apart are mostly small, and so are
// present values, and neither may wait for a slow rule. They get asideRoom each, and one that outgrows it is made again in turn.
func (u *unit) skipsTurn() bool { return (u.instance.Apart || u.unprimed) && !u.outgrown }

// asideRoom divides an eighth of the bound among all the calls that could skip their turn at once. A call in turn has the rest.
func asideRoom(bytes int64, instances []component.Instance) int64 {
	calls := int64(1) // for present values, which share one Primer
	for i := range instances {
		if instances[i].Apart {
			calls++
		}
	}
	return min(bytes, max(bytes/8/calls, 1))
}

// errandRoom is an errand's part of the bound.
type errandRoom struct {
	// callRoom and asideRoom are the Runner's, as they were when the errand left.
	callRoom, asideRoom int64
	// aside is set if it has skipped its turn, and building while it counts in the Runner's field of that name.
	aside, building bool
	// spent is what each call counts as having built before it begins, and most the most that one has come to.
	spent, most int64
}

// takeRoom goes before an errand leaves.
func (e *errand) takeRoom() {
	u, r := e.unit, e.unit.runner
	e.errandRoom = errandRoom{callRoom: r.callRoom, asideRoom: r.asideRoom, aside: u.skipsTurn(), building: !u.instance.Apart || u.outgrown}
	if !u.instance.Apart && !u.unprimed {
		e.spent = quickBytes
	}
	if e.building {
		r.building++
	}
}

// leaveRoom follows its return. So that one call that hangs stops no others, it also follows the end of the wait for that.
func (e *errand) leaveRoom() {
	if e.building {
		e.building = false
		e.unit.runner.building--
	}
}

// countAfresh goes before each call.
func (e *errand) countAfresh() {
	e.evaluator.Made, e.evaluator.Room = e.spent, e.callRoom-e.callRoom/8
	if e.aside {
		e.evaluator.Room = e.asideRoom
	}
}

// RoomLeft and Build implement foreign.Room.
func (e *errand) RoomLeft() int64 {
	if e.evaluator.Room == 0 {
		return math.MaxInt64
	}
	return max(e.evaluator.Room-e.evaluator.Made, 0)
}

func (e *errand) Build(bytes int64) { e.evaluator.Made += bytes }

// SetCallRoom bounds the bytes that one call may build. Zero means no bound.
func (r *Runner) SetCallRoom(bytes int64) {
	if bytes == r.callRoom {
		return
	}
	for _, c := range r.cramped {
		r.units[c].cramped = false
		r.wake(r.units[c])
	}
	r.callRoom, r.asideRoom, r.cramped = bytes, asideRoom(bytes, r.Instances), nil
}

// Cramped lists the components whose next call needs more than that.
func (r *Runner) Cramped() []int { return r.cramped }

// noteCramped follows the last result of an errand.
func (u *unit) noteCramped(e *errand) {
	r := u.runner
	u.outgrown = (u.instance.Apart || u.unprimed) && e.asideRoom > 0 && e.most > e.asideRoom
	if e.cramped && !e.aside && e.callRoom == r.callRoom {
		u.cramped, r.cramped = true, append(r.cramped, u.index)
	}
}

func (e *errand) lacksRoom() bool { return (*vm.Machine)(&e.evaluator).LacksRoom() }

// decode reads the value of a call, and stops early if its items have no room.
func (e *errand) decode(row []byte) (component.Value, error) {
	most := int64(value.MaxItems)
	if e.evaluator.Room > 0 {
		most = min(most, e.evaluator.Room/vm.ItemBytes)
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
