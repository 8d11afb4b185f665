package vm

import (
	"encoding/binary"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Layout lists the registers of a value in the order of its binary form.
type Layout []leaf

// Layouts remembers the last few. Paths are often alike, and a layout that they share stays in the cache.
type Layouts []Layout

// Share returns the one that equals l.
func (all *Layouts) Share(l Layout) Layout {
	const most = 32
	if i := slices.IndexFunc(*all, func(known Layout) bool { return slices.Equal(known, l) }); i >= 0 {
		return (*all)[i]
	}
	*all = append((*all)[max(0, len(*all)+1-most):], l)
	return l
}

type leaf struct {
	coding coding
	// Unless span is 0, so many leaves from here on are those of the machine's row, from its leaf first on.
	first, span uint8
	reg         int32
	of          *value.Type
}

// coding is how a leaf is read and written. Those before asString are in words.
type coding uint8

const (
	asVarint coding = iota
	asFloat
	asBool
	asString
	asBytes
	asValue
)

func codingOf(t *value.Type) coding {
	switch t.Kind() {
	case value.KindInt, value.KindTime, value.KindDuration:
		return asVarint
	case value.KindFloat:
		return asFloat
	case value.KindBool:
		return asBool
	case value.KindString:
		return asString
	case value.KindBytes:
		return asBytes
	}
	return asValue
}

// Shape is a type in registers of its own, counted from zero.
type Shape struct {
	Place         Place
	Layout        Layout
	Words, Values int
}

// ShapeOf lays a type out.
func ShapeOf(t *value.Type) Shape {
	var a Assembler
	place := a.Allocate(t)
	return Shape{place, a.Layout(place, t), a.program.words, a.program.values}
}

// Decode reads a value's binary form into its registers, and reports whether that was well formed.
// Texts share memory with data.
func (r *Registers) Decode(l Layout, data []byte, arena *value.Arena) bool {
	return r.decode(l, data, arena, nil)
}

// DecodeRow is Decode for the value that a run takes. The machine remembers where its parts are, for AppendAlong.
func (m *Machine) DecodeRow(l Layout, row []byte) bool {
	if len(m.starts) <= len(l) {
		m.starts = make([]int, len(l)+1)
	}
	m.starts[len(l)] = len(row)
	return m.decode(l, row, m.Arena, m.starts)
}

// Along returns a copy that knows which of its whole numbers and texts are those of a row with the other layout.
func (l Layout) Along(row Layout) Layout {
	l = slices.Clone(l)
	for i := len(l) - 1; i >= 0; i-- {
		first := slices.IndexFunc(row, func(o leaf) bool { return o.coding == l[i].coding && o.reg == l[i].reg })
		if first < 0 || l[i].coding == asFloat || l[i].coding == asValue {
			continue
		}
		if l[i].first, l[i].span = uint8(first), 1; i+1 < len(l) && int(l[i+1].first) == first+1 {
			l[i].span += l[i+1].span
		}
	}
	return l
}

// AppendAlong is Append, but copies what is unchanged from the row that DecodeRow has just taken, unless that is nil.
func (m *Machine) AppendAlong(dst []byte, l Layout, row []byte) []byte {
	if row == nil {
		return m.Append(dst, l)
	}
	for i := 0; i < len(l); {
		switch leaf := &l[i]; {
		case leaf.span > 0:
			dst, i = append(dst, row[m.starts[leaf.first]:m.starts[leaf.first+leaf.span]]...), i+int(leaf.span)
		case leaf.coding == asVarint:
			dst, i = wire.AppendUint(dst, wire.ZigZag(m.Words[leaf.reg])), i+1
		default:
			dst, i = m.Append(dst, l[i:i+1]), i+1
		}
	}
	return dst
}

func (r *Registers) decode(l Layout, data []byte, arena *value.Arena, starts []int) bool {
	at := 0
	for i := range l {
		leaf := &l[i]
		if at >= len(data) {
			return false
		} else if i < len(starts) {
			starts[i] = at
		}
		if leaf.coding == asFloat || leaf.coding == asValue {
			v, width := leaf.of.DecodeFirst(arena, data[at:])
			if at += width; width == 0 {
				return false
			} else if leaf.coding == asFloat {
				r.Words[leaf.reg] = v.Int()
			} else {
				r.Values[leaf.reg] = v
			}
			continue
		}
		n, width := uint64(data[at]), 1
		if n >= 0x80 {
			if n, width = wire.Uvarint(data[at:]); width <= 0 {
				return false
			}
		}
		switch at += width; {
		case leaf.coding == asVarint:
			r.Words[leaf.reg] = int64(n>>1) ^ -int64(n&1)
		case leaf.coding == asBool:
			if r.Words[leaf.reg] = int64(n); n > 1 {
				return false
			}
		case n > uint64(len(data)-at):
			return false
		case leaf.coding == asString:
			r.Values[leaf.reg], at = value.String(wire.View(data[at:at+int(n)])), at+int(n)
		default:
			r.Values[leaf.reg], at = value.Bytes(data[at:at+int(n)]), at+int(n)
		}
	}
	return at == len(data)
}

// Find returns the position of the string that is in a place, if Text can reach it, and otherwise -1.
func (l Layout) Find(p Place) int {
	for i := 0; p.form == boxed && i < len(l) && l[i].coding != asValue; i++ {
		if l[i].coding == asString && l[i].reg == p.reg {
			return i
		}
	}
	return -1
}

// Text reads one string of a value's binary form, or gives nothing if that is malformed.
func (l Layout) Text(position int, data []byte) string {
	r := wire.NewReader(data)
	for i := range l[:position] {
		switch l[i].coding {
		case asString, asBytes:
			r.Bytes()
		case asFloat:
			r = wire.NewReader(r.Rest()[min(8, len(r.Rest())):])
		default:
			r.Uint()
		}
	}
	return wire.View(r.Bytes())
}

// Append appends the binary form of the value in some registers.
func (r *Registers) Append(dst []byte, l Layout) []byte {
	for i := range l {
		switch leaf := &l[i]; leaf.coding {
		case asVarint:
			dst = wire.AppendUint(dst, wire.ZigZag(r.Words[leaf.reg]))
		case asFloat:
			dst = binary.LittleEndian.AppendUint64(dst, uint64(r.Words[leaf.reg]))
		case asBool:
			dst = append(dst, byte(r.Words[leaf.reg]))
		case asString, asBytes:
			dst = wire.AppendBytes(dst, r.Values[leaf.reg].Text())
		default:
			dst = leaf.of.Append(dst, r.Values[leaf.reg])
		}
	}
	return dst
}

// Size is about the length of the binary form of the value in some registers.
func (r *Registers) Size(l Layout) (size int) {
	for i := range l {
		if size += 4; l[i].coding >= asString {
			size += r.Values[l[i].reg].Size()
		}
	}
	return size
}

// TextsOf counts the parts that have no fixed size, if they are all among the texts of another layout.
func (l Layout) TextsOf(other Layout) (count int, all bool) {
	for _, part := range l {
		if part.coding == asValue || part.coding >= asString && !slices.ContainsFunc(other, func(o leaf) bool { return o.coding == part.coding && o.reg == part.reg }) {
			return 0, false
		} else if part.coding >= asString {
			count++
		}
	}
	return count, true
}

// CopyTo copies a value into the registers of its type's Shape, and returns about how large it is.
func (r *Registers) CopyTo(to Registers, l Layout) (size int) {
	words, values := 0, 0
	for i := range l {
		if leaf := &l[i]; leaf.coding < asString {
			to.Words[words], words, size = r.Words[leaf.reg], words+1, size+4
		} else {
			to.Values[values], values, size = r.Values[leaf.reg], values+1, size+r.Values[leaf.reg].Size()
		}
	}
	return size
}

// CopyFrom is the reverse of CopyTo.
func (r *Registers) CopyFrom(from Registers, l Layout) {
	words, values := 0, 0
	for i := range l {
		if leaf := &l[i]; leaf.coding < asString {
			r.Words[leaf.reg], words = from.Words[words], words+1
		} else {
			r.Values[leaf.reg], values = from.Values[values], values+1
		}
	}
}
