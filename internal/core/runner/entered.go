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
	if came := origin.Time - origin.Deferred; at < came && s.unit.hearsAged(input) {
		at, origin.Birth = came, record.Carried{}
	}
	return time.Unix(0, min(at-origin.Spared(&s.unit.runner.Clock, view.Outage.Caution), s.now))
}

// hearsAged reports whether the values of an input can have had an age when they entered. An effect's answer has that of its question.
// A message of the Body's broker has a rough measure of its wait at a host, which would not keep its order.
// But behind both a join and a timer, only the age says when a wait would have ended had its value not been overtaken.
func (u *unit) hearsAged(input int) bool {
	var answers, messages, joins, timers bool
	g, seen := u.runner.graph, map[int]bool{}
	g.Upstream(g.Components[u.index].From[input].Component, func(c int) bool {
		first, from := !seen[c], &g.Components[c]
		seen[c], answers = true, answers || from.Edge == shape.Effect
		messages, joins, timers = messages || from.Broker != nil, joins || len(from.From) > 1, timers || len(from.From) > 0 && !from.Plain
		return first && !answers
	})
	return answers || messages && (!joins || !timers)
}
