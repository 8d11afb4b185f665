package kinds

import (
	"time"

	"github.com/hearthnet/bodyline/component"
)

// A window is emitted as one value, so it closes early, or slides, rather than outgrow these.
const (
	maxWindowItems = 100_000
	maxWindowBytes = 4 << 20
)

// window gathers values into lists, by number, by age or by both.
type window struct {
	count int64
	span  time.Duration // or zero
}

func buildWindow(b component.Builder) component.Processor {
	of := b.From()
	w := window{positiveOr[int64](b, "count", maxWindowItems), positiveOr[time.Duration](b, "for", 0)}
	if !b.Has("count") && w.span == 0 {
		b.Fail("", `say how large the window is, with count = 10 or for = "1m"`)
	} else if w.count > maxWindowItems {
		b.Fail("count", "a window holds %d values at most", maxWindowItems)
	}
	b.Port("", component.ListOf(of))
	b.State(queueType(of))
	if component.Optional(b, "sliding", false) {
		return byKeyTimed(b, of, w.slide, w.forget)
	}
	return byKeyTimed(b, of, w.gather, w.close)
}

func (w window) gather(ctx component.Context, key string, v component.Value) error {
	q := openQueue(ctx, key)
	if q.length() > 0 && q.bytes+weight(v) > maxWindowBytes {
		drain(&q)
	}
	if _, set := ctx.Timer(key); w.span > 0 && (q.length() == 0 || !set) {
		ctx.SetTimer(key, ctx.Now().Add(w.span))
	}
	if q.push(ctx.Now(), v); q.length() >= w.count {
		drain(&q)
		ctx.CancelTimer(key)
	}
	q.save()
	return nil
}

func (window) close(ctx component.Context, key string) error {
	if q := openQueue(ctx, key); q.length() > 0 {
		drain(&q)
		q.save()
	}
	return nil
}

// drain empties a queue, and emits its values as one list.
func drain(q *queue) {
	q.ctx.Emit(0, q.memory.Arena.List(int(q.length()), func(items []component.Value) {
		for i := range items {
			items[i] = q.pop()
		}
	}))
}

func (w window) slide(ctx component.Context, key string, v component.Value) error {
	q := openQueue(ctx, key)
	q.push(ctx.Now(), v)
	w.evict(&q)
	q.pack()
	q.save()
	ctx.Emit(0, q.all())
	if w.span > 0 {
		ctx.SetTimer(key, ctx.Now().Add(w.span))
	}
	return nil
}

// forget frees the state of a key that has had no value for the length of the window.
func (w window) forget(ctx component.Context, key string) error {
	q := openQueue(ctx, key)
	w.evict(&q)
	q.save()
	return nil
}

func (w window) evict(q *queue) {
	for q.length() > 0 {
		old := w.span > 0 && q.ctx.Now().Sub(q.oldest()) >= w.span
		if !old && q.length() <= w.count && (q.bytes <= maxWindowBytes || q.length() == 1) {
			break
		}
		q.pop()
	}
}
