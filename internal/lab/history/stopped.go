package history

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// stoppedRoutes gives the routes to one output that cannot carry a new value while some components have no host,
// each with the position of the stage before which its values stop. Besides the routes through such a component,
// these are the ones that must wait to keep their order, as docs/order.md describes:
//
//   - Where two routes of one input meet, one waits for the earlier values that have stopped on the other.
//   - A connection keeps its order, so a route waits behind another's values that have stopped on it.
func stoppedRoutes(routes []*workload.Route, unplaceable func(*workload.Stage) bool) map[*workload.Route]int {
	stops := map[*workload.Route]int{}
	var changed []*workload.Route
	stop := func(r *workload.Route, at int) {
		if before, stopped := stops[r]; at >= 0 && (!stopped || at < before) {
			stops[r], changed = at, append(changed, r)
		}
	}
	for _, r := range routes {
		stop(r, slices.IndexFunc(r.Stages, unplaceable))
	}
	for ; len(changed) > 0; changed = changed[1:] {
		ahead := changed[0]
		at := stops[ahead]
		if at == 0 { // An input without a host takes no values, so none waits on its routes.
			continue
		}
		for _, r := range routes {
			if shared := slices.Index(r.Stages, ahead.Stages[at-1]); shared >= 0 {
				stop(r, shared+1)
			} else if r.Input() == ahead.Input() {
				stop(r, slices.IndexFunc(r.Stages, func(s *workload.Stage) bool { return slices.Contains(ahead.Stages, s) }))
			}
		}
	}
	return stops
}
