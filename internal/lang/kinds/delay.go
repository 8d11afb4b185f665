package kinds

import (
	"time"

	"github.com/hearthnet/bodyline/component"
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
func (d delay) awaitOldest(ctx component.Context, q *queue, due time.Time) {
	if ctx.SetTimer("", due); d.marks {
		q.store(unspacedKey, nil, nil)
	}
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
	q, due := openQueue(ctx, ""), later(ctx.Now(), length)
	if _, set := ctx.Timer(""); !set {
		d.awaitOldest(ctx, &q, due)
	}
	a, at := agesOf(ctx), due.Add(-moved(ctx))
	q.pushLate(at, a.Lateness(), a.BornAt(at.Add(-a.Lateness())), v)
	q.save()
	return nil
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
	for bytes, count := int64(0), 0; d.spacing == 0 && !q.oldest().Add(by).After(ctx.Now()) && bytes < maxWindowBytes && count < endedAtOnce; count++ {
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
	if soonest := later(ctx.Now(), max(q.oldest().Add(by).Sub(ctx.Now()), spacing)); soonest.Before(next) {
		ctx.SetTimer("", soonest) // One that comes too early sets the next.
	}
	return nil
}

func (d delay) Wake(ctx component.Context, _ string, _ time.Time) error {
	q, now := openQueue(ctx, ""), ctx.Now()
	if q.length() == 0 {
		return nil
	}
	by := moved(ctx)
	due := q.oldest().Add(by)
	if due.After(now) {
		d.awaitOldest(ctx, &q, due)
		return nil
	}
	// A late timer holds up all that is spaced behind it, but none for longer than it has been due.
	a := agesOf(ctx)
	heldUp := min(a.Lateness(), now.Sub(due))
	if late, born := q.lateness(); born.Epoch == 0 {
		a.Backdate(late + heldUp - a.Lateness())
	} else {
		born.Nanos += int64(now.Sub(q.oldest()) - heldUp)
		a.AgeFrom(born)
	}
	if v, found := q.pop(); found {
		ctx.Emit(0, v)
	}
	// The timer also keeps the spacing, so it is set even if nothing waits.
	if d.spacing > 0 {
		if _, unspaced := ctx.Load(unspacedKey); unspaced {
			ctx.Delete(unspacedKey)
		}
		ctx.SetTimer("", later(now, d.spacing))
		a.BackdateTimer("", heldUp.Truncate(time.Second)) // or each timer's own milliseconds would add up
	} else if q.length() > 0 {
		ctx.SetTimer("", q.oldest().Add(by))
	}
	if by != 0 && q.length() == 0 {
		ctx.Delete(movedKey)
	}
	q.save()
	return nil
}
