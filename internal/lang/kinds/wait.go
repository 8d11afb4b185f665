package kinds

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// longestWait bounds a wait that follows a variable, so that moving a timer cannot overflow.
const longestWait = 100 * 365 * day

// wait is a duration that is a constant, or else follows variables.
type wait struct {
	constant time.Duration
	followed *component.Expr
	// pages is set if it may move its timers in several calls.
	pages bool
}

func readWait(b component.Builder, attribute string) wait {
	variables := b.(device.Variables)
	if !variables.NamesVariable(attribute) {
		return wait{constant: positive[time.Duration](b, attribute)}
	}
	followed, _ := variables.Follow(attribute, nil)
	if of := followed.Type(); !of.Equal(component.DurationType) {
		b.Fail(attribute, "this is %s, not a duration; give the variable type = duration", of)
	}
	return wait{followed: followed, pages: b.Language() >= pagedSince}
}

// length returns the wait as it is now.
func (w wait) length(ctx component.Context) (time.Duration, error) {
	if w.followed == nil {
		return w.constant, nil
	}
	return w.lengthWith(device.MomentOf(ctx).Variables)
}

// lengthWith takes a negative duration for none.
func (w wait) lengthWith(variables component.Value) (time.Duration, error) {
	d, err := expr.Moment{Variables: variables}.Eval(w.followed)
	return min(max(d.Duration(), 0), longestWait), err
}

// start sets a timer for the end of the wait.
func (w wait) start(ctx component.Context, timer string) error {
	d, err := w.length(ctx)
	if err == nil {
		ctx.SetTimer(timer, ctx.Now().Add(d))
	}
	return err
}

// hold says that the call's value waits for a timer that start has set.
func (w wait) hold(ctx component.Context, timer string) {
	if d, err := w.length(ctx); err == nil {
		holdFor(ctx, timer, d)
	}
}

// growth returns how much longer the wait is than it was with the variables before.
func (w wait) growth(ctx component.Context, before component.Value) (time.Duration, error) {
	if w.followed == nil || before.IsNull() {
		return 0, nil
	}
	is, err := w.length(ctx)
	if err != nil {
		return 0, err
	}
	was, err := w.lengthWith(before)
	if err != nil {
		return 0, fmt.Errorf("the waits under way keep their ends, since their length is not known: %w", err)
	}
	return is - was, nil
}

// endedAtOnce bounds the waits that one change of a variable ends itself. Timers end any others.
const endedAtOnce = 100

// move moves the end of every wait that is under way. Those that would be over by now end as part of the
// change, oldest first, which gives them a place in the order of values.
func (w wait) move(ctx component.Context, before component.Value, waker component.Waker) error {
	by, err := w.growth(ctx, before)
	if by == 0 {
		return err
	}
	timers := timersOf(ctx)
	if w.pages && pageOf(timers) < len(timers) {
		movePage(ctx, timers, 0, by)
		return nil
	}
	type end struct {
		timer string
		left  time.Duration
	}
	var over []end
	for _, timer := range timers {
		if due, set := ctx.Timer(timer); set {
			if left := due.Sub(ctx.Now()) + by; left > 0 {
				birthsOf(ctx).MoveTimer(timer, later(ctx.Now(), left))
			} else {
				over = append(over, end{timer, left})
			}
		}
	}
	slices.SortStableFunc(over, func(a, b end) int { return cmp.Compare(a.left, b.left) })
	for i, ended := range over { // All are due, but a nanosecond apart, since equals would fire by name.
		birthsOf(ctx).MoveTimer(ended.timer, ctx.Now().Add(time.Duration(i+1-len(over))))
	}
	scales := &weighing{Context: ctx}
	for _, ended := range over[:min(len(over), endedAtOnce)] {
		birthsOf(ctx).EndTimer(ended.timer)
		if err := waker.Wake(scales, ended.timer, ctx.Now()); err != nil || scales.emitted >= maxWindowBytes {
			return err
		}
	}
	return nil
}

// weighing is a Context that adds up what is emitted, since one call may emit only so much.
type weighing struct {
	component.Context
	emitted int64
}

func (w *weighing) Emit(port int, v component.Value) {
	w.emitted += weight(v)
	w.Context.Emit(port, v)
}

func (w *weighing) Unwrap() component.Context { return w.Context }

// waiting is timed, where each timer is the end of the same wait.
type waiting struct {
	timed
	wait wait
}

func (w waiting) Follow(ctx component.Context, before component.Value) error {
	return w.wait.move(ctx, before, w)
}
