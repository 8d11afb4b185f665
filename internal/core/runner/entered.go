package runner

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Entered tells a history when the value of this call, which came by one of its inputs, entered the Body or left a wait.
// Now may be later, since it never goes back, and so has moved on with whatever has overtaken the value.
// See journal/bugs/history-dates-late-values.md.
func (s *scope) Entered(input int) time.Time {
	origin, at := s.origin, s.origin.Born()
	// An answer has the age of its question, but tells of the time at which it came.
	if came := origin.Time - origin.Deferred; at < came && s.unit.hearsAnswers(input) {
		at, origin.Birth = came, record.Carried{}
	}
	return time.Unix(0, min(at-origin.Spared(&s.unit.runner.Clock, view.Outage.Caution), s.now))
}

// hearsAnswers reports whether the values of an input can stem from the answers of an effect.
func (u *unit) hearsAnswers(input int) (hears bool) {
	g, seen := u.runner.graph, map[int]bool{}
	g.Upstream(g.Components[u.index].From[input].Component, func(c int) bool {
		first := !seen[c]
		seen[c], hears = true, hears || g.Components[c].Edge == shape.Effect
		return first && !hears
	})
	return hears
}
