package runner

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/keytable"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// Beyond its stored bytes, a cached key costs about cellBytes, and more for each of its registers.
const cellBytes, wordBytes, valueBytes = 72, 8, 32

// State that is more than words is packed between waves, if it takes up to packedBytes so. It is then one
// object, in which the collector need not look. So is any that may have more than quickItems, which takes
// long to build, and many times the memory that it counts for.
const packedBytes = 256

// state is what a unit has of its component's saved state.
type state struct {
	keytable.Table
	// stale holds the stored forms of the cells that are stale, by key.
	stale map[string][]byte
	// The state has had layout earlier types. If any, converter reads them.
	layout    int
	converter *handover.Converter
	// whole is set while the table has every key that exists. It can then drop a deleted key at
	// once, which it last did in the step dropped.
	whole   bool
	dropped uint64
	// aliases is set if state can share memory with the values that it was made from.
	aliases bool
}

func newState(t *component.Type) state {
	if t == nil {
		return state{}
	}
	return state{Table: keytable.Table{Shape: vm.ShapeOf(t)}, aliases: t.HasText()}
}

func (s *state) weight(c *keytable.Cell) int {
	return cellBytes + wordBytes*s.Shape.Words + valueBytes*s.Shape.Values + max(int(c.Stored), int(c.Length))
}

// cached returns the cell of a key that a call uses, or noCell.
func (u *unit) cached(key string) int32 {
	id := u.Lookup(key)
	if id != keytable.NoCell {
		c := u.Cell(id)
		c.Used, c.Seen = true, uint32(u.runner.rounds)
	}
	return id
}

// find brings a key into memory, or notes it as missing and returns noCell.
func (u *unit) find(key string) int32 {
	r := u.runner
	if id := u.cached(key); id != keytable.NoCell {
		return id
	}
	if u.whole {
		return u.remember(key, nil)
	}
	r.work += readSteps
	if stored, ok := r.Link.Read(u.index, key, r.readFloor); ok {
		return u.remember(key, stored)
	}
	r.cache.missing.Add(key)
	return keytable.NoCell
}

// remember caches a key's stored form, which is empty if the key is absent.
func (u *unit) remember(key string, stored []byte) int32 {
	r, id := u.runner, u.Add(key)
	c := u.Cell(id)
	c.Used, c.Seen = true, uint32(r.rounds)
	if len(stored) > 0 && u.instance.State != nil {
		c.Stored, c.Holds = int32(len(key)+len(stored)), keytable.Present
		stored = u.widened(stored)
		if layout, _ := handover.Unmark(stored); u.converter != nil && layout != u.layout || !u.hold(id, stored) {
			if u.stale == nil {
				u.stale = map[string][]byte{}
			}
			c.Holds, u.stale[strings.Clone(key)] = keytable.Stale, bytes.Clone(stored)
		}
	}
	r.cache.bytes += u.weight(c)
	return id
}

// widened brings a stored form into the present layout, if that is quick and succeeds. Otherwise its call will go apart,
// which a kind that takes one key in each call pays for with every value.
func (u *unit) widened(stored []byte) []byte {
	layout, data := handover.Unmark(stored)
	if u.converter == nil || len(data) > quickItems || !u.converter.OnlyWidens(layout) {
		return stored
	}
	v, err := u.converter.Decode(layout, data)
	if err != nil {
		return stored
	}
	wider := u.instance.State.Append(handover.Mark(nil, u.layout), v)
	if u.runner.work += readSteps + len(wider)*quickSteps/quickItems; len(wider) > wordBytes*len(stored)+packedBytes {
		return stored // The cache weighs a cell by what is saved.
	}
	return wider
}

// hold sets a cell's registers from a stored form, and shares no memory with that.
func (s *state) hold(id int32, stored []byte) bool {
	_, data := handover.Unmark(stored)
	registers, c := s.Registers(id), s.Cell(id)
	if s.packs(stored) {
		clear(registers.Values)
		registers.Values[0], c.Holds = value.Bytes(bytes.Clone(data)), keytable.Packed
		return true
	} else if s.aliases {
		data = bytes.Clone(data)
	}
	return registers.Decode(s.Shape.Layout, data, nil)
}

func (s *state) packs(stored []byte) bool {
	return s.Shape.Values > 0 && (len(stored) <= packedBytes || len(stored) > quickItems)
}

// load reads a cell that is not stale. Of a packed one it gives the bytes, which never change.
func (u *unit) load(id int32, arena *value.Arena) (v component.Value, encoded []byte, found bool) {
	switch registers := u.Registers(id); u.Cell(id).Holds {
	case keytable.Present:
		return registers.Get(&u.Shape.Place, arena), nil, true
	case keytable.Packed:
		return v, registers.Values[0].Bytes(), true
	}
	return v, nil, false
}

// unpack builds a packed state, unless it has more than so many items.
func (u *unit) unpack(encoded []byte, arena *value.Arena, items int) (v component.Value, whole bool) {
	v, err := u.instance.State.DecodeWithin(arena, encoded, items)
	if err != nil && (items > value.MaxItems || !errors.Is(err, value.ErrTooManyItems)) {
		u.misread()
	}
	return v, err == nil
}

// convert reads a stale cell's stored form, which may take long. The cell stays so until it is next stored.
func (u *unit) convert(stored []byte) (component.Value, error) {
	layout, data := handover.Unmark(stored)
	if u.converter == nil || layout == u.layout {
		u.misread()
	}
	return u.converter.Decode(layout, data)
}

// misread fails a call. Going on as if the key were absent would give wrong answers.
func (u *unit) misread() {
	panic(fmt.Sprintf("the saved state of %s does not have its type", u.runner.graph.Components[u.index].Name))
}

// appendStored appends the stored form of a cell that calls have changed, which is empty if it is
// absent. The cell lets go of the arena and the messages that its value came from.
func (s *state) appendStored(dst []byte, id int32) []byte {
	registers, start := s.Registers(id), len(dst)
	if s.stale != nil {
		delete(s.stale, s.Key(id))
	}
	if s.Cell(id).Holds == keytable.Absent {
		clear(registers.Values)
		return dst
	}
	if dst = registers.Append(handover.Mark(dst, s.layout), s.Shape.Layout); s.aliases || s.packs(dst[start:]) {
		s.hold(id, dst[start:])
		return dst
	}
	for i, v := range registers.Values {
		registers.Values[i] = v.Keep()
	}
	return dst
}
