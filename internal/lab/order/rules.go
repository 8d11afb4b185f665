package order

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// These are the rules of docs/order.md on which call may go first. Each way in which a call may pass another names its rule.

// recentCalls is how far back a call is held against those that do not belong after it.
const recentCalls = 40

// rules is what the program's text says of one component's order.
type rules struct {
	// judged is set if it judges one input by another, or is on the way to one that does.
	judged bool
	// watched is set for a watchdog, and for what is in front of one.
	watched bool
	// guarded is set for a block whose timers a value can move or cancel, and for what is in front of one, up to a join that says "pass".
	guarded bool
	// unseen is set for a wait whose values all go into one further wait.
	unseen bool
	// upstream has the components that can reach it, and sources those of them at which its values begin.
	upstream, sources map[int]bool
}

func (j *Judge) findRules() {
	for c, p := range slices.Backward(j.parts) {
		described := &j.graph.Components[c]
		p.judged = p.judged || described.Compares() || described.Steered
		p.watched = p.watched || described.Kind == "watchdog"
		cancels := p.timed && !described.Untimed && !j.isSource(c) && described.Kind != "delay"
		p.guarded = (p.guarded && described.Edge != shape.Effect || cancels) && described.IfStuck != shape.Pass
		for from := range j.graph.Before(c) {
			before := j.parts[from]
			before.guarded = before.guarded || p.guarded
			before.judged, before.watched = before.judged || p.judged, before.watched || p.watched
		}
	}
	is := func(c int, kinds ...string) bool {
		return slices.Contains(kinds, j.graph.Components[c].Kind) && !j.replay.Instance(c).Live
	}
	nextWaits := j.graph.NextWaits(func(c int) bool { return is(c, "delay", "debounce") })
	for c, p := range j.parts {
		p.unseen = nextWaits[c] != graph.None && is(c, "delay", "debounce", "held", "watchdog")
		p.upstream, p.sources = map[int]bool{}, map[int]bool{}
		for input, link := range j.graph.Components[c].From {
			if from := link.Component; from < c {
				p.upstream[from] = true
				maps.Copy(p.upstream, j.parts[from].upstream)
				if !j.graph.Components[c].IsSetting(input) {
					maps.Copy(p.sources, j.parts[from].sources)
				}
			}
		}
		if j.isSource(c) {
			p.sources[c] = true
		}
	}
}

func (c *call) String() string {
	return fmt.Sprintf("(call %d: %v #%d, tie %x, depth %d, path %x)", c.number, moment(c.Time), c.Seq, c.Tie, c.Depth, c.Path)
}

// ancestry gives a call and its causes, back to where its value began.
func (j *Judge) ancestry(c *call) (calls []*call) {
	for ; c != nil; c = c.cause {
		if calls = append(calls, c); j.closesLoop(c.component) && c.rings || len(calls) > 60 {
			break
		}
	}
	return calls
}

// beginning returns the call at which an ancestry's value began, even if that is too far back to be listed. A busy delay sets each timer from the last.
func (j *Judge) beginning(ancestry []*call) *call {
	c := ancestry[len(ancestry)-1]
	for c.cause != nil && (!j.closesLoop(c.component) || !c.rings) {
		c = c.cause
	}
	return c
}

func (j *Judge) closesLoop(c int) bool {
	return slices.ContainsFunc(j.graph.Components[c].From, func(link shape.Link) bool { return link.Component >= c })
}

