package runner

import (
	"cmp"
	"math"
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A unit takes its values and due timers in the order of their origins, and sees the times of those. So its
// answers do not depend on how values were batched, or how long they waited. See journal/order.md.

// tiesSince is the first language whose hosts all keep whole origins where a timer's values are compared with others.
const tiesSince = 5

// standing is a unit's place in the order.
type standing struct {
	// last is the origin of its last call, and clock the latest Now of any.
	last  record.Origin
	clock int64
	// floor is the clock as it was restored, or as present values left it. It is saved until a call has passed it.
	floor int64
	// deployed is when the deploy was that its first call follows.
	deployed int64
	// spent is set if its present values come without another Begin. That of a pairer would bring the deploy's time to its block, ahead of older values.
	spent bool
	// branches counts what it has emitted for last. Timers that go just before a value share its origin.
	branches int
	// live is set if its calls see the present time instead.
	live bool
	// closesLoop is set for the delay of a loop.
	closesLoop bool
	// keepsClock is set if the clock is saved. Any other unit has the times of one stream, which never go back.
	keepsClock bool
	// meets is set where paths from one source meet again. fine is set on the way there, or to where a timer's values are compared.
	meets, fine bool
	// wary is set if its values may have to wait for a component that does not run. Only the leader can tell.
	// waitMayEnd is set while the leader has said that such a wait can end without a further Hold.
	wary, waitMayEnd bool
	// skims is set while an inlet may need a skimmer, or has gaps.
	skims bool
	// judged is set if it joins connections whose values are compared, there or further on, or is bypassed or told to wait.
	judged bool
	// guarded is set for a join that waits for paused values. catchesUp is set from the end of a pause until it has taken all from before that.
	guarded, catchesUp bool
	// mixed is that of its shape.Bypass, and mayOvertake is set while it marks the values of its loose inlets.
	// overtakes is that as of its last choice, which an errand can outlast.
	mixed, mayOvertake, overtakes bool
	// unseen is set if all that its timers emit goes into one further wait, which can so make up for their lateness.
	unseen bool
	// timersUntil, unless nil, is the last origin at which a timer may fire meanwhile.
	timersUntil *record.Origin
	// resume, unless nil, begins the first turn in which anything that is stuck can come out of it.
	resume *record.Origin
	// led is when the latest timer was due from which it has taken anything ahead of a turn, and passed is that for all from here on.
	led, passed int64
	// returned is when the last pause ended for which its timers may have stood still.
	returned int64
	// reached is the latest turn that any component behind it had taken before the plan.
	reached briefing.Reached
	// blocked is set while it waits for something older.
	blocked bool
	// walk is the last that passed here.
	walk uint64
	inquiry
}

// ordering is what a Runner knows of the order.
type ordering struct {
	// now is the time of the present round, planned that of the plan, and down is before the leader's term.
	now, planned int64
	down         briefing.Span
	// seen is the latest time at which a value is known to have been saved.
	seen int64
	// Returned is the last Return of this epoch. The caller sets it before the first Round, and before a Hold that ends a pause.
	Returned briefing.Return
	// fine is that of each component, here or elsewhere.
	fine    []bool
	blocked []*unit
	walks   uint64
	inquiries
}

// findMeetings marks the units where paths from one source meet again, and those before them.
func (r *Runner) findMeetings() {
	meets, fine, judged := r.graph.Meetings(), r.graph.Siblings(), shape.Judged(r.graph.Components)
	timed, starts, guarded := r.graph.Timed(), r.graph.StartsMeet(), r.graph.Guarded()
	for c := len(fine) - 1; c >= 0; c-- {
		// A timer can be due at the very time of another source's value. Times alone would leave each gate to break that tie in its own way.
		// Start values have one time too.
		ties := judged[c] && (r.graph.Nodes[c].Ins > 1 && timed[c] && r.graph.Language >= tiesSince || starts[c] && r.graph.Language >= graph.ChoicesSince)
		for from := range r.graph.Before(c) {
			fine[from] = fine[from] || fine[c] || meets[c] || ties
		}
		if u := r.units[c]; u != nil {
			bypass := r.graph.Bypass(c)
			u.meets, u.fine, u.mixed = meets[c], fine[c], bypass.Mixed
			waits := judged[c] || r.graph.Components[c].IfStuck == shape.Wait
			u.judged = waits && len(u.inlets) > 1 || bypass.Strict || bypass.Open
			u.guarded = guarded != nil && guarded[c] && len(u.inlets) > 1
		}
	}
	r.fine = fine
}

// findUnseen marks the waits whose end nobody can see. See journal/bugs/timers-swap-when-due-together.md.
func (r *Runner) findUnseen() {
	is := func(c int, kinds ...string) bool {
		return slices.Contains(kinds, r.graph.Components[c].Kind) && !r.Instances[c].Live
	}
	// The second must emit nothing as it begins, and the first must set no timer from another, or it would replay a whole absence.
	for c, next := range r.graph.NextWaits(func(c int) bool { return is(c, "delay", "debounce") }) {
		if u := r.units[c]; u != nil {
			u.unseen = next != graph.None && is(c, "delay", "debounce", "held", "watchdog")
		}
	}
}

// timeAt returns the time that a call sees, given the Now of its origin. That is the same on any host.
func (u *unit) timeAt(now, present int64) int64 {
	if u.live || stall.InFuture(now, present) {
		return present
	}
	return now
}

// beginning is the origin of a unit's first call. What that emits ages only from the plan.
func (u *unit) beginning() record.Origin {
	at := u.deployed
	if u.live {
		at = u.runner.planned
	}
	birth := record.Birth{Noted: view.Noted{At: u.runner.planned, Epoch: u.runner.Plan.Epoch}}
	return record.Origin{Time: at, Now: max(at, u.clock), Birth: birth, Seq: record.BeginSeq}.Dated(&u.runner.Clock).Step(u.index)
}

// inTurn returns the origin for what a call emits. A unit may take a newer value before an older one, but
// those after it must keep to the order that it chose. A mixed one moves nothing, since paths that go round it would not follow.
func (u *unit) inTurn(origin record.Origin) record.Origin {
	if !u.fine || origin.Seq == record.BeginSeq && !u.placesStarts() {
		return origin
	}
	if origin.Seq == 0 || u.closesLoop && origin.IsPassing() { // What comes round a loop may have only its time, and a feed would refine that.
		origin.Seq = record.TimerSeq
	}
	if !u.mixed && origin.Compare(&u.last) < 0 && !stall.InFuture(u.last.Time, u.runner.now) {
		if origin.IsAhead() && origin.SharesTurn(&u.last) {
			return u.staysAhead(origin)
		}
		due := origin.Due()
		origin = origin.Behind(&u.last)
		// A join in front may give that turn to another value. Where a path goes round, to leave room for this one would push that value.
		if g := u.runner.graph; g.Language >= graph.ChoicesSince && !g.Bypass(u.index).Bypassed {
			origin.Tie = u.tieAt(u.last.Tie + record.ComponentTies)
		}
		// A timer's value stays ahead of the next turn. In that turn it would be taken for a late one, and in its own it would push others.
		if due.Compare(&origin) > 0 {
			return due.Ahead(origin.Turn())
		}
	}
	return origin
}

// tieAt returns one that is near a number, and that no other component gives.
func (u *unit) tieAt(number uint64) uint64 { return number&^(record.ComponentTies-1) | uint64(u.index) }

// overdueTie has timers that share a time go by when they were due, and then by component.
func (t *timer) overdueTie() uint64 { return t.unit.tieAt(uint64(max(t.order, 0))) }

// placesStarts reports whether the unit is a join that may have let others pass a start value, and so places that as any other.
func (u *unit) placesStarts() bool {
	return u.begun && len(u.inlets) > 1 && u.runner.graph.Language >= graph.ChoicesSince
}

// firstBranch numbers the first value that a call at a new place emits. Only the turn of the last call is saved, so before a plan
// timers may have emitted at this very place. The numbers then go on from above any that they can have had.
func (u *unit) firstBranch(origin *record.Origin) int {
	if u.last.Depth > 0 || origin.Depth == 0 || !origin.SharesTurn(&u.last) {
		return 0
	}
	if _, timed := u.instance.Processor.(component.Waker); timed {
		return int(u.countEmitted())
	}
	return 0
}

func (u *unit) countEmitted() (count uint64) {
	for _, w := range u.outlets {
		count += w.last()
	}
	return count
}

// queue puts an inlet among those that wait, by the origin of its next value, or takes it out if it has none.
func (in *inlet) queue() {
	if in.enter(); in.skimmer != nil {
		in.skimmer.enter()
	}
}

func (in *inlet) enter() {
	u := in.unit
	if in.queued {
		at := slices.Index(u.waiting, in)
		u.waiting = slices.Delete(u.waiting, at, at+1)
	}
	if in.queued = in.available() > 0; !in.queued {
		return
	}
	first := &in.window.runs.From(in.cursor + 1)[0]
	branch, _ := in.branches.At(in.cursor + 1)
	in.head = first.After(in.cursor + 1 - first.First)
	in.forks.Follow(&in.head, branch)
	if in.until != nil && (in.head.Compare(in.until) > 0 || in.until.SharesTurn(&u.last) && u.straggles(&in.head)) || in.hasGaps() && !in.mayTake() {
		in.queued = false
		return
	}
	at, _ := slices.BinarySearchFunc(u.waiting, in, func(a, b *inlet) int { return cmp.Or(a.head.Compare(&b.head), a.edge-b.edge) })
	u.waiting = slices.Insert(u.waiting, at, in)
}

// choice is what a unit takes next: a timer, or else the values of an inlet. With neither, it is its present values.
// Nothing after limit may follow without another choice.
type choice struct {
	timer *timer
	inlet *inlet
	limit record.Origin
}

// choose reports whether the unit has anything that it may take now. If it must wait, it is woken.
func (u *unit) choose() (next choice, any bool) {
	for len(u.waiting) > 0 && u.waiting[0].available() == 0 { // it has moved to a window of its own
		u.waiting[0].queue()
	}
	if u.waitMayEnd && u.hasParked() {
		u.ask()
	}
	if u.yielding && u.presentsAreNext() {
		return next, u.stopYielding()
	}
	r, first := u.runner, record.LastOrigin
	if next.limit = record.LastOrigin; len(u.waiting) > 0 {
		next.inlet, first = u.waiting[0], u.waiting[0].head
	}
	u.overtakes = u.mayOvertake
	beside := u.besidePassing()
	if beside != nil && beside.head.Time < first.Time {
		next.inlet, first = beside, beside.head.Passing()
	}
	if len(u.waiting) > 1 {
		first.Now = stall.NowBefore(&first, &u.waiting[1].head, &r.Clock)
	}
	first.Now = max(first.Now, u.clock)
	if t := u.timerAgainst(&first); t != nil && (next.inlet == nil && !u.isTimerParked() || next.inlet != nil && u.isOverdue(t.order, &first)) {
		if t.firesAt > r.now {
			return next, false
		}
		if next.timer, next.inlet, next.limit = t, nil, first; u.yielding && t.order < u.deployed {
			next.limit.Lower(u.deploy())
		}
		// A timer that only sets the pace waits for nothing, unless its values would so push earlier ones out of their places.
		if first.Lower(u.originOf(t, &u.last)); u.instance.Paced && (!u.fine || r.graph.Language < graph.ChoicesSince) {
			return next, true
		}
	} else if next.inlet == nil {
		return next, false
	} else if len(u.waiting) > 1 {
		next.limit = u.waiting[1].head
	}
	if next.inlet != nil && u.straggles(&first) {
		first = u.finishTurn(&next)
	}
	if next.inlet != nil && next.inlet.leadsToPresents() {
		next.limit.Lower(u.deploy())
	}
	if next.inlet != nil && next.inlet.until != nil {
		next.limit.Lower(*next.inlet.until)
	} else if next.timer != nil && u.timersUntil != nil && !u.isTimerParked() { // One that a value pushes keeps its place.
		next.limit.Lower(*u.timersUntil)
	}
	careful := next.timer != nil || u.judged || u.catchesUp || u.yielding && u.isBehind() || first.Time < max(r.planned, r.now-int64(stall.StaleAfter))
	if u.awaitsTimers(&first, &next.limit) || next.timer != nil && u.awaitsRivals(&first, &next.limit) {
		return next, false
	}
	any = !careful && !u.meets && !u.wary || u.isFirst(&first, &next.limit, careful)
	if any && u.catchesUp && first.Time > u.returned {
		u.catchesUp = false
	}
	if beside != nil && next.inlet == beside {
		next.limit = beside.head
	} else if beside != nil && next.inlet != nil {
		next.limit.Lower(record.Through(beside.head.Time + 1).Passing())
	}
	return next, any
}

// isFirst reports whether nothing can reach the unit that is earlier than first, and lowers limit to what can. Otherwise the unit is woken.
func (u *unit) isFirst(first, limit *record.Origin, careful bool) bool {
	// To wait for the leader to reach a time in the future could take years.
	if len(u.waiting) == len(u.inlets) && !u.wary || stall.InFuture(first.Time, u.runner.now) {
		return true
	}
	coming := u.coming()
	if coming.Compare(first) < 0 {
		u.block()
		return false
	}
	if limit.Lower(coming.Origin); coming.remote || coming.fed && careful || u.wary {
		told := u.toldBound()
		if told.Compare(first) < 0 {
			u.ask()
			return false
		}
		limit.Lower(told)
		u.pause, u.askAt = 0, 0
	}
	return true
}

// isOverdue reports whether a due timer goes before a value.
func (u *unit) isOverdue(order int64, value *record.Origin) bool {
	if u.live {
		return order <= value.Due().Time
	}
	return order <= value.Now
}

// originOf returns the origin of a timer that fires after a call of the origin last.
func (u *unit) originOf(t *timer, last *record.Origin) record.Origin {
	r := u.runner
	origin := record.Origin{Time: t.order, Seq: record.TimerSeq, Tie: uint64(u.index) << 32}
	leavesRoom := !last.IsAhead() && r.graph.Language >= graph.ChoicesSince
	if wasPassed(last) && origin.Compare(last) > 0 { // That call is ahead of this one's own place, and only its birth tells its time.
		last = &record.Origin{Time: r.Clock.Corrected(last.Birth.At, last.Birth.Epoch), Seq: origin.Seq, Tie: origin.Tie}
	} else if last.IsAhead() {
		last = new(last.Due())
	}
	if origin.Compare(last) <= 0 {
		origin = record.Origin{Time: last.Time, Carried: last.Carried, Seq: last.Seq, Tie: last.Tie + 1}
		if last.Seq > 0 { // One value may have left several overdue.
			origin.Tie = max(origin.Tie, t.overdueTie())
		} else if last.Seq < 0 && leavesRoom {
			origin.Tie = last.TieBehind(u.index)
		}
	}
	// A late timer sees the present, unless values that were saved since show that the Body was there meanwhile.
	switch origin.Now = t.order; {
	case u.live:
		origin.Now = max(t.due, r.now-int64(r.Margin))
	case !r.hasValueAfter(t.order, last) && !u.unseen:
		origin.Now = max(t.due, r.now-int64(r.Slack))
	case r.down.From < t.order && t.order < r.down.Until:
		origin.Now = r.down.Until
	}
	return origin
}

// hasValueAfter reports whether a value was saved since a timer was due. If that was before a Return, only what the leader
// then had counts. What this host has seen since depends on the placement, and includes what other late timers have made.
// A timer that follows a call from after the Return was set by that, for a time that had passed.
func (r *Runner) hasValueAfter(due int64, last *record.Origin) bool {
	if max(due, last.Time) < r.Returned.At {
		return due <= r.Returned.Latest
	}
	return due <= r.seen
}

// horizon is the earliest origin that may be on its way to a unit on this host.
type horizon struct {
	record.Origin
	// fed is set if more may come from the leader, and remote if that may be from components that are on another host, or do not run.
	fed, remote bool
}

// coming looks at all that can reach the unit's empty inlets.
func (u *unit) coming() horizon {
	h := horizon{Origin: record.LastOrigin}
	u.runner.walks++
	for i := range u.inlets {
		if in := &u.inlets[i]; !in.queued {
			h.look(in)
		}
	}
	return h
}

func (h *horizon) look(in *inlet) {
	r, w := in.unit.runner, cmp.Or(in.window.shared, in.window)
	r.work += rowSteps
	switch from := w.writer; {
	case r.graph.ClosesLoop(in.edge):
	case in.queued:
		h.Lower(in.head)
	case in.isParked():
		h.remote = true
	case in.cursor < max(w.last(), w.promised):
		h.Origin = record.FirstOrigin // the feed will tell
	case from == nil:
		h.fed, h.remote = true, h.remote || r.graph.Streams[w.stream].Owner != in.unit.index
	case from.walk == r.walks:
	case from.held:
		h.remote = true
	case from.loading || from.instance.Err != nil: // the next plan moves one that could not be built
		h.Origin = record.FirstOrigin
	default:
		from.walk = r.walks
		h.lookAtPresents(from)
		if t := from.dueTimer(); t != nil {
			h.Lower(from.originOf(t, &from.last))
		} else if len(from.pending) > 0 && !from.isTimerParked() { // Another host may be past it already.
			h.Lower(record.Through(max(from.pending[0].order, math.MinInt64+1) - 1))
		}
		for i := range from.inlets {
			h.look(&from.inlets[i])
		}
	}
}

func (u *unit) block() {
	if !u.blocked {
		u.blocked, u.runner.blocked = true, append(u.runner.blocked, u)
	}
}

// unblock follows anything that may have ended a wait for something older.
func (r *Runner) unblock() {
	for _, u := range r.blocked {
		u.blocked = false
		r.wake(u)
	}
	r.blocked = r.blocked[:0]
}
