package order

import (
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/runner"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

// placed is an origin as of an epoch. It is the place that a case gives, which no join moves.
type placed struct {
	record.Origin
	epoch uint64
	// first is its time as that was first noted.
	first view.Noted
}

func (p placed) at(clock *view.Clock) record.Origin { return p.Corrected(clock, p.epoch) }

// value is one that the machine has made, or that was sent.
type value struct {
	component.Value
	placed
	// from is the call that emitted it, or nil.
	from *call
	// skipped is set once another has been skimmed from behind it.
	skipped bool
}

// call is one that the machine has repeated.
type call struct {
	// number counts the component's calls. input is that of its value, or noInput.
	component, number, input int
	placed
	// cause emitted its value, or set its timer.
	cause *call
	took  component.Value
	// highest is the one of the component's calls up to this that belongs last.
	highest *call
	// shares is set for a timer that has the place of the next value, whose call is then judged for both.
	shares bool
	rings  bool
	// overtaken is set if a call that belongs after it went first, and passed if a join that says "pass" let that one by.
	// split is set if an older value went between it and an earlier call of its turn.
	overtaken, passed, split bool
	// skipped is that of its value.
	skipped bool
	// clock is the Body's, as it was then.
	clock *view.Clock
	// ahead is set if it stems from a timer that did not wait.
	ahead *lead
	// due is that of its timer. brought is the time that its value came with, whatever timers have since done to the component's clock.
	due, brought view.Noted
	// stopped lists the components that were paused or had no host, and away the latter.
	stopped, away []int
	present       int64
	margin        time.Duration
}

const noInput = -1

// part is one component.
type part struct {
	inlets []*inlet
	// follows is set if it has no choices, so that the log's counts tell its calls.
	// untold is set if it has also taken values in the present step without a word, in a chain or by a plan.
	follows, untold bool
	timed, live     bool
	rules
	// leads has those of its calls that went ahead, if it compares or leads to a block that does.
	calls, leads []*call
	// clock is the latest time that a call has seen.
	clock view.Noted
	// branches counts what the calls that share the last one's place have emitted.
	branches int
	// setters has the call that set each timer.
	setters map[string]*call
	handed  []*value
	// compared counts those whose births have been, and called is set if it has had a call since its state was.
	compared int
	called   bool
	// free is set once it has done other than an ordinary case, as the rules allow.
	free bool
}

type inlet struct {
	waiting []*value
	// taken counts the values before the first that waits, and skimmed has the numbers of the later ones that are gone too.
	taken   uint64
	skimmed []uint64
}

func (j *Judge) makeParts() {
	for c, node := range j.graph.Nodes {
		processor := j.replay.Instance(c).Processor
		_, timed := processor.(component.Waker)
		_, begins := processor.(component.Beginner)
		p := &part{follows: node.Ins == 1 && !timed && !begins, timed: timed, live: j.replay.IsLive(c), setters: map[string]*call{}}
		for range node.Ins {
			p.inlets = append(p.inlets, new(inlet))
		}
		p.free = p.live && timed
		j.parts = append(j.parts, p)
	}
	j.findRules()
}

func (j *Judge) findUntold(calls []runner.Testimony) {
	counts := make([]uint64, len(j.parts))
	for _, told := range calls {
		counts[told.Component] += uint64(told.Count)
	}
	for c, p := range j.parts {
		p.untold = p.follows && p.inlets[0].taken+counts[c] != j.log.Cursors[j.graph.Nodes[c].In]
	}
}

// runFollowers takes what the log says that they have taken, as far as it has been made.
func (j *Judge) runFollowers() {
	for c, p := range j.parts {
		for p.untold && len(p.inlets[0].waiting) > 0 && p.inlets[0].taken < j.log.Cursors[j.graph.Nodes[c].In] && j.failure == nil {
			clock := p.clock
			if j.take(runner.Testimony{Component: c, Present: j.log.Time}); j.isPlan { // It hands an output its backlog without a call.
				p.clock = clock
			}
		}
	}
}

func (j *Judge) repeat(told runner.Testimony) {
	switch {
	case told.Count > 0:
		for ; told.Count > 0; told.Count-- {
			j.take(told)
		}
	case told.Timer != nil:
		j.ring(told)
	default:
		j.begin(told)
	}
}

func (j *Judge) newCall(told runner.Testimony, input int, origin record.Origin, first view.Noted) *call {
	made := &call{
		component: told.Component, number: len(j.parts[told.Component].calls), input: input,
		placed: placed{origin, j.runners, first}, stopped: slices.Clone(told.Paused), present: told.Present, margin: told.Margin, clock: j.clock,
	}
	for c, host := range j.plan.Placement {
		if host == 0 {
			made.stopped, made.away = append(made.stopped, c), append(made.away, c)
		}
	}
	j.everStopped, j.everAway = union(j.everStopped, made.stopped), union(j.everAway, made.away)
	return made
}

func union(all, more []int) []int {
	for _, c := range more {
		if !slices.Contains(all, c) {
			all = append(all, c)
		}
	}
	return all
}

func (j *Judge) clockOf(p *part) int64 { return j.log.Corrected(p.clock) }

func (j *Judge) take(told runner.Testimony) {
	c, p := told.Component, j.parts[told.Component]
	in := p.inlets[told.Input]
	v := j.next(told, in)
	if v == nil {
		j.failf(c, "takes a value of its input %d that a case has not made, or that it has taken before", told.Input)
		return
	}
	made := j.newCall(told, told.Input, v.at(j.clock), v.first)
	made.brought = view.Noted{At: made.Now, Epoch: j.runners}
	made.skipped, made.took, made.cause, made.Now = v.skipped, v.Value, v.from, max(made.Now, j.clockOf(p))
	if v.from != nil {
		made.ahead = v.from.ahead
	}
	if born := told.Origin.Birth; born.At == made.Birth.At && j.runnersOf[born.Epoch] == j.runnersOf[made.Birth.Epoch] {
		made.Birth.Epoch = born.Epoch // Epochs that share their runners have the same time.
	}
	j.noteTurn(made)
	j.noteReentry(made)
	now := j.checkValueTime(made, told)
	input := told.Input
	if input == len(j.graph.Components[c].From) {
		input = component.Inbox
	}
	j.make(made, trial.Call{Input: input, Value: &v.Value, Now: now, Margin: told.Margin})
}

func (j *Judge) ring(told runner.Testimony) {
	c, p := told.Component, j.parts[told.Component]
	timers := j.replay.Timers(c)
	if len(timers) == 0 || timers[0].Name != *told.Timer {
		j.failf(c, "fires the timer %q, but a case has %+v", *told.Timer, timers)
		return
	}
	t, place := timers[0], told.Origin
	if told.Origin = place.Due(); place.IsAhead() { // It may share that place with a value.
		told.Origin.Depth = place.Depth - told.Origin.Ahead(place.Turn()).Depth
		if p.live && told.Origin.Time > t.Due { // That is the place of its return, which noteReturn judges.
			told.Origin.Time = j.timeOfPlace(c, t, j.runners)
		}
	}
	made := j.newCall(told, noInput, j.placeOfTimer(c, t, told), t.Noted)
	made.cause, made.rings, made.Now = p.setters[t.Name], true, told.Origin.Now
	made.due = view.Noted{At: t.Due, Epoch: j.runners}
	// Once the date is set, calls from after an outage can have moved past a timer from before it.
	made.overtaken = made.Time > t.Due && made.Carried.Epoch != 0
	ended, late := made.Noted(j.runners), t.Late.Spanning(j.clock, t.Noted)
	if p.live && !j.replay.Instance(c).Paced {
		ended, late = view.Noted{At: made.Now, Epoch: j.runners}, t.Late
	} else if own := j.timeOfPlace(c, t, j.runners); own > made.Time || p.live && place.IsPassing() { // It has the place of a value.
		ended = view.Noted{At: own, Epoch: j.runners}
	}
	made.Birth = late.Birth(ended)
	made.Origin = made.Dated(j.clock)
	made.first = made.Noted(j.runners)
	j.checkTimerTime(made, t, told)
	if j.shareNextPlace(made, t, told, place.IsAhead()); place.IsAhead() {
		j.noteAhead(made, place.Turn().Origin())
		j.noteReturn(made, place.Due().Time)
	}
	j.Tally["timers"]++
	j.make(made, trial.Call{Timer: &t, Now: told.Now, Margin: told.Margin})
}

// placeOfTimer is by when it is due, and then by its component. One that was overdue as it was set follows what set it.
func (j *Judge) placeOfTimer(c int, t trial.Timer, told runner.Testimony) record.Origin {
	p := j.parts[c]
	origin := record.Origin{Time: t.Due, Seq: record.TimerSeq, Tie: uint64(c) << 32}
	if p.live { // Its host's clock has placed it.
		origin.Time = told.Origin.Time
	}
	if len(p.calls) > 0 {
		last := p.calls[len(p.calls)-1].at(j.clock)
		wasOverdue := p.live && origin.Time == last.Time && told.Origin.Depth == 0 && told.Origin.Compare(&origin) < 0 // by that clock
		if origin.Compare(&last) <= 0 || wasOverdue {
			if origin = origin.Behind(&last); last.Seq < 0 {
				origin.Tie = last.TieBehind(c)
			}
		}
	}
	// One that a step has left overdue may follow all that other components took before the plan, and before it was due by the former time.
	turn, by := told.Origin.Turn().Origin(), j.steppedPast(t)
	if by > 0 && told.Origin.Depth == 0 && turn.Compare(&origin) > 0 && turn.Time <= min(j.planned, t.Due+by) {
		return turn
	}
	return origin
}

// steppedPast is how far the time has stepped forward without a timer, since that is from before an outage.
func (j *Judge) steppedPast(t trial.Timer) (by int64) {
	noted := t.Noted
	if end, fromBefore := t.Late.End(); fromBefore {
		noted = end
	}
	for _, step := range j.clock.Corrections {
		if noted.Epoch < step.First {
			by += max(step.By, 0)
		}
	}
	return by
}

// timeOfPlace is when a timer is due. A block that sees the present places it earlier, by the margin of the host that set it,
// if that was since an epoch. Runners forget that margin at a plan, but the leader does not.
func (j *Judge) timeOfPlace(c int, t trial.Timer, since uint64) int64 {
	if setter := j.parts[c].setters[t.Name]; j.parts[c].live && setter != nil && setter.epoch >= since {
		return t.Due - int64(setter.margin)
	}
	return t.Due
}

// shareNextPlace follows a timer that has gone before an earlier value, since that value sees a time at which the timer is due.
// If that place is ahead of a turn, so is the value.
func (j *Judge) shareNextPlace(made *call, t trial.Timer, told runner.Testimony, isAhead bool) {
	p := j.parts[made.component]
	if told.Origin.Depth == 0 && told.Origin.Seq != 0 {
		return
	}
	// An earlier value may be parked, so the run says whose place it is, unless a join has moved that.
	isNamed := func(in *inlet) bool {
		return len(in.waiting) > 0 && new(in.waiting[0].at(j.clock)).SharesTurn(&told.Origin)
	}
	named := slices.ContainsFunc(p.inlets, isNamed)
	for _, in := range p.inlets {
		if len(in.waiting) == 0 || named && !isNamed(in) || isAhead && (in.waiting[0].from == nil || in.waiting[0].from.ahead == nil) {
			continue
		}
		next := in.waiting[0].at(j.clock)
		isDue := p.live || max(next.Now, j.clockOf(p)) >= t.Due
		if isDue && (told.Origin.Depth > 0 || next.Time == told.Origin.Time) && next.Compare(&made.Origin) < 0 {
			next.Now, next.Birth = made.Now, made.Birth
			made.Origin, made.first, made.cause, made.shares, p.free = next, in.waiting[0].first, in.waiting[0].from, true, true
		}
	}
}

func (j *Judge) begin(told runner.Testimony) {
	p, before := j.parts[told.Component], j.replay.Timers(told.Component)
	made := j.newCall(told, noInput, told.Origin, view.Noted{At: told.Origin.Time, Epoch: j.runners})
	j.make(made, trial.Call{Now: told.Now})
	if made.number == 0 && len(j.replay.Timers(told.Component)) > len(before) && !p.live {
		p.clock = view.Noted{At: made.Now, Epoch: j.runners}
	}
}

// make has the machine make a call, and passes on what that emits.
func (j *Judge) make(made *call, what trial.Call) {
	c, p := made.component, j.parts[made.component]
	what.Component, what.Birth = c, made.Birth
	j.traceCall(made, what)
	if n := len(p.calls); n == 0 || new(p.calls[n-1].at(j.clock)).Compare(&made.Origin) != 0 {
		p.branches = 0
	}
	if made.Seq != record.BeginSeq || what.Value != nil {
		j.checkOrder(made)
		j.checkRivals(made)
		if made.highest = made; len(p.calls) > 0 {
			if highest := p.calls[len(p.calls)-1].highest; new(highest.at(j.clock)).Compare(&made.Origin) > 0 {
				made.highest = highest
			}
		}
		p.calls = append(p.calls, made)
	}
	if made.Seq != record.BeginSeq {
		p.clock = view.Noted{At: made.Now, Epoch: j.runners}
	}
	var before []trial.Timer
	if p.called = true; p.timed {
		before = j.replay.Timers(c)
	}
	emissions, err := j.replay.Make(what)
	if err != nil {
		j.failf(c, "fails in a case: %v", err)
	}
	if p.timed {
		j.noteSetters(made, before)
	}
	for _, e := range emissions {
		origin := made.Step(p.branches)
		origin.Birth, p.branches, j.latestMade = e.Birth, p.branches+1, max(j.latestMade, origin.Now)
		j.pass(e, origin, made)
	}
	j.Tally["calls"]++
}

func (j *Judge) noteSetters(made *call, before []trial.Timer) {
	p, now := j.parts[made.component], j.replay.Timers(made.component)
	maps.DeleteFunc(p.setters, func(name string, _ *call) bool {
		return !slices.ContainsFunc(now, func(t trial.Timer) bool { return t.Name == name })
	})
	for _, t := range now {
		if !slices.Contains(before, t) {
			p.setters[t.Name] = made
			p.free = p.free || made.rings && made.Now != made.Time // It may count from when the last was seen.
		}
	}
}

func (j *Judge) pass(e trial.Emission, origin record.Origin, from *call) {
	if p := j.parts[from.component]; e.Port < 0 {
		p.handed = append(p.handed, &value{Value: e.Value, placed: placed{origin, j.runners, from.first}, from: from})
		return
	}
	for _, edge := range j.graph.Streams[j.graph.Nodes[from.component].Out+e.Port].Readers {
		reader := j.graph.Edges[edge].Reader
		in := j.parts[reader].inlets[edge-j.graph.Nodes[reader].In]
		in.waiting = append(in.waiting, &value{Value: e.Value, placed: placed{origin.Step(j.graph.BranchOf(edge)), j.runners, from.first}, from: from})
	}
}

func (j *Judge) traceCall(made *call, what trial.Call) {
	var deed any = "begins"
	if what.Timer != nil {
		deed = []any{"rings", what.Timer.Name, moment(what.Timer.Due)}
	} else if from := j.graph.Components[made.component].From; what.Value != nil && made.input < len(from) {
		of := j.replay.Instance(from[made.input].Component).Ports[from[made.input].Port]
		deed = []any{"takes", lazy(func() string { return of.Format(*what.Value) }), "from", j.name(from[made.input].Component)}
	} else if what.Value != nil {
		deed = []any{"takes", what.Value.Int()}
	}
	j.Trace(j.name(made.component), deed, lazy(made.String), "sees", moment(what.Now), "at", moment(made.present), "stopped", made.stopped)
}

// lazy is a text that is made only if it is printed.
type lazy func() string

func (l lazy) String() string {
	text := l()
	return text[:min(len(text), 80)]
}

// isSource reports whether values begin at a component.
func (j *Judge) isSource(c int) bool {
	for range j.graph.Before(c) {
		return j.graph.Nodes[c].Inbox != graph.None && j.graph.Components[c].Edge != shape.Effect
	}
	return true
}
