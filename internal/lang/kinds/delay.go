package kinds

import (
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// delay holds values in a queue, stamped with when they are due. Its one timer is for the
// oldest, so values leave in order and a long queue costs no memory.
type delay struct {
	wait    wait
	spacing time.Duration
	// marks is set if it keeps the unspacedKey.
	marks bool
}

// unspacedKey is there while the timer keeps no spacing, so that a shorter wait may move it at will. unspacedSince is the first language with it.
const unspacedKey, unspacedSince = "unspaced", 5

// awaitOldest sets the timer when no spacing is under way.
func (d delay) awaitOldest(ctx component.Context, q *queue, due time.Time, late record.Lateness) {
	ctx.SetTimer("", due)
	if _, fromBefore := late.End(); fromBefore { // so that the timer follows the value when the date is set
		birthsOf(ctx).SetLateness("", late)
	}
	if d.marks {
		q.store(unspacedKey, nil, nil)
	}
}

// oldestDue gives the end of the oldest value's wait, if the waits have moved by so much.
func oldestDue(q *queue, by time.Duration) (time.Time, record.Lateness) {
	at, late := q.oldestLate()
	return at.Add(by), late.Longer(by)
}

// movedKey has, while values wait, how much later than their stamps they are due, since the wait has followed a variable.
const movedKey = "moved"

func moved(ctx component.Context) time.Duration {
	if state, found := ctx.Load(movedKey); found {
		return time.Duration(state.Index(0).Index(0).Int())
	}
	return 0
}

func buildDelay(b component.Builder) component.Processor {
	of := b.From()
	b.Port("", of)
	b.State(queueType(of))
	b.Passes()
	d := delay{spacing: positiveOr[time.Duration](b, "spacing", 0)}
	if d.spacing == 0 || b.Has("for") {
		d.wait = readWait(b, "for")
	}
	d.marks = d.spacing > 0 && d.wait.followed != nil && b.Language() >= unspacedSince
	return d
}

// Paces keeps the spacing of a backlog.
func (d delay) Paces() bool { return d.spacing > 0 }

func (d delay) Process(ctx component.Context, _ int, v component.Value) error {
	length, err := d.wait.length(ctx)
	if err != nil {
		return err
	}
	q, due, by := openQueue(ctx, ""), later(ctx.Now(), length), moved(ctx)
	next, set := ctx.Timer("")
	if set && d.spacing > 0 {
		length += d.absorbed(&q, next, due, by)
	}
	late := birthsOf(ctx).Lateness(length, due)
	if !set {
		d.awaitOldest(ctx, &q, due, late)
	}
	q.pushLate(due.Add(-by), late.Longer(-by), v)
	q.save()
	return nil
}

// absorbed is how much sooner a value that is due at a time could have come, and still have left in the same turn.
// That is what has passed of a spacing which is under way until next.
func (d delay) absorbed(q *queue, next, due time.Time, by time.Duration) time.Duration {
	if oldest, _ := oldestDue(q, by); q.length() > 0 && !next.After(oldest) {
		return 0
	}
	if int64(due.Sub(next)/d.spacing) >= q.length() && due.After(next) {
		return 0
	}
	return max(d.spacing-next.Sub(q.ctx.Now()), 0)
}

// Follow moves all the values that wait, and keeps any spacing that may be under way.
func (d delay) Follow(ctx component.Context, before component.Value) error {
	by, err := d.wait.growth(ctx, before)
	q := openQueue(ctx, "")
	if by == 0 || q.length() == 0 {
		return err
	}
	by += moved(ctx)
	q.store(movedKey, []component.Value{component.Int(int64(by))}, nil)
	// What is due by now leaves as part of the change, and so has a place in the order of values. Past a bound, the timer sees to it.
	for bytes, count := int64(0), 0; d.spacing == 0 && bytes < maxWindowBytes && count < endedAtOnce; count++ {
		due, late := oldestDue(&q, by)
		if due.After(ctx.Now()) {
			break
		}
		birthsOf(ctx).Release(late.Longer(ctx.Now().Sub(due)), ctx.Now())
		if v, found := q.pop(); found {
			ctx.Emit(0, v)
			bytes += weight(v)
		}
		if q.save(); q.length() == 0 {
			ctx.Delete(movedKey)
			ctx.CancelTimer("")
			return nil
		}
	}
	spacing := d.spacing
	if _, unspaced := ctx.Load(unspacedKey); unspaced {
		spacing = 0
	}
	next, _ := ctx.Timer("")
	due, _ := oldestDue(&q, by)
	if soonest := later(ctx.Now(), max(due.Sub(ctx.Now()), spacing)); soonest.Before(next) {
		birthsOf(ctx).MoveTimer("", soonest) // One that comes too early sets the next.
	}
	return nil
}

func (d delay) Wake(ctx component.Context, _ string, _ time.Time) error {
	q, now := openQueue(ctx, ""), ctx.Now()
	if q.length() == 0 {
		return nil
	}
	by := moved(ctx)
	due, late := oldestDue(&q, by)
	if due.After(now) {
		d.awaitOldest(ctx, &q, due, late)
		return nil
	}
	// Its turn is when it would have left if no timer had been late.
	b, turn := birthsOf(ctx), due
	if born := b.Born(); born.After(due) {
		turn = born
	}
	late = late.Longer(turn.Sub(due))
	b.Release(late, turn)
	if v, found := q.pop(); found {
		ctx.Emit(0, v)
	}
	// The timer also keeps the spacing, so it is set even if nothing waits.
	if d.spacing > 0 {
		if _, unspaced := ctx.Load(unspacedKey); unspaced {
			ctx.Delete(unspacedKey)
		}
		ctx.SetTimer("", later(now, d.spacing))
		heldUp := now.Sub(turn).Truncate(50 * time.Millisecond) // or each timer's own milliseconds would add up
		b.SetLateness("", late.Spaced(d.spacing, heldUp))
	} else if q.length() > 0 {
		due, late = oldestDue(&q, by)
		d.awaitOldest(ctx, &q, due, late)
	}
	if by != 0 && q.length() == 0 {
		ctx.Delete(movedKey)
	}
	q.save()
	return nil
}
