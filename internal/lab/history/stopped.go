package history

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// stoppedRoutes gives the routes to one output that need not carry a new value while some components have no host.
// Besides the routes through such a component, these are the ones that may have to wait to keep their order:
//
//   - Where two routes of one input meet, one waits for the earlier values that have stopped on the other.
//   - A route waits behind another's values that have stopped on a connection of both, if holds says so of the stages that those have passed.
//
// A route can stop in several places, since some of its values may have passed a component before that lost its host.
func stoppedRoutes(routes []*workload.Route, unplaceable func(*workload.Stage) bool, holds func(passed []*workload.Stage, r *workload.Route) bool) map[*workload.Route]bool {
	type stop struct {
		route *workload.Route
		// before is the position of the stage that does not take its values.
		before int
	}
	var stops []stop
	stopped, known := map[*workload.Route]bool{}, map[stop]bool{}
	add := func(s stop) {
		// An input without a host takes no values, so none waits before it.
		if stopped[s.route] = true; s.before > 0 && !known[s] {
			stops, known[s] = append(stops, s), true
		}
	}
	for _, r := range routes {
		for at, stage := range r.Stages {
			if unplaceable(stage) {
				add(stop{r, at})
			}
		}
	}
	for ; len(stops) > 0; stops = stops[1:] {
		ahead := stops[0].route
		for _, r := range routes {
			meeting := slices.IndexFunc(r.Stages, func(s *workload.Stage) bool { return slices.Contains(ahead.Stages[stops[0].before:], s) })
			passed := ahead.Stages[:stops[0].before]
			if r.Input() == ahead.Input() && r != ahead || slices.Contains(r.Stages, passed[len(passed)-1]) && holds(passed, r) {
				add(stop{r, meeting})
			}
		}
	}
	return stopped
}

func anyConnection([]*workload.Stage, *workload.Route) bool { return true }

// StoppedRoutes is stoppedRoutes by the rules of order. One input waits behind another's values only if both have passed one component
// with state or with several readers, whose results must keep their order, and no join on the way has given up the order for which those values wait.
func StoppedRoutes(p *workload.Program, routes []*workload.Route, unplaceable func(*workload.Stage) bool) map[*workload.Route]bool {
	return stoppedRoutes(routes, unplaceable, func(passed []*workload.Stage, r *workload.Route) bool {
		return !slices.ContainsFunc(passed, func(s *workload.Stage) bool { return p.LetsPass(s.Component) }) &&
			slices.ContainsFunc(passed, func(s *workload.Stage) bool {
				return p.FixesOrder(s.Component) && slices.Contains(r.Stages, s)
			})
	})
}

// anyInputRunsWhole reports whether some input has a host for all of its routes among these, and so waits for none of its own values.
func anyInputRunsWhole(routes []*workload.Route, unplaceable func(*workload.Stage) bool) bool {
	broken := map[int]bool{}
	for _, r := range routes {
		broken[r.Input()] = broken[r.Input()] || slices.ContainsFunc(r.Stages, unplaceable)
	}
	return slices.ContainsFunc(routes, func(r *workload.Route) bool { return !broken[r.Input()] })
}
