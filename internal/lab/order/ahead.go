package order

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// By rule 4, a timer that does not wait for what is stuck goes ahead of it, on all paths. No value changes its place for that.

// lead is the turn that a component's timer went ahead of. pushed is set if it did so only to go before another such timer's value.
type lead struct {
	placed
	timer  *call
	pushed bool
	// follows is set if a later timer had passed it. It then goes after all that were due by that time.
	follows view.Noted
}

// noteAhead follows a timer that has gone ahead of a turn, which must be no earlier than what can have been stuck, and need not be waited for.
func (j *Judge) noteAhead(made *call, turn record.Origin) {
	p := j.parts[made.component]
	made.ahead, p.free = &lead{placed: placed{Origin: turn, epoch: j.runners}, timer: made}, true
	j.Tally["timers that went ahead"]++
	for _, stopped := range made.stopped {
		if p.upstream[stopped] && j.maySkip(made, stopped) && j.hasHadSince(stopped, turn.Time, made.present-leeway) {
			return
		}
	}
	for _, in := range p.inlets {
		if len(in.waiting) > 0 && j.isAheadOfTurn(in.waiting[0], made.ahead) {
			made.ahead.pushed = true
			return
		}
	}
	j.failf(made.component, "has its timer %v go ahead of %v, though nothing so early is stuck that it may pass", made, moment(turn.Time))
}

// noteReturn follows a timer that has gone ahead as if it were due at a time. Unless that is its own, it must be its return from a pause,
// or a later timer must have passed it.
func (j *Judge) noteReturn(made *call, at int64) {
	switch {
	case at <= made.due.At || made.cause != nil && at == made.cause.at(j.clock).Time: // One that was set overdue follows what set it.
	case j.returnedAt(made.component, at) || j.goesBefore(made, at) || at <= made.present+leeway && j.wasPassed(made):
		made.ahead.follows = view.Noted{At: at, Epoch: j.runners}
		j.Tally["timers that took the place of their return"]++
	default:
		j.failf(made.component, "gives its timer %v the place of %v, though it had not stood still until then", made, moment(at))
	}
}

// returnedAt reports whether a pause ended at a time, for which a component's timers may have waited: its own, one in front of it, or that of a rival.
func (j *Judge) returnedAt(c int, at int64) bool {
	p := j.parts[c]
	hasRivals := p.judged || slices.ContainsFunc(slices.Collect(maps.Keys(p.upstream)), func(from int) bool { return j.parts[from].judged })
	for paused, other := range j.parts {
		if j.Returns[Return{Pause{j.runners, paused}, at}] && (paused == c || p.upstream[paused] || other.judged && hasRivals) {
			return true
		}
	}
	return false
}

// goesBefore reports whether a timer has returned, but must go before a waiting value that is ahead as if it were due at an earlier time.
func (j *Judge) goesBefore(timer *call, at int64) bool {
	isIt := func(in *inlet) bool {
		if len(in.waiting) == 0 || in.waiting[0].from == nil || in.waiting[0].from.ahead == nil {
			return false
		}
		return in.waiting[0].at(j.clock).Time == at || j.log.Corrected(in.waiting[0].from.ahead.follows) == at // Its own timer may have done so too.
	}
	for back := range j.Returns {
		if back.At > at && back.At <= timer.present+leeway && j.returnedAt(timer.component, back.At) {
			return slices.ContainsFunc(j.parts[timer.component].inlets, isIt)
		}
	}
	return false
}

// wasPassed reports whether a timer's component, or one behind it, has taken anything from a later timer that went ahead.
func (j *Judge) wasPassed(timer *call) bool {
	isLater := func(made *call) bool { return made.ahead != nil && !j.wasDueBy(made.ahead.timer, timer.due.At) }
	for c, p := range j.parts {
		if (c == timer.component || p.upstream[timer.component]) && slices.ContainsFunc(p.calls, isLater) {
			return true
		}
	}
	return false
}

