package kinds

import (
	"time"

	"github.com/hearthnet/bodyline/component"
)

// delay holds values in a queue, stamped with when they are due. Its one timer is for the
// oldest, so values leave in order and a long queue costs no memory.
type delay struct{ wait, spacing time.Duration }

func buildDelay(b component.Builder) component.Processor {
	of := b.From()
	b.Port("", of)
	b.State(queueType(of))
	d := delay{spacing: positiveOr[time.Duration](b, "spacing", 0)}
	if d.spacing == 0 || b.Has("for") {
		d.wait = positive[time.Duration](b, "for")
	}
	return d
}

func (d delay) Process(ctx component.Context, _ int, v component.Value) error {
	q, due := openQueue(ctx, ""), later(ctx.Now(), d.wait)
	if timer, set := ctx.Timer(""); set {
		follow(&q, timer)
	} else {
		arm(&q, due)
	}
	q.push(later(due, time.Duration(-q.skew)), v)
	q.save()
	return nil
}

func (d delay) Wake(ctx component.Context, _ string, timer time.Time) error {
	q, now := openQueue(ctx, ""), ctx.Now()
	if q.length() == 0 {
		return nil
	}
	follow(&q, timer)
	if due := later(q.oldest(), time.Duration(q.skew)); due.After(now) {
		arm(&q, due)
	} else {
		ctx.Emit(0, q.pop())
		// The timer also keeps the spacing, so it is set even if nothing waits.
		if q.length() > 0 || d.spacing > 0 {
			arm(&q, later(now, d.spacing))
		}
	}
	q.save()
	return nil
}

func arm(q *queue, at time.Time) {
	q.armed = at.UnixNano()
	q.ctx.SetTimer("", at)
}

// follow moves the whole queue with its timer, which a correction of the Body's time has moved
// if it is no longer as it was armed.
func follow(q *queue, timer time.Time) {
	if q.armed != 0 {
		q.skew += timer.UnixNano() - q.armed
	}
	q.armed = timer.UnixNano()
}
