// Package keytable holds the keys of a component's state that a runner has in memory.
//
// A Table is for one goroutine at a time. A cell's number holds until it is removed, and pointers into
// the Table only until the next key is added.
package keytable

import (
	"encoding/binary"
	"strings"
	"unsafe"

	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

const (
	roomBytes = 24
	// NoCell stands for a key that has none.
	NoCell = -1
	// KeysAhead values have their keys fetched at once.
	KeysAhead = 16
)

// Table is the cached keys of a component's state. Each has a cell, and registers that hold its
// state as a program uses it. Unless that has texts or lists, the collector finds no pointer here.
type Table struct {
	Shape vm.Shape
	// index is open addressing. An entry is a key's hash, and its cell's number plus one.
	index []uint64
	// rows has each cell, and then its words, so that one trip to memory finds both.
	rows   []int64
	Cells  int32
	values []value.Value
	// long holds the keys that do not fit in their cells, and is no longer than it need be.
	long []string
	Free []int32
}

// Cell is one cached key. It may record that the key is absent.
type Cell struct {
	room [roomBytes]byte
	// The cell stays in memory until the step and the shipment that last wrote it are saved.
	Step     uint64
	Shipment uint32
	// Seen is the last round in which a call used the cell.
	Seen uint32
	// Stored is the key's share of the component's bytes as of the last step.
	Stored            int32
	Length            uint16
	Holds             Holding
	Live, Dirty, Used bool
}

// Holding is the form in which a cell has its state.
type Holding uint8

// The forms.
const (
	Absent Holding = iota
	Present
	// Packed state is its stored form, in the first of its Values.
	Packed
	// Stale state is not in registers, since it is in an earlier layout or malformed.
	Stale
)

// Size counts the keys.
func (t *Table) Size() int { return int(t.Cells) - len(t.Free) }

const cellWords = int(unsafe.Sizeof(Cell{})+7) / 8

// Cell returns the one with this number.
func (t *Table) Cell(id int32) *Cell {
	return (*Cell)(unsafe.Pointer(&t.rows[int(id)*(cellWords+t.Shape.Words)]))
}

// Registers returns those of a cell.
func (t *Table) Registers(id int32) vm.Registers {
	words, values := int(id)*(cellWords+t.Shape.Words)+cellWords, int(id)*t.Shape.Values
	return vm.Registers{Words: t.rows[words : words+t.Shape.Words], Values: t.values[values : values+t.Shape.Values]}
}

// Key is valid until the table next changes.
func (t *Table) Key(id int32) string {
	if c := t.Cell(id); c.Length <= roomBytes {
		return wire.View(c.room[:c.Length])
	}
	return t.long[id]
}

// Lookup returns the cell of a key, or NoCell.
func (t *Table) Lookup(key string) int32 {
	if len(t.index) == 0 {
		return NoCell
	}
	word := wire.KeyWord(key)
	hash, mask := wire.HashWord(word), uint32(len(t.index)-1)
	for at := hash & mask; ; at = (at + 1) & mask {
		entry := t.index[at]
		id := int32(entry) - 1
		if entry == 0 {
			return NoCell
		} else if uint32(entry>>32) != hash {
			continue
		}
		if c := t.Cell(id); int(c.Length) == len(key) && (len(key) <= wire.WordBytes && binary.LittleEndian.Uint64(c.room[:]) == word || t.Key(id) == key) {
			return id
		}
	}
}

// HashOf gives the hash of a key, for FetchCells.
func HashOf(key string) uint32 { return wire.HashWord(wire.KeyWord(key)) }

// Add makes an absent cell for a key that has none.
func (t *Table) Add(key string) (id int32) {
	if n := len(t.Free); n > 0 {
		id, t.Free = t.Free[n-1], t.Free[:n-1]
	} else {
		id, t.Cells = t.Cells, t.Cells+1
		t.rows, t.values = append(t.rows, make([]int64, cellWords+t.Shape.Words)...), append(t.values, make([]value.Value, t.Shape.Values)...)
	}
	c := t.Cell(id)
	if *c = (Cell{Length: uint16(len(key)), Live: true}); len(key) <= roomBytes {
		copy(c.room[:], key)
	} else {
		t.long = append(t.long, make([]string, int(t.Cells)-len(t.long))...)
		t.long[id] = strings.Clone(key)
	}
	if old := t.index; 4*t.Size() > 3*len(old) {
		t.index = make([]uint64, max(4, 2*len(old)))
		for _, entry := range old {
			if entry != 0 {
				t.enter(entry)
			}
		}
	}
	t.enter(uint64(HashOf(key))<<32 | uint64(id+1))
	return id
}

func (t *Table) enter(entry uint64) {
	mask := uint32(len(t.index) - 1)
	at := uint32(entry>>32) & mask
	for t.index[at] != 0 {
		at = (at + 1) & mask
	}
	t.index[at] = entry
}

// Remove frees a cell.
func (t *Table) Remove(id int32) {
	mask := uint32(len(t.index) - 1)
	hole := HashOf(t.Key(id)) & mask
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
	if t.Cell(id).Length > roomBytes {
		t.long[id] = ""
	}
	clear(t.Registers(id).Values)
	*t.Cell(id), t.Free = Cell{}, append(t.Free, id)
}

// Tightened returns the same table without its free cells, and so with new numbers.
func (t *Table) Tightened() Table {
	tight := Table{Shape: t.Shape}
	for id := range t.Cells {
		if t.Cell(id).Live {
			to := tight.Add(t.Key(id))
			*tight.Cell(to) = *t.Cell(id)
			copy(tight.Registers(to).Words, t.Registers(id).Words)
			copy(tight.Registers(to).Values, t.Registers(id).Values)
		}
	}
	return tight
}

// FetchCells fetches the first place in the index for each hash, and then the cell that this names.
func (t *Table) FetchCells(hashes []uint32) {
	if len(t.index) == 0 {
		return
	}
	var entries [KeysAhead]uint64
	var lines [2 * KeysAhead]uintptr
	for i, hash := range hashes {
		entries[i] = t.index[hash&uint32(len(t.index)-1)]
	}
	width := cellWords + t.Shape.Words
	for i, entry := range entries[:len(hashes)] {
		row := t.rows[int(max(int32(entry)-1, 0))*width:][:width]
		lines[2*i], lines[2*i+1] = prefetch.Address(&row[0]), prefetch.Address(&row[width-1])
	}
	prefetch.List(lines[:2*len(hashes)]).Fetch()
}

// FetchAll reads the whole table into the processor's cache.
func (t *Table) FetchAll() {
	prefetch.Slice(t.index)
	prefetch.Slice(t.rows)
}
