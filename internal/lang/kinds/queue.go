package kinds

import (
	"slices"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// pageItems is how many items pack puts under one key, and packedAtOnce how many such pages it makes in one call.
const pageItems, packedAtOnce = 32, 4

// queue is a line of stamped values in saved state. Each has a key of its own, so adding one
// writes only that one, however long the line is. A queue that is often read whole can pack its
// older items into pages.
type queue struct {
	ctx component.Context
	// memory is the call's own, in which keys and short lists cost no allocation.
	memory *vm.Machine
	key    string
	// first and next number the oldest item and the one to come. bytes is their total weight.
	first, next, bytes int64
	// Items with numbers below packed are in pages.
	packed int64
	// gathered is set if a window has yet to emit the items.
	gathered bool
	// spilled, unless nil, is the stamp of the newest item that a sliding window had no room for, while that still belongs in it.
	spilled *component.Stamp
	// savedSpilled is what the state has under spilledKey.
	savedSpilled *component.Stamp
}

// queueType is the state type of a component with queues. It holds either a queue's counts, or a
// run of values and their stamps, of two numbers each, under the number of the last of them.
// The counts are first, next, bytes and packed. A 1 follows if gathered is set.
func queueType(of *component.Type) *component.Type {
	return component.RecordOf(
		component.Field{Name: "numbers", Type: component.ListOf(component.IntType)},
		component.Field{Name: "values", Type: component.ListOf(of)})
}

func openQueue(ctx component.Context, key string) queue {
	q := queue{ctx: ctx, memory: (*vm.Machine)(ctx.Evaluator())}
	q.key = q.memory.Text(func(text []byte) []byte { return append(append(text, ':'), key...) }).Text()
	if state, found := ctx.Load(q.key); found {
		counts := state.Index(0).Items()
		q.first, q.next, q.bytes, q.packed = counts[0].Int(), counts[1].Int(), counts[2].Int(), counts[3].Int()
		q.gathered = len(counts) > 4
		if state, found := ctx.Load(q.spilledKey()); found {
			q.spilled = new(stampOf(state.Index(0).Items()))
			q.savedSpilled = q.spilled
		}
	}
	return q
}

func stampOf(numbers []component.Value) component.Stamp {
	return component.Stamp{Nanos: numbers[0].Int(), Epoch: numbers[1].Int()}
}

func (q *queue) spilledKey() string {
	return q.memory.Text(func(text []byte) []byte { return append(append(text, "spilled"...), q.key...) }).Text()
}

func (q *queue) length() int64 { return q.next - q.first }

func (q *queue) itemKey(n int64) string {
	return q.memory.Text(func(text []byte) []byte { return append(strconv.AppendInt(text, n, 10), q.key...) }).Text()
}

// lastWith returns the number of the last item that is stored together with item n.
func (q *queue) lastWith(n int64) int64 {
	if n < q.packed {
		return n - n%pageItems + pageItems - 1
	}
	return n
}

// run returns item n and those stored after it under the same key. They are missing in a call that the host
// will make again once it has fetched them, or else they are lost, and have been reported so.
func (q *queue) run(n int64) (stamps, values []component.Value) {
	last := q.lastWith(n)
	state, found := q.ctx.Load(q.itemKey(last))
	if !found {
		return nil, nil
	}
	stamps, values = state.Index(0).Items(), state.Index(1).Items()
	gone := len(values) - int(last-n+1)
	return stamps[2*gone:], values[gone:]
}

func (q *queue) store(key string, numbers, values []component.Value) {
	arena := q.memory.Arena
	q.ctx.Store(key, arena.Record(2, func(fields []component.Value) {
		fields[0], fields[1] = arena.ListOf(numbers...), arena.ListOf(values...)
	}))
}

// oldest returns the time of the item that pop would return. One that is missing is long past.
func (q *queue) oldest() time.Time {
	stamps, _ := q.run(q.first)
	if stamps == nil {
		return time.Unix(0, 0)
	}
	return q.ctx.When(stampOf(stamps))
}

// newest spills the older items until the rest are within a weight, or one is left, and lists those.
func (q *queue) newest(most int64) component.Value {
	if q.bytes*weightPerByte <= most {
		if all, whole := q.list(); whole && int64(all.Size())*weightPerByte <= most {
			return all
		}
	}
	return q.weighNewest(most)
}

// list reports whether no item is missing. Otherwise its result is worthless.
func (q *queue) list() (all component.Value, whole bool) {
	all = q.memory.Arena.List(int(q.length()), func(items []component.Value) {
		for n := q.first; n < q.next; n = q.lastWith(n) + 1 {
			_, values := q.run(n)
			items = items[copy(items, values):]
		}
		whole = len(items) == 0
	})
	return all, whole
}

// weighNewest is newest for items that may be too heavy. It weighs them afresh, since a deploy may have widened them.
func (q *queue) weighNewest(most int64) component.Value {
	kept, n := make([]component.Value, 0, q.length()), q.next
	for q.bytes = 0; n > q.first; {
		start := n - 1
		if start < q.packed {
			start = max(q.first, start-start%pageItems)
		}
		_, values := q.run(start)
		for _, v := range slices.Backward(values) {
			weight := weight(v)
			if len(kept) > 0 && q.bytes+weight > most {
				q.spillBefore(n)
				break
			}
			kept, q.bytes, n = append(kept, v), q.bytes+weight, n-1
		}
		n = min(n, start)
	}
	slices.Reverse(kept)
	return component.List(kept...)
}

// spillBefore drops items for want of room, and notes the newest of them.
func (q *queue) spillBefore(n int64) {
	if stamps, _ := q.run(n - 1); stamps != nil {
		q.spilled = new(stampOf(stamps))
	}
	q.dropBefore(n)
}

// dropBefore deletes items without reading them.
func (q *queue) dropBefore(n int64) {
	for ; q.first < n; q.first++ {
		if q.first == q.lastWith(q.first) {
			q.ctx.Delete(q.itemKey(q.first))
		}
	}
}

// weightPerByte is the most weight for each byte of a value's Size, which counts one for each item.
const weightPerByte = maxWindowBytes/value.MaxItems + 2

// weight is a value's size, or more if it has many tiny items, so that a window which is within
// its bytes is also within the limit of items.
func weight(v component.Value) int64 {
	return max(int64(v.Size()), int64(1+v.CountItems())*maxWindowBytes/value.MaxItems+1)
}

func (q *queue) push(at time.Time, v component.Value) { q.pushLate(at, record.Lateness{}, v) }

// pushLate keeps any lateness as further numbers, so it is not for a queue that packs.
func (q *queue) pushLate(at time.Time, late record.Lateness, v component.Value) {
	stamp := q.ctx.Stamp(at)
	numbers := append(make([]component.Value, 0, 2+len(record.LatenessNumbers{})), component.Int(stamp.Nanos), component.Int(stamp.Epoch))
	all, needed := late.Numbers()
	for _, n := range all[:needed] {
		numbers = append(numbers, component.Int(n))
	}
	q.store(q.itemKey(q.next), numbers, []component.Value{v})
	q.next, q.bytes = q.next+1, q.bytes+weight(v)
}

// oldestLate is oldest for a queue that pushLate fills.
func (q *queue) oldestLate() (time.Time, record.Lateness) {
	stamps, _ := q.run(q.first)
	if stamps == nil {
		return q.oldest(), record.Lateness{}
	}
	var all record.LatenessNumbers
	for i := range min(len(stamps)-2, len(all)) {
		all[i] = stamps[2+i].Int()
	}
	stamp, late := stampOf(stamps), record.LatenessOf(all)
	if end, fromBefore := late.End(); fromBefore {
		stamp = component.Stamp{Nanos: end.At, Epoch: int64(end.Epoch)}
	}
	return q.ctx.When(stamp), birthsOf(q.ctx).Spanning(late, stamp)
}

// peek returns the oldest item, unless that is missing.
func (q *queue) peek() (v component.Value, found bool) {
	if _, values := q.run(q.first); len(values) > 0 {
		return values[0], true
	}
	return v, false
}

func (q *queue) pop() (v component.Value, found bool) {
	if v, found = q.peek(); found {
		q.bytes = max(0, q.bytes-weight(v))
	}
	q.dropBefore(q.first + 1)
	return v, found
}

// pack gathers the items of each complete page under one key. So every item is written twice in
// all, where a page that grew with each push would write it many times.
func (q *queue) pack() {
	for pages := 0; pages < packedAtOnce && q.length() >= pageItems; pages++ {
		from := max(q.first, q.packed)
		end, bytes := from-from%pageItems+pageItems, int64(0)
		if end > q.next {
			return
		}
		stamps, values := make([]component.Value, 0, 2*pageItems), make([]component.Value, 0, pageItems)
		for n := from; n < end; n++ {
			stamp, value := q.run(n)
			stamps, values = append(stamps, stamp...), append(values, value...)
		}
		for _, v := range values {
			bytes += weight(v)
		}
		if len(values) < int(end-from) || bytes > maxWindowBytes {
			return // until those have left
		}
		for n := from; n < end-1; n++ {
			q.ctx.Delete(q.itemKey(n))
		}
		q.store(q.itemKey(end-1), stamps, values)
		q.packed = end
	}
}

// moveTo saves the queue under the key of an empty one.
func (q *queue) moveTo(key string) {
	moved := *q
	moved.key, moved.savedSpilled = key, nil
	for n := q.first; n < q.next; n = q.lastWith(n) + 1 {
		if run, found := q.ctx.Load(q.itemKey(q.lastWith(n))); found {
			q.ctx.Store(moved.itemKey(q.lastWith(n)), run)
		}
	}
	q.dropBefore(q.next)
	q.save()
	moved.save()
}

// save must follow any change. An empty queue leaves no state behind.
func (q *queue) save() {
	if q.saveSpilled(); q.length() == 0 {
		q.ctx.Delete(q.key)
		return
	}
	counts := []component.Value{component.Int(q.first), component.Int(q.next), component.Int(q.bytes), component.Int(q.packed), component.Int(1)}
	if !q.gathered {
		counts = counts[:4]
	}
	q.store(q.key, counts, nil)
}

func (q *queue) saveSpilled() {
	if q.length() == 0 || q.gathered {
		q.spilled = nil
	}
	switch q.spilled {
	case q.savedSpilled:
	case nil:
		q.ctx.Delete(q.spilledKey())
	default:
		q.store(q.spilledKey(), []component.Value{component.Int(q.spilled.Nanos), component.Int(q.spilled.Epoch)}, nil)
	}
	q.savedSpilled = q.spilled
}
