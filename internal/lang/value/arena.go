package value

import (
	"slices"
	"sync"
	"unsafe"
)

const (
	blockFields = 1024
	// Past maxBlocks, records come from the heap, where those that are dropped can be collected.
	maxBlocks = 256
	// Longer lists, such as a sliding window makes for every value, are cut from up to maxSlabs. See journal/house-shapes.md.
	slabFields, maxSlabs = 32 << 10, 4
)

type block [blockFields]Value

// blocks are shared by all arenas, so that the next one works in memory that is still in the cache.
var blocks = sync.Pool{New: func() any { return new(block) }}

// slabs are shared likewise. Each is empty while it is here.
var slabs = sync.Pool{New: func() any { return new(make([]Value, 0, slabFields)) }}

// Arena is memory for records and lists that all die together, as nearly all those of one round
// do. A value that uses any of it is borrowed, and is void after Reset unless it went through Keep.
// So a value that is made from a part of another's Items must copy that part.
// The nil Arena is the heap.
type Arena struct {
	blocks []*block
	last   *block
	free   int // at the end of last
	slabs  []*[]Value
}

// Record returns a record of count fields, which fill must set. They start as null.
func (a *Arena) Record(count int, fill func(fields []Value)) Value {
	fields, mark := a.take(count)
	fill(fields)
	return collection(head(KindRecord)|mark, fields)
}

// List returns a list of count items, which fill must set.
func (a *Arena) List(count int, fill func(items []Value)) Value {
	items, mark := a.take(count)
	fill(items)
	return collection(head(KindList)|mark, items)
}

// ListOf returns a list of copies of some items.
func (a *Arena) ListOf(items ...Value) Value {
	return a.List(len(items), func(to []Value) { copy(to, items) })
}

func (a *Arena) take(count int) (fields []Value, mark head) {
	if a == nil || count == 0 || count > a.free && !a.grow(count) {
		return a.takeLong(count)
	}
	from := blockFields - a.free
	a.free -= count
	return a.last[from : from+count : from+count], borrowed
}

// takeLong is take for what no block has room for.
func (a *Arena) takeLong(count int) (fields []Value, mark head) {
	if a == nil || count <= blockFields/4 || count > slabFields {
		return make([]Value, count), 0
	}
	at := slices.IndexFunc(a.slabs, func(slab *[]Value) bool { return len(*slab)+count <= slabFields })
	if at < 0 && len(a.slabs) == maxSlabs {
		return make([]Value, count), 0
	} else if at < 0 {
		at, a.slabs = len(a.slabs), append(a.slabs, slabs.Get().(*[]Value))
	}
	slab := a.slabs[at]
	from := len(*slab)
	*slab = (*slab)[:from+count]
	return slices.Clip((*slab)[from:]), borrowed
}

func (a *Arena) grow(count int) bool {
	if count > blockFields/4 || len(a.blocks) == maxBlocks {
		return false
	}
	a.last, a.free = blocks.Get().(*block), blockFields
	a.blocks = append(a.blocks, a.last)
	return true
}

// Reset takes back all the memory.
func (a *Arena) Reset() {
	for _, b := range a.blocks {
		if b == a.last {
			clear(b[:blockFields-a.free])
		} else {
			clear(b[:])
		}
		blocks.Put(b)
	}
	for _, slab := range a.slabs {
		clear(*slab)
		*slab = (*slab)[:0]
		slabs.Put(slab)
	}
	clear(a.blocks)
	*a = Arena{blocks: a.blocks[:0]}
}

// Keep returns v in memory that outlasts any Arena. It copies only the parts that are borrowed.
func (v Value) Keep() Value {
	if v.head&borrowed == 0 {
		return v
	}
	return v.moved()
}

func (v Value) moved() Value {
	items := make([]Value, v.word)
	for i, item := range v.Items() {
		items[i] = item.Keep()
	}
	return Value{data: unsafe.Pointer(unsafe.SliceData(items)), word: v.word, head: v.head &^ borrowed}
}
