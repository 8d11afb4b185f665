package kinds

import (
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// A window is emitted as one value, so it cannot outgrow these. One that gathers closes early, and one that slides reports that it is full.
const (
	maxWindowItems = 100_000
	maxWindowBytes = 4 << 20
	// Closing deletes a key for each value, and may name maxDeletedBytes of them. Under a longKey, values share keys.
	maxDeletedBytes, longKey = 16 << 20, 128
	// One call emits at most maxLists, after a deploy has lowered the count.
	maxLists = 10_000
)

// window gathers values into lists, by number, by age or by both.
type window struct {
	count int64
	span  time.Duration // or zero
	// counted is set if the block gives the count. Otherwise that is the most that a window holds.
	counted bool
	// former is set in a program from before version 4.
	former bool
}

func buildWindow(b component.Builder) component.Processor {
	of := b.From()
	w := window{positiveOr[int64](b, "count", maxWindowItems), positiveOr[time.Duration](b, "for", 0), b.Has("count"), device.IsFormer(b)}
	if !b.Has("count") && w.span == 0 {
		b.Fail("", `say how large the window is, with count = 10 or for = "1m"`)
	} else if w.count > maxWindowItems {
		b.Fail("count", "a window holds %d values at most", maxWindowItems)
	}
	b.Port("", component.ListOf(of))
	b.State(queueType(of))
	if component.Optional(b, "sliding", false) {
		sliding := holding{byKeyTimed(b, of, w.slide, w.forget), w.span}
		if w.former {
			return formerSliding{sliding, w}
		}
		return sliding
	}
	gathering := holding{byKeyTimed(b, of, w.gather, w.close), w.span}
	if device.IsFormer(b) {
		return formerGathering{gathering}
	}
	return gathering
}

// holding has a timer for each key's queue, unless its span is zero.
type holding struct {
	timed
	span time.Duration
}

// Holds lets a deploy that adds a span start the timers of the queues that there are.
func (h holding) Holds() (prefix string, span time.Duration) { return ":", h.span }

// MoveKey gives a key's queue to another, unless that has one.
func (holding) MoveKey(ctx component.Context, from, to string) bool {
	q, heir := openQueue(ctx, from), openQueue(ctx, to)
	if q.length() == 0 || heir.length() > 0 {
		return false
	}
	q.moveTo(heir.key)
	return true
}

func (w window) gather(ctx component.Context, key string, v component.Value) error {
	q := openQueue(ctx, key)
	if q.length() > 0 && q.bytes+weight(v) > maxWindowBytes {
		w.drain(&q, q.length())
	}
	if _, set := ctx.Timer(key); w.span > 0 && (q.length() == 0 || !set) {
		ctx.SetTimer(key, ctx.Now().Add(w.span))
	}
	if w.span > 0 {
		holdFor(ctx, key, w.span)
	}
	// A value that fills the window alone leaves at once. If no list can hold it, its own call then fails.
	if q.push(ctx.Now(), v); q.length() >= w.count || q.bytes > maxWindowBytes {
		due := q.length()
		if q.bytes <= maxWindowBytes {
			due -= due % w.count
		}
		if w.drain(&q, due); q.length() == 0 {
			ctx.CancelTimer(key)
		}
	} else if len(key) > longKey {
		q.pack()
	}
	q.gathered = true
	q.save()
	return nil
}

func (w window) close(ctx component.Context, key string) error {
	if q := openQueue(ctx, key); q.length() > 0 {
		if w.drain(&q, q.length()); q.length() > 0 {
			ctx.SetTimer(key, ctx.Now())
		}
		q.save()
	}
	return nil
}

// drain emits so many of a queue's values, as one list unless a deploy has lowered the count.
// It leaves some of them only after a deploy, or if their keys are too many.
func (w window) drain(q *queue, due int64) {
	items, end := make([]component.Value, 0, due), q.first+min(due, maxLists*w.count)
	for bytes, deleted := int64(0), 0; q.first < end && deleted < maxDeletedBytes; q.dropBefore(q.first + 1) {
		if q.first >= q.packed {
			deleted += len(q.key) + 8
		}
		if v, found := q.peek(); found {
			weight := weight(v)
			if bytes += weight; bytes > maxWindowBytes && len(items) > 0 {
				break
			}
			items, q.bytes = append(items, v), max(0, q.bytes-weight)
		}
	}
	if q.length() == 0 {
		q.bytes = 0
	}
	for list := range slices.Chunk(items, int(w.count)) {
		q.ctx.Emit(0, component.List(list...))
	}
}

func (w window) slide(ctx component.Context, key string, v component.Value) error {
	q, marked := w.openSliding(ctx, key)
	// What was gathered before a deploy made the window slide must not leave unseen.
	if q.gathered && (q.length() >= w.count || w.isOld(&q) || q.bytes+weight(v) > maxWindowBytes) {
		w.drain(&q, q.length())
	}
	q.gathered = false
	first, full := q.first, marked || w.former && w.wasFull(&q)
	q.push(ctx.Now(), v)
	if w.evict(&q); full && q.first == first {
		q.spilled = new(ctx.Stamp(q.oldest()))
	}
	if list := q.newest(maxWindowBytes); w.isWhole(&q) {
		q.spilled = nil
		ctx.Emit(0, list)
	} else { // To fail the call would undo the slide, and a window that is full would then never take a value again.
		ctx.Report(fmt.Sprintf("a window holds at most %d values or about %d MiB, so it emitted no list for this value, which still counts in later ones",
			maxWindowItems, maxWindowBytes>>20))
	}
	q.pack()
	q.save()
	if w.span > 0 {
		ctx.SetTimer(key, ctx.Now().Add(w.span))
	}
	return nil
}

// forget frees the state of a key that has had no value for the length of the window.
func (w window) forget(ctx component.Context, key string) error {
	q, _ := w.openSliding(ctx, key)
	if q.gathered {
		return w.close(ctx, key)
	}
	w.evict(&q)
	q.save()
	return nil
}

func (w window) evict(q *queue) {
	for q.length() > 0 && (w.isOld(q) || w.counted && q.length() > w.count) {
		q.pop()
	}
	if q.length() > w.count {
		q.spillBefore(q.next - w.count)
	}
}

// isWhole reports whether all that a sliding window had no room for would have left it by now.
func (w window) isWhole(q *queue) bool {
	return q.spilled == nil || w.counted && q.length() >= w.count || w.span > 0 && q.ctx.Now().Sub(q.ctx.When(*q.spilled)) >= w.span
}

func (w window) isOld(q *queue) bool { return w.span > 0 && q.ctx.Now().Sub(q.oldest()) >= w.span }
