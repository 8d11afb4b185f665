package runner

import (
	"math"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/stall"
)

// Nothing waits for a clock or a loop that does not run, so its value can reach even a strict join after later ones. Such a
// straggler goes behind the turn that the join has reached. The rest of that turn must go first, or it would go behind too.

// straggles reports whether a value with this origin is one.
func (u *unit) straggles(origin *record.Origin) bool {
	return u.fine && stall.Straggles(u.runner.graph, u.index, origin, &u.last) && !stall.InFuture(u.last.Time, u.runner.now)
}

// finishTurn changes the choice of a straggler to a value of that turn, if any is here. It returns the origin before which nothing may be on its way.
func (u *unit) finishTurn(next *choice) record.Origin {
	for _, in := range u.waiting {
		if in.head.SharesTurn(&u.last) {
			next.inlet, next.limit = in, in.head
			return in.head
		}
	}
	end := u.last.Turn().Origin()
	end.Depth = math.MaxUint64
	return end
}
