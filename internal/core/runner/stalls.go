package runner

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// What waits for a component that does not run may wait for days. The leader's answers say how far each inlet, and a unit's
// timers, may go meanwhile. An inlet that has got that far is parked: it is left out of the unit's choices, so that values
// of other sources can pass it.

// Hold keeps these components, which are in order, from taking values and firing timers until the next Hold.
// The caller repeats it whenever one of them has gone on a little, before its own host heard of it. It leaves none out.
func (r *Runner) Hold(components []int) {
	r.noteReturns(components)
	r.paused = components
	r.noteStops(components)
	for c, u := range r.units {
		if u != nil {
			u.disturb()
			if _, u.held = slices.BinarySearch(components, c); u.held && u.errand != nil && !u.away {
				u.errand.grant(0)
			}
			if len(u.waiting)+len(u.pending) > 0 || u.errand != nil || (!u.begun || u.yielding) && u.instance.Err == nil {
				r.wake(u)
			}
		}
	}
}

// noteReturns follows the pauses that end as these remain.
func (r *Runner) noteReturns(paused []int) {
	ended := slices.DeleteFunc(slices.Clone(r.paused), func(c int) bool {
		_, remains := slices.BinarySearch(paused, c)
		return remains
	})
	if len(ended) == 0 {
		return
	}
	for c, stood := range stall.MayStandStill(r.graph, ended) {
		if u := r.units[c]; stood && u != nil {
			u.returned, u.catchesUp = r.Returned.At, u.guarded
		}
	}
}

// noteStops forgets what the leader has said, which was true only while the same components stood still.
func (r *Runner) noteStops(paused []int) {
	stops := stall.Stops{Graph: r.graph, Plan: r.Plan, Paused: paused}
	mayWait := stops.MayWait()
	r.noteOvertaking(stops)
	for c, u := range r.units {
		if u == nil {
			continue
		}
		u.wary, u.waitMayEnd = mayWait(c, u.meets), false
		u.told, u.toldTimers, u.timersUntil, u.resume, u.passed = record.FirstOrigin, 0, nil, nil, 0
		for i := range u.inlets {
			u.inlets[i].goUntil(nil)
			u.inlets[i].presentsUntil = nil
		}
	}
}

func (in *inlet) goUntil(last *record.Origin) {
	if changed := last != nil || in.until != nil; changed {
		in.until = last
		in.queue()
	}
}

func (in *inlet) isParked() bool {
	return in.until != nil && !in.queued && in.available() > 0 && !in.gaps().leaves(in.cursor+1, &in.head)
}

// isTimerParked reports whether the unit's first timer waits for a component that does not run.
func (u *unit) isTimerParked() bool {
	return u.timersUntil != nil && len(u.pending) > 0 && new(u.originOf(u.pending[0], &u.last)).Compare(u.timersUntil) > 0
}

// hasParked reports whether anything of the unit's has begun to wait for such a component.
func (u *unit) hasParked() bool {
	for i := range u.inlets {
		if in := &u.inlets[i]; in.isParked() || in.presentsUntil != nil {
			return true
		}
	}
	return u.isTimerParked()
}

func (u *unit) readWaits(in *wire.Reader) {
	some := false
	next := func() *record.Origin {
		if !in.Bool() {
			return nil
		}
		some = true
		return new(record.ReadOrigin(in))
	}
	u.timersUntil = next()
	for i := range u.inlets {
		if u.inlets[i].goUntil(next()); u.runner.graph.Language >= stall.PresentsSince {
			u.inlets[i].presentsUntil = next()
		}
	}
	if u.waitMayEnd = false; some && u.runner.graph.Language >= stall.OthersSince {
		u.waitMayEnd, u.lastDeploy, u.skims = in.Bool(), in.Int(), true
	}
	if u.runner.graph.Language >= graph.ChoicesSince {
		u.toldTimers = in.Int()
		if u.resume = next(); u.resume != nil {
			u.toldRivals, u.passed = record.ReadOrigin(in), in.Int()
		}
	}
}
