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
	b.Passes()
	d := delay{spacing: positiveOr[time.Duration](b, "spacing", 0)}
	if d.spacing == 0 || b.Has("for") {
		d.wait = positive[time.Duration](b, "for")
	}
	return d
}

// Paces keeps the spacing of a backlog.
func (d delay) Paces() bool { return d.spacing > 0 }

func (d delay) Process(ctx component.Context, _ int, v component.Value) error {
	q, due := openQueue(ctx, ""), later(ctx.Now(), d.wait)
	if _, set := ctx.Timer(""); !set {
		ctx.SetTimer("", due)
	}
	q.pushLate(due, agesOf(ctx).Lateness(), v)
	q.save()
	return nil
}

func (d delay) Wake(ctx component.Context, _ string, _ time.Time) error {
	q, now := openQueue(ctx, ""), ctx.Now()
	if q.length() == 0 {
		return nil
	}
	due := q.oldest()
	if due.After(now) {
		ctx.SetTimer("", due)
		return nil
	}
	// A late timer holds up all that is spaced behind it, but none for longer than it has been due.
	a := agesOf(ctx)
	heldUp := min(a.Lateness(), now.Sub(due))
	a.Backdate(q.lateness() + heldUp - a.Lateness())
	if v, found := q.pop(); found {
		ctx.Emit(0, v)
	}
	// The timer also keeps the spacing, so it is set even if nothing waits.
	if d.spacing > 0 {
		ctx.SetTimer("", later(now, d.spacing))
		a.BackdateTimer("", heldUp.Truncate(time.Second)) // or each timer's own milliseconds would add up
	} else if q.length() > 0 {
		ctx.SetTimer("", q.oldest())
	}
	q.save()
	return nil
}