// checkOrder holds a call against those that its component has made before.
func (j *Judge) checkOrder(later *call) {
	p := j.parts[later.component]
	if p.follows || j.closesLoop(later.component) { // Nothing waits for the values on their way back.
		return
	}
	// tookLater is set once a value that belongs after later has gone first. aheadSaw is the latest time of those that went ahead of it.
	tookLater, aheadSaw := false, int64(math.MinInt64)
	for i, first := range slices.Backward(p.calls) {
		// A timer goes before any later value that its component takes, which is judged by itself.
		pushed := first.rings && (tookLater || j.wasDueBy(first, aheadSaw))
		if j.isAheadOf(first, later) {
			p.free = true
			if !first.rings {
				aheadSaw = max(aheadSaw, j.clock.Corrected(first.brought.At, first.brought.Epoch))
			} else if !pushed {
				j.checkSkip(first, later)
			}
			continue
		}
		if first.input == later.input || j.replay.Instance(later.component).Paced && first.rings != later.rings { // Its timers only set the pace.
			continue
		}
		origin := first.at(j.clock)
		if origin.Time != first.Time && j.runnersOf[later.first.Epoch] > first.epoch { // An outage has since moved it past what came after.
			break
		}
		belongsAfter := origin.Compare(&later.Origin) > 0
		if belongsAfter && !j.belongedAfter(first, later) {
			continue
		}
		if len(p.calls)-i > recentCalls && new(first.highest.at(j.clock)).Compare(&later.Origin) <= 0 {
			break
		}
		if belongsAfter {
			later.overtaken, p.free = true, true
		}
		if belongsAfter || j.isPastLead(first, later) {
			later.passed = later.passed || slices.ContainsFunc(j.ancestry(first), j.letsPass) || j.hasGoneRound(first, later) || j.wentOnForOthers(first, later)
		}
		if origin.Time == later.Time && !p.judged && first.source() != later.source() { // A case takes them as they were saved.
			p.free, later.overtaken = true, true
		}
		tookLater = tookLater || belongsAfter && !first.rings
		switch rule := j.brokenRule(first, later, belongsAfter, origin.Time == later.Time); {
		case rule == "" || later.shares || pushed:
		case j.wentOnForOthers(first, later):
			later.passed, later.overtaken, p.free = true, true, true
			j.Tally["values that went on for the sake of others"]++
		default:
			j.breach(first, later, "it made", rule)
		}
	}
	if later.overtaken {
		j.Tally["calls that were overtaken"]++
	}
	j.noteSplit(later)
}

// noteSplit marks the rest of a turn in the middle of which a join has taken an older value. By rule 3 that goes between them on all paths.
// A join that a path goes round must finish the turn first, unless the older value was let pass.
func (j *Judge) noteSplit(later *call) {
	calls := j.parts[later.component].calls
	if len(calls) == 0 || later.overtaken {
		return
	}
	last := calls[len(calls)-1]
	between := last.split || last.overtaken && !j.shareATurn(last, later)
	if between && j.shareATurn(last.highest, later) && (last.passed || !j.graph.Bypass(later.component).Bypassed) {
		later.split, later.passed = true, later.passed || last.passed
		j.Tally["turns that a join split"]++
	}
}

// splitOnBoth reports whether a join took two values of one turn in this order, and another between them.
func splitOnBoth(firsts, laters []*call) bool {
	return slices.ContainsFunc(laters, func(c *call) bool {
		return c.split && slices.ContainsFunc(firsts, func(other *call) bool { return other.component == c.component && other.number < c.number })
	})
}

// belongedAfter goes by the clock as the first call was made. A further outage can move the times from before another by more.
func (j *Judge) belongedAfter(first, later *call) bool {
	if len(first.clock.Outages) == len(j.clock.Outages) && len(first.clock.Corrections) == len(j.clock.Corrections) || j.runnersOf[later.first.Epoch] > first.epoch {
		return true
	}
	return isAfter(first.clock, first, later)
}

// isAfter compares two calls by an earlier clock.
func isAfter(clock *view.Clock, a, b *call) bool {
	one, other := a.Origin, b.Origin
	one.Time, other.Time = clock.Corrected(a.first.At, a.first.Epoch), clock.Corrected(b.first.At, b.first.Epoch)
	return one.Compare(&other) > 0
}

func (j *Judge) breach(first, later *call, deed, rule string) {
	j.failf(later.component, "has %v, but %s %v first, though %s", later, deed, first, rule)
}

