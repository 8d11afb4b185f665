package order

import (
	"math"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/runner"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

// These are the rules of docs/order.md on which time a call sees.

const (
	// A host knows the Body's time to within leeway, and that is how much later a timer may fire and be on time.
	leeway = int64(500 * time.Millisecond)
	// A value has waited once it is that old.
	stale = int64(time.Second)
)

// timeline is what the log has said of the time.
type timeline struct {
	deployed view.Noted
	entered  []entry
	// last is the time of the last record, which had that term. down is between the last two terms.
	last view.Noted
	term uint64
	down struct{ from, until view.Noted }
	// The present runners were planned, and took their firstStep, at these times.
	planned, firstStep int64
	// These are the times of the latest values: that had entered, that had entered or were waiting, and that were made since.
	enteredAtPlan, latestAtPlan, latestAtFirstStep, latestMade int64
}

// entry is a value that was saved for an input.
type entry struct {
	input int
	*value
}

func (j *Judge) followTime() {
	if j.deployed.At == 0 {
		j.deployed = j.log.Deployed
	}
	if j.log.View.Plan.Term != j.term {
		j.term, j.down.from, j.down.until = j.log.View.Plan.Term, j.last, j.log.Now()
	}
	if j.log.Term == j.term {
		j.last = j.log.Now()
	}
}

// hasWaited leaves out a call that is made apart, and so was chosen before its present, and one where others go ahead of a join's.
func (j *Judge) hasWaited(c *call) bool {
	return c.Time < c.present-stale && !j.replay.Instance(c.component).Apart && !j.graph.Bypass(c.component).Mixed
}

// checkValueTime returns the time that a call for a value sees.
func (j *Judge) checkValueTime(made *call, told runner.Testimony) int64 {
	c, p := made.component, j.parts[made.component]
	if made.Now != made.Time && (p.timed || j.graph.Components[c].Timely) {
		p.free = true
	}
	seen := told.Now
	if p.live { // It sees the present, and passes the value's time on.
		seen = told.Origin.Now
	}
	isLate := max(made.Now, int64(j.born(made.Birth))) > made.Time+stale
	if seen < made.Now && seen >= max(made.Time, j.clockOf(p)) && isLate {
		made.Now = seen // A late value has met a backlog.
	}
	if told.Count > 0 && seen != made.Now && (!p.live || !p.timed) {
		j.failf(c, "sees %v for %v, but a case sees %v", moment(seen), made, moment(made.Now))
	}
	if p.live {
		return told.Now
	}
	if p.timed {
		until := made.Now
		if until > told.Present+stale { // It is from a clock that has since gone back.
			until = told.Present
		}
		if timers := j.replay.Timers(c); len(timers) > 0 && timers[0].Due <= until {
			j.failf(c, "takes a value that sees %v before its timer of %v", moment(made.Now), moment(timers[0].Due))
		}
	}
	return made.Now
}

// checkTimerTime judges the time that a timer's call has seen.
func (j *Judge) checkTimerTime(made *call, t trial.Timer, told runner.Testimony) {
	c, p := made.component, j.parts[made.component]
	// For one component now never goes back, though its last value came from a host whose clock is ahead.
	if told.Now < t.Due || told.Now > max(told.Present, j.clockOf(p)) || told.Present > j.log.Time+leeway {
		j.failf(c, "sees %v, at %v, for a timer of %v", moment(told.Now), moment(told.Present), moment(t.Due))
	}
	if p.live {
		if told.Now < told.Present-leeway && !j.replay.Instance(c).Apart {
			j.failf(c, "sees %v at %v, and not the present", moment(told.Now), moment(told.Present))
		}
		return
	}
	earliest, present := max(t.Due, j.clockOf(p)), told.Present-int64(timing.HoldTime)
	switch {
	case present < earliest+stale/10: // It is on time, or all rules agree.
	case told.Now == earliest:
		j.Tally["late timers that saw their own time"]++
		if !p.unseen && t.Due > j.latestAtMost(c, t.Due) {
			j.failf(c, "sees %v at %v, though no value is later than its timer", moment(told.Now), moment(told.Present))
		}
	case t.Due > j.log.Corrected(j.down.from) && told.Now == j.log.Corrected(j.down.until):
		j.Tally["late timers that saw the end of an outage"]++
	case told.Now >= present:
		j.Tally["late timers that saw the present"]++
		if p.unseen || t.Due <= j.latestAtLeast(c, t.Due) {
			j.failf(c, "sees the present, %v, for a timer of %v, though a value is later", moment(told.Now), moment(t.Due))
		}
	default:
		j.failf(c, "sees %v at %v, for a timer of %v; the Body was down %+v", moment(told.Now), moment(told.Present), moment(t.Due), j.down)
	}
}

// latestAtLeast and latestAtMost bound the time of the latest value that counts for a timer: one that had entered,
// or was waiting, when its block could run again. The log does not show just when that was.
func (j *Judge) latestAtLeast(c int, due int64) int64 {
	if due > j.planned {
		return math.MinInt64
	}
	if j.hasReturned(c) {
		return j.enteredAtPlan
	}
	return j.latestAtPlan
}

func (j *Judge) latestAtMost(c int, due int64) int64 {
	if due > j.planned || j.hasReturned(c) {
		return max(j.log.LastSent(), j.latestMade)
	}
	return j.latestAtFirstStep
}

// hasReturned reports whether a pause has ended since the plan, for which a component's timers may have waited, or before that had begun to run.
func (j *Judge) hasReturned(c int) bool {
	for back := range j.Returns {
		hadRun := slices.ContainsFunc(j.parts[c].calls, func(made *call) bool { return made.epoch == j.runners && made.present < back.At })
		if back.Epoch == j.runners && back.At <= j.log.Time+leeway && (!hadRun || j.returnedAt(c, back.At)) {
			return true
		}
	}
	return false
}

// notePlan follows one that starts runners.
func (j *Judge) notePlan() {
	j.planned, j.firstStep, j.enteredAtPlan, j.latestAtPlan = j.log.Time, 0, j.log.LastSent(), j.log.LastSent()
	for c, p := range j.parts {
		if p.live || len(p.inlets) == 1 && !p.timed && j.plan.Retiming != nil && !j.readsALiveOne(c) { // One sees the present, and the other only its connection's times.
			p.clock = view.Noted{}
		}
		for _, in := range p.inlets {
			for _, v := range in.waiting {
				j.latestAtPlan = max(j.latestAtPlan, v.at(j.clock).Now)
			}
		}
	}
	j.latestMade = j.latestAtPlan
}

// readsALiveOne looks through those that have one input and no timers, and so only pass its times on.
func (j *Judge) readsALiveOne(c int) bool {
	return slices.ContainsFunc(j.graph.Components[c].From, func(link shape.Link) bool {
		from := j.parts[link.Component]
		return from.live && (!from.follows || j.readsALiveOne(link.Component))
	})
}

// noteStep comes before the calls of one.
func (j *Judge) noteStep(calls []runner.Testimony) {
	if j.firstStep == 0 && len(calls) > 0 {
		j.firstStep, j.latestAtFirstStep = j.log.Time, max(j.latestAtPlan, j.log.LastSent())
	}
}

// checkRest requires that nothing is left to do.
func (j *Judge) checkRest() {
	const longest = int64(3 * time.Second)
	for c, p := range j.parts {
		waits := func(in *inlet) bool {
			return len(in.waiting) > 0 && in.waiting[0].at(j.clock).Time < j.log.Time-longest
		}
		if slices.ContainsFunc(p.inlets, waits) {
			j.failf(c, "has never taken a value")
		}
		if timers := j.replay.Timers(c); len(timers) > 0 && timers[0].Due < j.log.Time-longest {
			j.failf(c, "has never fired its timer of %v", moment(timers[0].Due))
		}
	}
}
