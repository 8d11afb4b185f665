package runner

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	// cellOverhead is about what a cached key costs beyond its stored bytes.
	cellOverhead = 192
	// State of up to packedBytes is decoded for each use. Larger state stays decoded.
	packedBytes = 256
	roomBytes   = 48
)

// cell is one cached key of a component's state. It may record that the key is absent.
//
// Most cells are one object, which a call finds in one trip to memory and the collector need not
// look beyond: the key and the stored form are in its own room.
type cell struct {
	room [roomBytes]byte
	content
	// seen is the last round in which a call used the cell.
	seen uint64
	// The cell stays in memory until the step that last wrote it is saved.
	step uint64
	unit *unit
	key  string
	// stored is the key's share of the component's bytes as of the last step.
	stored int32
	// shipments counts the unsaved ones that have written it.
	shipments uint16
	dirty     bool
	used      bool
}

// content is what a call can change in a cell.
type content struct {
	value   component.Value
	present bool
	// packed is set if value is not the state but the bytes of its stored form.
	packed bool
	// stale is set as well if that is in an earlier layout.
	stale bool
}

func newCell(u *unit, key string) *cell {
	c := &cell{unit: u, used: true, seen: u.runner.rounds}
	if len(key) <= roomBytes {
		c.key = value.Bytes(append(c.room[:0], key...)).Text()
	} else {
		c.key = strings.Clone(key)
	}
	return c
}

func (c *cell) weight() int { return cellOverhead + max(int(c.stored), len(c.key)) }

// load fails for a cell in an earlier layout that does not convert. It stays so until it is next stored.
func (c *cell) load(arena *value.Arena) (v component.Value, found bool, unfit error) {
	switch {
	case c.stale:
		v, unfit = c.unit.converter.Decode(handover.Unmark(c.value.Bytes()))
		return v, unfit == nil, unfit
	case c.packed:
		return c.decode(arena, c.value.Bytes()), true, nil
	}
	return c.value, c.present, nil
}

// appendStored gives the stored form of what a call has stored. Its mark keeps it from being empty.
func (c *cell) appendStored(dst []byte) []byte {
	return c.unit.instance.State.Append(handover.Mark(dst, c.unit.layout), c.value)
}

// settle lets go of the arena and the messages that a new value came from.
func (c *cell) settle(stored []byte) {
	if len(stored) > packedBytes && !c.unit.aliases {
		c.value = c.value.Keep()
	} else {
		c.hold(stored)
	}
}

// hold sets the cell from a stored form.
func (c *cell) hold(stored []byte) {
	switch room := c.room[min(len(c.key), roomBytes):]; {
	case c.unit.isStale(stored):
		c.content = content{value: value.Bytes(bytes.Clone(stored)), present: true, packed: true, stale: true}
		return
	case len(stored) <= len(room) && !c.unit.aliases: // no text that was read from the room is still about
		stored = append(room[:0], stored...)
	case len(stored) <= packedBytes || c.unit.aliases:
		stored = bytes.Clone(stored)
	}
	if len(stored) <= packedBytes {
		c.content = content{value: value.Bytes(stored), present: true, packed: true}
	} else {
		c.content = content{value: c.decode(nil, stored), present: true}
	}
}

func (c *cell) decode(arena *value.Arena, stored []byte) component.Value {
	u := c.unit
	_, data := handover.Unmark(stored)
	v, err := u.instance.State.DecodeIn(arena, data)
	if err != nil {
		// Going on as if the key were absent would give wrong answers.
		panic(fmt.Sprintf("the saved state of %s does not have its type: %v", u.runner.graph.Components[u.index].Name, err))
	}
	return v
}