// isAheadOfTurn reports whether a value stems from a timer that went ahead of the same turn, or of an earlier one that a join was past.
func (j *Judge) isAheadOfTurn(v *value, turn *lead) bool {
	if v.from == nil || v.from.ahead == nil {
		return false
	}
	order := new(v.from.ahead.at(j.clock)).Compare(new(turn.at(j.clock)))
	wasPast := func(made *call) bool { // It is a join, and had taken something from that turn on.
		return len(j.parts[made.component].inlets) > 1 && slices.ContainsFunc(j.parts[made.component].calls[:made.number], func(before *call) bool {
			return before.ahead != v.from.ahead && before.at(j.clock).Time >= turn.at(j.clock).Time
		})
	}
	return order == 0 || order < 0 && slices.ContainsFunc(j.ancestry(v.from), func(made *call) bool { return made.ahead == v.from.ahead && wasPast(made) })
}

// maySkip reports whether the manual's table lets a timer go on while something is stuck at a stopped component in front of it.
func (j *Judge) maySkip(timer *call, stopped int) bool {
	at := j.parts[stopped]
	switch {
	case j.passesPause(timer, stopped):
		return true
	case at.live && at.timed && j.isSource(stopped) || j.closesLoop(stopped):
		return true
	case j.graph.Components[stopped].Edge == shape.Input && slices.Contains(timer.away, stopped) && j.passesInputs(timer.component):
		return true
	}
	return j.servesOthers(timer, stopped)
}

// passesPause reports whether a pause is lasting, and a timer one that may then make room: a plain delay's, which no value can cancel.
func (j *Judge) passesPause(timer *call, stopped int) bool {
	described := &j.graph.Components[timer.component]
	return described.Kind == "delay" && !described.Steered && j.Lasting[Pause{timer.epoch, stopped}] && !j.pushesPast(timer.component, stopped)
}

// pushesPast reports whether a delay's values reach timers that one from a stopped component could cancel, by a way round the delay.
func (j *Judge) pushesPast(delay, stopped int) bool {
	round := map[int]bool{stopped: true}
	for c, p := range j.parts {
		for from := range j.graph.Before(c) {
			round[c] = round[c] || round[from] && c != delay
		}
		if round[c] && p.upstream[delay] && p.timed && j.graph.Components[c].Kind != "delay" {
			return true
		}
	}
	return false
}

// checkSkip holds a timer that went ahead to the rules on waiting, as any other, once its component takes what it has passed.
func (j *Judge) checkSkip(timer, later *call) {
	origin := timer.at(j.clock)
	hasMoved := origin.Time != timer.Time && j.runnersOf[later.first.Epoch] > timer.epoch
	// A late value that sees a time at which the timer is due would have had it go first anyway.
	isDue := j.wasDueBy(timer, j.clock.Corrected(later.brought.At, later.brought.Epoch)) && later.brought.At > later.Time
	if later.rings || hasMoved || isDue || j.replay.Instance(timer.component).Paced {
		return
	}
	belongsAfter := origin.Compare(&later.Origin) > 0 && j.belongedAfter(timer, later)
	rule := j.brokenRule(timer, later, belongsAfter, origin.Time == later.Time)
	if rule != "" {
		j.breach(timer, later, "it let its timer go ahead, and made", rule)
	}
}

// checkRivals requires that a timer which went ahead has passed nothing that comes to a comparison by another way.
func (j *Judge) checkRivals(later *call) {
	p := j.parts[later.component]
	for _, first := range p.leads {
		if j.isAheadOf(first, later) {
			j.checkRival(first, later)
		}
	}
	if p.judged && later.ahead != nil && !later.ahead.pushed && !j.closesLoop(later.component) {
		p.leads = append(p.leads, later)
	}
}

