package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/shield"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/shown"
)

// resultOverhead is about what a result takes in a request, beyond its own bytes.
const resultOverhead = 5

// causeBytes bounds the text of an error, which may quote all that a device has said.
const causeBytes = 4 << 10

func clipped(cause error) string {
	text := cause.Error()
	return strings.ToValidUTF8(text[:min(len(text), causeBytes)], "\ufffd")
}

// round is consecutive actions under one claim, performed off the loop. While it runs, the loop
// only reads tasks and current, and sets renewed and halt.
type round struct {
	tenure
	tasks  []task
	acting actingSite
	// No action begins once clock reads expires, or halt is set.
	clock   func() time.Duration
	expires time.Duration
	halt    atomic.Bool
	// renewed is when the newest claim expires. An action that has begun may go on until then.
	renewed atomic.Int64
	// current is the action that is under way, if any.
	current atomic.Pointer[underWay]
	// view is the newest when the round began.
	view *view.View
	// bodyTime was the Body's time when clock read began, after the corrections in bodyClock.
	began     time.Duration
	bodyTime  time.Time
	bodyClock view.Clock

	// outcomes has an entry for each task that needs no more attempts. If obstacle is set, it
	// says why the next task does.
	outcomes []outcome
	obstacle error
	// early has those of later tasks, from this round or one before, which overlapped one that must be tried again.
	early map[uint64]outcome
	took  time.Duration
	// restUntil is when the device takes actions again, and tried is the effect's. They change only between groups.
	restUntil time.Duration
	tried     uint64
	// latest is the first value of the latest group that may have taken effect. If the round outlasts its lease, so is overran.
	latest, overran uint64
}

// outcome is what became of one value.
type outcome struct {
	seq uint64
	// unsure is set if the action may or may not have happened.
	unsure  bool
	results [][]byte
	failure *record.Failure
	// kept is set for an early one that the ledger has.
	kept bool
}

func (o outcome) size() int {
	size := 0
	if o.failure != nil {
		size = o.failure.Size()
	}
	for _, result := range o.results {
		size += len(result) + resultOverhead
	}
	return size
}

func (r *round) perform(ctx context.Context) {
	start := r.clock()
	for group := range slices.Chunk(r.tasks, r.width()) {
		if !r.performTogether(ctx, group) {
			break
		}
	}
	r.took = r.clock() - start // without the flush, which a smaller window would not shorten
	if r.flush(ctx); r.clock() >= time.Duration(r.renewed.Load()) {
		r.overran = r.latest
	}
	r.current.Store(nil)
}

// width is how many of a tenure's actions may be under way at once.
func (t *tenure) width() int {
	if overlapper, ok := t.instance.Effect.(component.Overlapper); ok {
		return min(max(overlapper.Parallel(), 1), component.MaxParallel)
	}
	return 1
}

// attempted is the outcome of an attempt, if it has one, or else any obstacle.
type attempted struct {
	outcome
	over bool
	// begun is set if the effect was called, and effective if the device may have acted.
	begun, effective bool
	obstacle         error
	// restUntil is set if the device has asked for a pause.
	restUntil time.Duration
}

// performTogether attempts some tasks at once, and reports whether none must wait for another round.
func (r *round) performTogether(ctx context.Context, group []task) bool {
	var others []chan attempted
	for _, t := range group[1:] {
		result := make(chan attempted, 1)
		if others = append(others, result); r.early[t.seq].seq == 0 {
			go func() { result <- r.attempt(ctx, t) }()
		}
	}
	began, unbroken, restUntil, tried := r.clock(), true, r.restUntil, r.tried
	var effective uint64
	for i, t := range group {
		r.current.Store(&underWay{t.seq, began})
		var a attempted
		switch a.outcome, a.over = r.early[t.seq]; {
		case a.over:
		case i == 0:
			a = r.attempt(ctx, t)
		default:
			a = <-others[i-1]
		}
		if a.effective {
			effective = cmp.Or(effective, t.seq)
		}
		if a.begun {
			r.latest = effective
		}
		if a.effective && !a.over {
			tried = max(tried, t.seq)
		}
		switch restUntil = max(restUntil, a.restUntil); {
		case unbroken && a.over:
			r.outcomes = append(r.outcomes, a.outcome)
		case unbroken:
			r.obstacle, unbroken = a.obstacle, false
		case a.over:
			r.early[t.seq] = a.outcome
		}
	}
	r.restUntil, r.tried = restUntil, tried
	return unbroken
}