// source is the component at which a call's value began, or the one that set its timer did.
func (c *call) source() int {
	for c.cause != nil {
		c = c.cause
	}
	return c.component
}

// brokenRule says why first must not have gone before later, or is empty.
func (j *Judge) brokenRule(first, later *call, belongsAfter, sameTime bool) string {
	c, p := later.component, j.parts[later.component]
	firsts, laters := j.ancestry(first), j.ancestry(later)
	stopped := slices.DeleteFunc(slices.Clone(first.stopped), func(s int) bool { return !p.upstream[s] })
	overtakenBefore := slices.ContainsFunc(laters[1:], func(c *call) bool { return c.overtaken })
	if p.judged {
		if belongsAfter && !overtakenBefore && (!first.rings || !sameTime) && !j.isExempt(first, laters) {
			return "it judges one input by another, or leads to a block that does"
		}
		return ""
	}
	parted, otherParted := lastShared(j.carriers(firsts[1:]), j.carriers(laters[1:]))
	if parted != nil && !j.shareATurn(parted, otherParted) && !rang(firsts, parted) && !rang(laters, otherParted) {
		// Paths that meet behind a component keep the order that it chose.
		if parted.number > otherParted.number && !j.mayChangePlaces(firsts, laters) {
			return j.name(parted.component) + " took them the other way round"
		}
		return ""
	}
	if !belongsAfter || j.isExempt(first, laters) {
		return ""
	}
	switch {
	case first.rings && slices.ContainsFunc(stopped, func(s int) bool { return j.servesOthers(first, s) }):
		return ""
	case j.mayChangePlaces(firsts, laters):
		return ""
	case firsts[len(firsts)-1] != laters[len(laters)-1] && slices.ContainsFunc(firsts, func(c *call) bool { return c.rings && j.parts[c.component].live }):
		// What the timers of a block that sees the present emit is from a source of its own.
		return ""
	case first.rings && (sameTime || overtakenBefore):
		return ""
	case first.rings:
		return "a value that was saved before a timer was due goes first"
	case parted != nil && (overtakenOnBoth(firsts[1:], laters[1:]) || splitOnBoth(firsts[1:], laters[1:]) || j.isForcedByAPass(first, laters)):
		return ""
	case parted != nil:
		return "they are paths from one source"
	case sameTime || overtakenBefore:
		return ""
	case j.graph.Components[c].IfStuck == shape.Wait && (len(stopped) > 0 || !j.queuedBehindLead(first, later)):
		return "it was told to wait"
	case p.guarded && j.hasPassedAPause(first, laters):
		return "a pause changes no order on the way to timers"
	case j.graph.Components[c].IfStuck == shape.Pass && !j.graph.Components[c].Twin && len(stopped) == 0 && !j.wasLetBy(c, firsts, laters):
		return "it lets others pass only what is stuck"
	case j.hasWaited(first) && !slices.ContainsFunc(firsts, func(c *call) bool { return len(c.stopped) > 0 }) && !j.stoodBehindLead(first, laters):
		return "values that have waited are taken oldest first"
	}
	return ""
}

// wasLetBy reports whether a join that needs no choice has one of two values from an open join in front, which took it during an outage,
// or if another was skimmed from behind it.
// Such a value has no place among those of other sources, and by rule 3 they go as they arrive.
func (j *Judge) wasLetBy(c int, firsts, laters []*call) bool {
	return !j.graph.Bypass(c).Strict && slices.ContainsFunc(slices.Concat(firsts[1:], laters[1:]), func(made *call) bool {
		return made.skipped || j.graph.Bypass(made.component).Open && len(made.stopped) > 0
	})
}