func (j *Judge) checkRival(first, later *call) {
	timer, laters := first.ahead.timer, j.ancestry(later)
	began := laters[len(laters)-1].component
	switch {
	case timer.at(j.clock).Time <= later.Time || !j.belongedAfter(timer, later):
	case slices.ContainsFunc(laters, func(c *call) bool { return c.component == timer.component || c != later && c.overtaken }):
	case j.parts[began].live && j.parts[began].timed && slices.Contains(timer.stopped, began):
	default:
		j.breach(first, later, "it let "+j.name(timer.component)+" go ahead, and made", "they are compared")
	}
}

// wasDueBy reports whether a timer was due at the time that a value has brought to its component.
func (j *Judge) wasDueBy(timer *call, brought int64) bool {
	return j.clock.Corrected(timer.due.At, timer.due.Epoch) <= brought
}

// hasHadSince reports whether a value or timer from a time or before is at a component. One that was paused may have just gone on a little.
func (j *Judge) hasHadSince(c int, at, since int64) bool {
	p := j.parts[c]
	isEarly := func(what placed) bool {
		return what.at(j.clock).Time <= at
	}
	waits := func(in *inlet) bool {
		return slices.ContainsFunc(in.waiting, func(v *value) bool {
			return isEarly(v.placed) || v.from != nil && v.from.ahead != nil && isEarly(v.from.ahead.placed)
		})
	}
	timers := j.replay.Timers(c)
	return slices.ContainsFunc(p.inlets, waits) || len(timers) > 0 && j.timeOfPlace(c, timers[0], 0) <= at ||
		slices.ContainsFunc(p.calls, func(made *call) bool { return made.present >= since && isEarly(made.placed) })
}

// isAheadOf reports whether first stems from such a timer, and later from the turn that it went ahead of or a later one.
// Timers that went ahead of one turn keep their order, unless one was still waiting or stopped as the other went.
func (j *Judge) isAheadOf(first, later *call) bool {
	if first.ahead == nil || first.ahead == later.ahead {
		return false
	}
	turn, other := first.ahead.at(j.clock), later.at(j.clock)
	if later.ahead != nil && !later.ahead.pushed && !j.follows(later.ahead, first.ahead) && !slices.Contains(first.stopped, later.ahead.timer.component) {
		return turn.Compare(new(later.ahead.at(j.clock))) < 0
	}
	return turn.Compare(&other) <= 0
}

// follows reports whether a timer went after another for being passed. Those that returned together keep their order.
func (j *Judge) follows(timer, other *lead) bool {
	return timer.follows != other.follows && j.wasDueBy(other.timer, j.log.Corrected(timer.follows))
}

// isPastLead reports whether later stems from a timer that went ahead of a turn, and first has its place behind that turn.
func (j *Judge) isPastLead(first, later *call) bool {
	place := first.placed
	if first.ahead != nil {
		place = first.ahead.placed
	}
	return later.ahead != nil && new(place.at(j.clock)).Compare(new(later.ahead.at(j.clock))) > 0
}

// stoodBehindLead reports whether a value was still behind one that had gone ahead of it, as a join took first, which is older than that one.
// No order is then oldest first for all three. Where paths meet further on, rule 4 decides.
func (j *Judge) stoodBehindLead(first *call, ancestry []*call) bool {
	return !j.graph.Bypass(first.component).Tied && slices.ContainsFunc(ancestry, func(made *call) bool {
		return slices.ContainsFunc(j.parts[made.component].calls[:made.number], func(before *call) bool {
			return before.present >= first.present-leeway && before.at(j.clock).Time >= first.at(j.clock).Time && j.isAheadOf(before, made)
		})
	})
}

// queuedBehindLead reports whether later was behind a value on its connection that had gone ahead of it, and that is younger than first.
// So first was the oldest that was next on a connection. Where paths meet further on, rule 4 decides.
func (j *Judge) queuedBehindLead(first, later *call) bool {
	return !j.graph.Bypass(first.component).Tied && slices.ContainsFunc(j.parts[first.component].calls[first.number+1:], func(between *call) bool {
		return between.input == later.input && between.at(j.clock).Time >= first.at(j.clock).Time && j.isAheadOf(between, later)
	})
}
