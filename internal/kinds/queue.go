package kinds

import (
	"strconv"
	"time"

	"github.com/hearthnet/bodyline/component"
)

// queue is a line of stamped values in saved state. Each has a key of its own, so adding one
// writes only that one, however long the line is.
type queue struct {
	ctx component.Context
	key string
	// first and next number the oldest item and the one to come. bytes is their total size.
	first, next, bytes int64
}

// queueType is the state type of a component with queues: either a queue's counts or one item.
func queueType(of *component.Type) *component.Type {
	item := component.RecordOf(component.Field{Name: "stamp", Type: component.TimeType}, component.Field{Name: "value", Type: of})
	return component.RecordOf(
		component.Field{Name: "counts", Type: component.ListOf(component.IntType)},
		component.Field{Name: "item", Type: component.OptionalOf(item)})
}

func openQueue(ctx component.Context, key string) queue {
	q := queue{ctx: ctx, key: ":" + key}
	if state, found := ctx.Load(q.key); found {
		counts := state.Index(0)
		q.first, q.next, q.bytes = counts.Index(0).Int(), counts.Index(1).Int(), counts.Index(2).Int()
	}
	return q
}

func (q *queue) length() int64 { return q.next - q.first }

func (q *queue) itemKey(n int64) string { return strconv.FormatInt(n, 10) + q.key }

// at returns item i, counting from the oldest. It is missing only in a call that the host will
// abandon, and make again once it has fetched the state.
func (q *queue) at(i int64) (stamp time.Time, v component.Value) {
	if state, found := q.ctx.Load(q.itemKey(q.first + i)); found {
		return state.Index(1).Index(0).Time(), state.Index(1).Index(1)
	}
	return stamp, v
}

func (q *queue) push(stamp time.Time, v component.Value) {
	q.ctx.Store(q.itemKey(q.next), component.Record(component.List(), component.Record(component.Time(stamp), v)))
	q.next, q.bytes = q.next+1, q.bytes+int64(v.Size())
}

func (q *queue) pop() component.Value {
	_, v := q.at(0)
	q.ctx.Delete(q.itemKey(q.first))
	q.first, q.bytes = q.first+1, q.bytes-int64(v.Size())
	return v
}

// save must follow any push or pop. An empty queue leaves no state behind.
func (q *queue) save() {
	if q.length() == 0 {
		q.ctx.Delete(q.key)
		return
	}
	counts := component.List(component.Int(q.first), component.Int(q.next), component.Int(q.bytes))
	q.ctx.Store(q.key, component.Record(counts, component.Value{}))
}
