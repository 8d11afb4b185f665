package web

import (
	"context"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// staleness says why a component's value may be out of date. Each spreads further than the one before.
type staleness int

const (
	fresh staleness = iota
	// silent is that of a source that does not run, or whose readings are refused. It ends at a watchdog, whose job is to report that.
	silent
	// cut is that of a component that would not take its sources' values. Another input can stand in for it.
	cut
	// stuck means that saved values wait. Nothing stands in for those.
	stuck
)

// stalenessIn judges each component, by name, for both views.
func stalenessIn(ctx context.Context, b *host.Body, program *body.Program, values *api.Values) (map[string]staleness, error) {
	status, err := access.MemberStatus(ctx, b)
	if err != nil || program == nil || status.View.Plan.Program != program.Hash {
		return nil, err
	}
	return stalenessOf(program.Components, status, values), nil
}

func stalenessOf(components []shape.Component, status body.Status, values *api.Values) map[string]staleness {
	backlog := map[string]bool{}
	for i := range values.Components {
		s := &values.Components[i]
		backlog[s.Name] = hasBacklog(s, values.Time)
	}
	halted := map[string]bool{}
	for _, t := range status.Troubles {
		if t.Kind == record.Paused || t.Kind == record.Waiting {
			halted[t.Component] = true
		}
	}
	marks, someUnlisted, refused := map[string]staleness{}, halted[""], status.Troubles.RefusedInputs()
	for i := range components {
		c := &components[i]
		mark := inherited(c, func(link shape.Link) staleness { return marks[components[link.Component].Name] })
		switch stopped := halted[c.Name] || status.View.Plan.Reason(i) != ""; {
		case backlog[c.Name] && (stopped || someUnlisted):
			mark = stuck
		case status.View.Held && c.Edge == shape.Source:
			mark = max(mark, cut)
		case stopped && (c.Edge == shape.Source || len(c.From) == 0):
			mark = max(mark, silent)
		case refused.Bit(i) == 1 && c.Kind != "variable": // That still stands at what it was last set to.
			mark = max(mark, silent)
		case stopped && (mark != silent || len(c.From) > 1):
			mark = max(mark, cut)
		}
		marks[c.Name] = mark
	}
	return marks
}

// hasBacklog reports whether a component has yet to take a value, or has a timer that is overdue.
func hasBacklog(s *api.Standing, now time.Time) bool {
	return s.Flow.Waiting > 0 || len(s.Timers) > 0 && s.Timers[0].Due.Before(now)
}

// inherited is that of a component's stalest role. Inputs that share a slot, or have none, can stand in for each other.
func inherited(c *shape.Component, markOf func(shape.Link) staleness) (worst staleness) {
	if c.TakesSends() {
		return fresh
	}
	roles := map[string]staleness{}
	for input, link := range c.From {
		mark, slot := markOf(link), c.Slot(input)
		if mark == stuck {
			return stuck
		}
		if other, known := roles[slot]; !known || mark == fresh || other != fresh && mark > other {
			roles[slot] = mark
		}
	}
	if c.Kind == "watchdog" && roles[""] == silent {
		delete(roles, "")
	}
	for _, mark := range roles {
		worst = max(worst, mark)
	}
	return worst
}