// servesOthers reports whether a timer may go on for the sake of its block's other sources, while a component in front is stopped.
// If that is only paused, no value may be able to cancel it or a timer further on, unless a join between them says "pass".
func (j *Judge) servesOthers(timer *call, stopped int) bool {
	p := j.parts[timer.component]
	isBetween := func(c int) bool {
		return j.graph.Components[c].IfStuck == shape.Pass && (c == stopped || j.parts[c].upstream[stopped])
	}
	return !p.judged && len(p.sources) > 1 &&
		(!p.guarded || slices.Contains(timer.away, stopped) || slices.ContainsFunc(slices.Collect(maps.Keys(p.upstream)), isBetween))
}

// hasPassedAPause reports whether a value has gone ahead of one with this ancestry that was paused, or that a pause had left behind.
func (j *Judge) hasPassedAPause(first *call, ancestry []*call) bool {
	p := j.parts[first.component]
	if slices.ContainsFunc(first.away, func(c int) bool { return p.upstream[c] }) ||
		slices.ContainsFunc(ancestry[1:], func(c *call) bool { return j.graph.Components[c.component].IfStuck == shape.Pass }) {
		return false
	}
	return slices.ContainsFunc(ancestry[1:], func(made *call) bool {
		for back := range j.Returns {
			if back.Pause == (Pause{first.epoch, made.component}) && ancestry[0].Time < back.At && back.At < first.Time {
				return true
			}
		}
		return slices.Contains(first.stopped, made.component)
	})
}

func (j *Judge) shareATurn(a, b *call) bool {
	one, other := a.at(j.clock), b.at(j.clock)
	return one.Time == other.Time && one.Seq == other.Seq && one.Tie == other.Tie
}

// carriers ends an ancestry where a setting has changed, since that is no source of what goes on from there.
func (j *Judge) carriers(ancestry []*call) []*call {
	for i, c := range ancestry {
		if described := &j.graph.Components[c.component]; c.input != noInput && c.input < len(described.From) && described.IsSetting(c.input) {
			return ancestry[:i+1]
		}
	}
	return ancestry
}

// lastShared returns the last calls that two ancestries have at one component.
func lastShared(a, b []*call) (*call, *call) {
	for _, one := range a {
		for _, other := range b {
			if one.component == other.component {
				return one, other
			}
		}
	}
	return nil, nil
}

// rang reports whether an ancestry has a timer's call after one of its calls.
func rang(ancestry []*call, since *call) bool {
	return slices.ContainsFunc(ancestry[:slices.Index(ancestry, since)], func(c *call) bool { return c.rings })
}

// overtakenOnBoth reports whether a value was overtaken at a component that the other has passed too, which then chose their order.
func overtakenOnBoth(firsts, laters []*call) bool {
	return slices.ContainsFunc(laters, func(c *call) bool {
		return c.overtaken && slices.ContainsFunc(firsts, func(other *call) bool { return other.component == c.component && other != c })
	})
}

// mayChangePlaces reports whether either value has passed another, or been passed, at a join that was told to let that happen.
// Two values of one source may do so only if that is one of the join's.
func (j *Judge) mayChangePlaces(firsts, laters []*call) bool {
	if source := firsts[0].source(); source == laters[0].source() && !j.hasGivenUp(source, firsts[0].component) && !j.hasGivenUp(source, laters[0].component) {
		return false
	}
	if slices.ContainsFunc(slices.Concat(firsts[1:], laters[1:]), func(c *call) bool { return c.passed || j.letsPass(c) }) {
		j.Tally["paths that a join let change places"]++
		return true
	}
	return false
}

// isForcedByAPass reports whether no order could have put a value before first. That is so if a value which was passed, at a component
// that first had gone through ahead of it, follows first on its connection, and goes before this one by the order of a component that both have come through.
func (j *Judge) isForcedByAPass(first *call, laters []*call) bool {
	firsts := j.ancestry(first)[1:]
	passedByFirst := func(c *call) bool {
		return c.passed && slices.ContainsFunc(firsts, func(own *call) bool { return own.component == c.component && own.number < c.number })
	}
	return j.hasGivenUp(first.source(), first.component) && slices.ContainsFunc(j.parts[first.component].calls[first.number+1:], func(between *call) bool {
		ancestry := j.ancestry(between)[1:]
		its, later := lastShared(ancestry, laters[1:])
		return between.input == first.input && its != nil && its.number < later.number && slices.ContainsFunc(ancestry, passedByFirst)
	})
}