// attempt acts on one value. It may run beside others.
func (r *round) attempt(ctx context.Context, t task) (a attempted) {
	over := func(o outcome) attempted { return attempted{outcome: o, over: true} }
	if t.skip {
		return over(outcome{seq: t.seq})
	}
	v, err := r.instance.Outbox.Decode(t.value)
	if err != nil {
		return over(r.failed(t, err))
	}
	if r.ancestorMayHaveDone(r.view, t) {
		return over(r.doubted(t, errors.New("the Body that this one was recovered from may have done it")))
	}
	if t.seq <= r.tried && !r.shape.Repeatable {
		return over(r.doubted(t, errors.New("an earlier attempt may have taken effect, and the effect is no longer repeatable")))
	}
	handed, _ := r.bodyClock.Earliest(t.born)
	action := component.Action{
		Value: v, Token: r.token(t), Epoch: r.view.Plan.Epoch, Seq: t.seq, Handed: time.Unix(0, handed), Now: r.now(), Lease: r.leaseFor(t),
	}
	if r.bodyClock.HasOutageSince(t.born.Epoch) {
		action.BeforeOutage = component.Stamp{Nanos: t.born.At, Epoch: int64(t.born.Epoch)}
		if r.bodyClock.CameInThisRun(t.born) {
			action.BeforeOutage.Epoch *= -1
		}
	}
	if err := r.expired(t); err != nil {
		return over(r.givenUp(t, err))
	}

	if wait := r.restUntil - r.clock(); wait > 0 {
		return attempted{obstacle: fmt.Errorf("the server asked for no requests until %s", action.Now.Add(wait).UTC().Round(time.Second).Format(time.RFC3339))}
	}

	// Nothing slow may come between this check and the action.
	if r.halt.Load() || r.clock() >= r.expires {
		return attempted{}
	}
	var results []component.Value
	returned := false
	err = shield.Call(func() (err error) {
		results, err = r.instance.Effect.Act(ctx, &r.acting, action)
		returned = true
		return err
	})

	refused, notDone := errors.Is(err, component.ErrFailed), errors.Is(err, component.ErrNotDone)
	switch {
	case err == nil:
		a = over(r.succeeded(t, results))
	case refused, !returned && r.shape.Repeatable:
		a = over(r.givenUp(t, err))
	case notDone, r.shape.Repeatable && !errors.Is(err, component.ErrInDoubt):
		a.obstacle = err
	default:
		a = over(r.doubted(t, err))
	}
	if pause, ok := errors.AsType[component.RetryAfter](err); ok {
		a.restUntil = r.clock() + min(pause.Wait, component.LongestRetryAfter)
	}
	a.begun, a.effective = true, !refused && !notDone
	return a
}

// ancestorMayHaveDone reports whether a value is from before a recovery or its release, and so goes into doubt without an action.
func (t *tenure) ancestorMayHaveDone(v *view.View, value task) bool {
	return value.seq <= v.Tenures[t.shape.Name].Doubtful || v.Inherited != 0 && value.epoch <= v.Inherited && !t.shape.Repeatable
}

var errLapsed = component.NotDone(errors.New("the lease ran out before the device could be reached"))

