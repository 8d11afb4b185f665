package runner

import (
	"hash/maphash"
	"strings"
	"unsafe"

	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

const (
	roomBytes = 24
	noCell    = -1
)

// The seed decides only where a key is in an index, which nothing else depends on.
var keySeed = maphash.MakeSeed()

// table is the cached keys of a component's state. Each has a cell, and registers that hold its
// state as a program uses it. Unless that has texts or lists, the collector finds no pointer here.
type table struct {
	shape vm.Shape
	// index is open addressing. An entry is a key's hash, and its cell's number plus one.
	index []uint64
	// rows has each cell, and then its words, so that one trip to memory finds both.
	rows   []int64
	cells  int32
	values []value.Value
	// long holds the keys that do not fit in their cells, and is no longer than it need be.
	long []string
	free []int32
}

// cell is one cached key. It may record that the key is absent.
type cell struct {
	room [roomBytes]byte
	// The cell stays in memory until the step and the shipment that last wrote it are saved.
	step     uint64
	shipment uint32
	// seen is the last round in which a call used the cell.
	seen uint32
	// stored is the key's share of the component's bytes as of the last step.
	stored            int32
	length            uint16
	holds             holding
	live, dirty, used bool
}

type holding uint8

const (
	absent holding = iota
	present
	// packed state is its stored form, in the first of its Values.
	packed
	// stale state is not in registers, since it is in an earlier layout or malformed.
	stale
)

func (t *table) size() int { return int(t.cells) - len(t.free) }

const cellWords = int(unsafe.Sizeof(cell{})+7) / 8

func (t *table) cell(id int32) *cell {
	return (*cell)(unsafe.Pointer(&t.rows[int(id)*(cellWords+t.shape.Words)]))
}

func (t *table) registers(id int32) vm.Registers {
	words, values := int(id)*(cellWords+t.shape.Words)+cellWords, int(id)*t.shape.Values
	return vm.Registers{Words: t.rows[words : words+t.shape.Words], Values: t.values[values : values+t.shape.Values]}
}

// key is valid until the table next changes.
func (t *table) key(id int32) string {
	if c := t.cell(id); c.length <= roomBytes {
		return wire.View(c.room[:c.length])
	}
	return t.long[id]
}

func hashOf(key string) uint32 { return uint32(maphash.String(keySeed, key)) }

func (t *table) lookup(key string) int32 {
	if len(t.index) == 0 {
		return noCell
	}
	hash, mask := hashOf(key), uint32(len(t.index)-1)
	for at := hash & mask; ; at = (at + 1) & mask {
		entry := t.index[at]
		if id := int32(entry) - 1; entry == 0 || uint32(entry>>32) == hash && t.key(id) == key {
			return id
		}
	}
}

// add makes an absent cell for a key that has none.
func (t *table) add(key string) (id int32) {
	if n := len(t.free); n > 0 {
		id, t.free = t.free[n-1], t.free[:n-1]
	} else {
		id, t.cells = t.cells, t.cells+1
		t.rows, t.values = append(t.rows, make([]int64, cellWords+t.shape.Words)...), append(t.values, make([]value.Value, t.shape.Values)...)
	}
	c := t.cell(id)
	if *c = (cell{length: uint16(len(key)), live: true}); len(key) <= roomBytes {
		copy(c.room[:], key)
	} else {
		t.long = append(t.long, make([]string, int(t.cells)-len(t.long))...)
		t.long[id] = strings.Clone(key)
	}
	if old := t.index; 4*t.size() > 3*len(old) {
		t.index = make([]uint64, max(4, 2*len(old)))
		for _, entry := range old {
			if entry != 0 {
				t.enter(entry)
			}
		}
	}
	t.enter(uint64(hashOf(key))<<32 | uint64(id+1))
	return id
}

func (t *table) enter(entry uint64) {
	mask := uint32(len(t.index) - 1)
	at := uint32(entry>>32) & mask
	for t.index[at] != 0 {
		at = (at + 1) & mask
	}
	t.index[at] = entry
}

func (t *table) remove(id int32) {
	mask := uint32(len(t.index) - 1)
	hole := hashOf(t.key(id)) & mask
	for int32(t.index[hole]) != id+1 {
		hole = (hole + 1) & mask
	}
	// Later entries move up, unless that would put them before their own place.
	for at := (hole + 1) & mask; t.index[at] != 0; at = (at + 1) & mask {
		if (at-uint32(t.index[at]>>32))&mask >= (at-hole)&mask {
			t.index[hole], hole = t.index[at], at
		}
	}
	t.index[hole] = 0
	if t.cell(id).length > roomBytes {
		t.long[id] = ""
	}
	clear(t.registers(id).Values)
	*t.cell(id), t.free = cell{}, append(t.free, id)
}

// tightened returns the same table without its free cells, and so with new numbers.
func (t *table) tightened() table {
	tight := table{shape: t.shape}
	for id := range t.cells {
		if t.cell(id).live {
			to := tight.add(t.key(id))
			*tight.cell(to) = *t.cell(id)
			copy(tight.registers(to).Words, t.registers(id).Words)
			copy(tight.registers(to).Values, t.registers(id).Values)
		}
	}
	return tight
}