// hasGivenUp reports whether a source reaches a component through such a join.
func (j *Judge) hasGivenUp(source, c int) bool {
	for join, p := range j.parts {
		if j.graph.Components[join].IfStuck == shape.Pass && (join == source || p.upstream[source]) && (join == c || j.parts[c].upstream[join]) {
			return true
		}
	}
	return false
}

// letsPass reports whether a call was made at such a join, while a component in front of it was stopped.
func (j *Judge) letsPass(c *call) bool {
	isUpstream := func(stopped int) bool { return j.parts[c.component].upstream[stopped] }
	return j.graph.Components[c.component].IfStuck == shape.Pass && slices.ContainsFunc(c.stopped, isUpstream)
}

// hasGoneRound reports whether a value has gone first while the other was stuck, and both are from sources of such a join in front.
// The first may also share its connection with one, which could not go on otherwise.
func (j *Judge) hasGoneRound(first, later *call) bool {
	beside := []int{first.source()}
	if !first.rings && first.cause != nil {
		beside = slices.AppendSeq(beside, maps.Keys(j.parts[first.cause.component].sources))
	}
	for c := range j.parts[first.component].upstream {
		sources := j.parts[c].sources
		if slices.ContainsFunc(beside, func(s int) bool { return sources[s] }) && sources[later.source()] && j.letsPass(&call{component: c, stopped: first.stopped}) {
			return true
		}
	}
	return false
}

// noteTurn has the rest of a turn at a strict join judged by what was stopped as it began. By rule 1, nothing may come between.
func (j *Judge) noteTurn(made *call) {
	calls := j.parts[made.component].calls
	if !j.graph.Bypass(made.component).Strict {
		return
	}
	for _, last := range slices.Backward(calls) {
		if j.shareATurn(last, made) || last.ahead != nil && j.shareATurn(&call{placed: last.ahead.placed}, made) {
			made.stopped, made.away = union(made.stopped, last.stopped), union(made.away, last.away)
			return
		}
		if !last.passed { // What a join has let others pass can be in front of the rest, on its connection.
			return
		}
	}
}

// isExempt reports whether a call is one of those that do not wait for the value with this ancestry.
func (j *Judge) isExempt(first *call, ancestry []*call) bool {
	p, began := j.parts[first.component], j.beginning(ancestry).component
	// Nothing waits for a clock or a loop that is stopped, or for a start value whose paths never meet.
	if j.parts[began].live && j.parts[began].timed || ancestry[0].Seq == record.BeginSeq && !j.graph.Bypass(began).Tied {
		return slices.Contains(first.stopped, began)
	}
	if first.rings && slices.ContainsFunc(first.stopped, func(s int) bool { return p.upstream[s] && j.passesPause(first, s) }) {
		return true
	}
	// What is stuck in an input without a host holds up only the components where all sources wait, and no watchdog.
	isAway := func(c int) bool { return j.graph.Components[c].Edge == shape.Input && slices.Contains(first.away, c) }
	isCutOff := func(c int) bool {
		sources := slices.Collect(maps.Keys(j.parts[c].sources))
		return len(sources) == 1 && isAway(sources[0])
	}
	// It may also stem from a watchdog's first timer, or from a setting, and have waited with that input's values.
	inInput := isAway(began) || isCutOff(began)
	if n := len(j.carriers(ancestry)); n < len(ancestry) {
		inInput = inInput || isCutOff(ancestry[n-1].component)
	}
	return inInput && j.passesInputs(first.component)
}

// passesInputs reports whether a component goes on while a value is stuck in an input without a host.
func (j *Judge) passesInputs(c int) bool {
	p := j.parts[c]
	return p.watched || !p.judged && j.graph.Components[c].IfStuck != shape.Wait
}
