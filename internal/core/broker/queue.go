package broker

import (
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// pageBytes is the size from which a queue starts another page within one step.
const pageBytes = 16 << 10

// queue is a stored list of items. What one step adds is one page, under one key, and a page is never rewritten.
// So a flood costs a few keys for each step, and only the first page is ever in memory.
type queue struct {
	store *store
	table record.BrokerTable
	owner uint64

	// The stored pages are numbered from first up to next, and offset bytes of the first are used up.
	first, next uint64
	offset      int
	count       int
	weight      int64

	// head is the first page if that has been read, and tail the page that is not stored yet.
	head, tail []byte
}

func (q *queue) push(it *item) {
	q.store.hold(it)
	before := len(q.tail)
	q.tail, q.count, q.weight = it.append(q.tail), q.count+1, q.weight+int64(it.weight())
	if q.store.effort += len(q.tail) - before; len(q.tail) >= pageBytes {
		q.seal()
	}
}

// seal stores the tail.
func (q *queue) seal() {
	if len(q.tail) > 0 {
		q.store.insert(q.table, pairKey(q.owner, q.next), q.tail)
		q.next, q.tail = q.next+1, nil
	}
}

// front returns the first item of a queue that is not empty, and what follows it on its page.
func (q *queue) front() (it item, rest []byte) {
	if q.head == nil {
		if q.first == q.next {
			q.seal()
		}
		q.head = q.store.need(q.table, pairKey(q.owner, q.first))
	}
	return q.store.readItem(q.head[min(q.offset, len(q.head)):]) // a failed read gives no page
}

// pop removes the first item, and releases its message.
func (q *queue) pop() {
	it, rest := q.front()
	q.store.release(&it)
	q.count, q.weight, q.offset = q.count-1, q.weight-int64(it.weight()), len(q.head)-len(rest)
	if len(rest) == 0 {
		q.store.remove(q.table, pairKey(q.owner, q.first), len(q.head))
		q.first, q.offset, q.head = q.first+1, 0, nil
	}
}

func (q *queue) appendPage(items []item, number uint64, offset int) []item {
	page := q.store.need(q.table, pairKey(q.owner, number))
	for rest := page[min(offset, len(page)):]; len(rest) > 0; {
		var it item
		it, rest = q.store.readItem(rest)
		items = append(items, it)
	}
	return items
}

// all reads every item, and so is only for a queue that is short.
func (q *queue) all() []item { return q.upTo(q.count) }

// upTo reads the first pages, until it has so many items.
func (q *queue) upTo(count int) []item {
	q.seal()
	items := make([]item, 0, min(count, q.count))
	for n, offset := q.first, q.offset; n < q.next && len(items) < count; n, offset = n+1, 0 {
		items = q.appendPage(items, n, offset)
	}
	return items
}

// lastPage returns the newest items and their weight, unless they are on the first page.
func (q *queue) lastPage() (items []item, weight int64) {
	if q.seal(); q.first+1 < q.next {
		items = q.appendPage(nil, q.next-1, 0)
	}
	for i := range items {
		weight += int64(items[i].weight())
	}
	return items, weight
}

// cutLastPage removes what lastPage has returned. Nothing may be pushed afterwards, since a page's key is written only once.
func (q *queue) cutLastPage(items []item) {
	for i := range items {
		q.store.release(&items[i])
		q.count, q.weight = q.count-1, q.weight-int64(items[i].weight())
	}
	q.next--
	q.store.replace(q.table, pairKey(q.owner, q.next), nil)
}

// appendPlace seals the queue, and encodes where it stands.
func (q *queue) appendPlace(dst []byte) []byte {
	q.seal()
	return wire.AppendUints(dst, q.first, q.next, uint64(q.offset), uint64(q.count), uint64(q.weight))
}

func (q *queue) readPlace(r *wire.Reader) {
	q.first, q.next, q.offset, q.count, q.weight = r.Uint(), r.Uint(), r.Small(), r.Small(), int64(r.Uint())
}