// leaseFor gives an action's last check. A value that has expired meanwhile is not done, and its next attempt reports it.
// Once the check has passed, the device may have the action, so only the lease still counts.
func (r *round) leaseFor(t task) func() error {
	var passed atomic.Bool
	return func() error {
		if err := r.lapsed(); err != nil || passed.Load() {
			return err
		}
		if err := r.expired(t); err != nil {
			return component.NotDone(err)
		}
		passed.Store(true)
		return nil
	}
}

func (r *round) lapsed() error {
	if r.halt.Load() || r.clock() >= time.Duration(r.renewed.Load()) {
		return errLapsed
	}
	return nil
}

func (r *round) now() time.Time { return r.bodyTime.Add(r.clock() - r.began) }

// expiry is how long a value may wait, or 0 if there is no limit.
func (t *tenure) expiry() time.Duration {
	if expirer, ok := t.instance.Effect.(component.Expirer); ok {
		return max(expirer.Expiry(), 0)
	}
	return 0
}

func (r *round) expired(t task) error { return r.expiredAt(t, &r.bodyClock, r.now()) }

// expiredAt goes by the greatest age that the value may have.
func (t *tenure) expiredAt(value task, clock *view.Clock, now time.Time) error {
	expiry := t.expiry()
	if expiry == 0 {
		return nil
	}
	born, sure := clock.Earliest(value.born)
	if waited := now.Sub(time.Unix(0, born)); waited > expiry {
		return fmt.Errorf("expired: it waited %v, and its expiry is %v", waited.Round(time.Millisecond), expiry)
	} else if !sure {
		return fmt.Errorf("expired: it waited through an outage whose length no calendar has shown, and its expiry is %v", expiry)
	}
	return nil
}

// token names a value for all time. Its time would not do for the epoch: stored chunks merge and share one.
func (r *round) token(t task) string {
	body := r.view.BodyAt(t.first.Epoch)
	return ident.Sum(fmt.Appendf(nil, "%s %q %d %d", body, cmp.Or(r.Origin, r.shape.Name), t.first.Epoch, t.first.Seq)).String()[:32]
}

func (r *round) succeeded(t task, results []component.Value) outcome {
	o := outcome{seq: t.seq}
	for _, result := range results {
		data, err := encode(r.instance.Inbox, result)
		if err != nil {
			return r.failed(t, fmt.Errorf("the action was done, but its result cannot be saved: %w", err))
		}
		o.results = append(o.results, data)
	}
	// They all go in one request, which would be rejected for ever if it were too large.
	if o.size() > shape.MaxValueBytes+resultOverhead {
		return r.failed(t, fmt.Errorf("the action was done, but its results are over the limit of %d MiB", shape.MaxValueBytes>>20))
	}
	return o
}

func (r *round) failed(t task, cause error) outcome {
	failure := &record.Failure{Component: r.shape.Name, Cause: clipped(cause)}
	failure.Attach(shown.Action(&r.instance, t.value))
	return outcome{seq: t.seq, failure: failure}
}

// givenUp is the outcome of a value whose last attempt certainly had no effect.
func (r *round) givenUp(t task, cause error) outcome {
	if t.seq <= r.tried {
		cause = fmt.Errorf("%.1000s; but an earlier attempt may have taken effect", cause.Error())
	}
	return r.failed(t, cause)
}

func (r *round) doubted(t task, cause error) outcome {
	o := r.failed(t, fmt.Errorf("in doubt: %w", cause))
	o.unsure = true
	return o
}

// encode checks a value that a component built by hand, and returns its binary form.
func encode(inbox *component.Type, v component.Value) ([]byte, error) {
	if inbox == nil {
		return nil, errors.New("the component has no inbox")
	}
	if err := inbox.Check(v); err != nil {
		return nil, err
	}
	data := inbox.Append(nil, v)
	if len(data) > shape.MaxValueBytes {
		return nil, fmt.Errorf("it has %d bytes, and the limit is %d", len(data), shape.MaxValueBytes)
	}
	return data, nil
}
