package value

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The binary form, by type:
//
//	null, bool              one byte
//	int, time, duration     a signed varint
//	float                   eight bytes, little-endian
//	string, bytes           a length and the bytes
//	enum                    the member's position
//	optional                0, or 1 and the value
//	list, map               a count and the items; a map's are key and value, by ascending key
//	record                  its fields in order; one zero byte if it has none
//
// Every value takes at least a byte, so no count can promise more items than there are bytes.

// ErrMalformed is returned for bytes that are not the binary form of a value of the type.
var ErrMalformed = errors.New("malformed value")

// ErrMissing is returned for no bytes at all, which is how a Body keeps the place of a value that it has given up.
var ErrMissing = errors.New("the value is missing, because a recovery lacked it or a deploy could not convert it")

// explain gives the reason why data could not be read.
func explain(err error, data []byte) error {
	if len(data) == 0 {
		return ErrMissing
	}
	return err
}

// Append appends the binary form of v, which must have type t.
func (t *Type) Append(dst []byte, v Value) []byte {
	switch t.kind {
	case KindInt, KindTime, KindDuration:
		return binary.AppendVarint(dst, v.Int())
	case KindFloat:
		return appendFloat(dst, v.Float())
	case KindString, KindBytes:
		return appendText(dst, v.Text())
	case KindBool:
		return appendFlag(dst, v.Bool())
	case KindEnum:
		member, _ := slices.BinarySearch(t.members, v.Text())
		return binary.AppendUvarint(dst, uint64(member))
	case KindOptional:
		if dst = appendFlag(dst, !v.IsNull()); v.IsNull() {
			return dst
		}
		return t.elem.Append(dst, v)
	case KindList, KindMap:
		dst = binary.AppendUvarint(dst, uint64(v.Len()))
		for i, item := range v.Items() {
			dst = t.itemType(i).Append(dst, item)
		}
		return dst
	}
	if len(t.fields) == 0 {
		return append(dst, 0)
	}
	for i, field := range v.Items() {
		dst = t.fields[i].Type.Append(dst, field)
	}
	return dst
}

// AppendRow is Append with the length in front, as values are packed in a stream.
func (t *Type) AppendRow(dst []byte, v Value) []byte {
	if size := v.Size(); size >= 1<<10 { // so that a large one is seldom moved
		width := len(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(size)))
		return EndRow(t.Append(append(dst, make([]byte, width)...), v), len(dst), width)
	}
	return EndRow(t.Append(append(dst, 0), v), len(dst), 1)
}

// EndRow puts a row's length in front of it, where width bytes were left at start.
func EndRow(dst []byte, start, width int) []byte {
	length := len(dst) - start - width
	if length < 0x80 && width == 1 {
		dst[start] = byte(length)
		return dst
	}
	var room [binary.MaxVarintLen64]byte
	return slices.Replace(dst, start, start+width, binary.AppendUvarint(room[:0], uint64(length))...)
}

// itemType returns the type of Items()[i] in a list, map or record.
func (t *Type) itemType(i int) *Type {
	switch {
	case t.kind == KindRecord:
		return t.fields[i].Type
	case t.kind == KindMap && i%2 == 0:
		return StringType
	}
	return t.elem
}

func appendFlag(dst []byte, flag bool) []byte {
	if flag {
		return append(dst, 1)
	}
	return append(dst, 0)
}

func appendFloat(dst []byte, f float64) []byte {
	return binary.LittleEndian.AppendUint64(dst, floatBits(f))
}

func appendText(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

// Decode reads the binary form of one value. Its strings and bytes share memory with data.
func (t *Type) Decode(data []byte) (Value, error) { return t.DecodeIn(nil, data) }

// DecodeState is Decode for a component's state.
func (t *Type) DecodeState(data []byte) (Value, error) {
	return t.DecodeWithin(nil, data, MaxItems+Wrapping)
}

// DecodeIn is Decode with its records and lists in an arena.
func (t *Type) DecodeIn(arena *Arena, data []byte) (Value, error) {
	return t.DecodeWithin(arena, data, MaxItems)
}

// DecodeWithin is DecodeIn with another limit on items.
func (t *Type) DecodeWithin(arena *Arena, data []byte, items int) (Value, error) {
	r := reader{rest: data, arena: arena, items: MaxItems - items}
	v := r.value(t)
	if err := r.finish(); err != nil {
		return Value{}, explain(err, data)
	}
	return v, nil
}

// DecodeFirst is DecodeState, in an arena, for the value at the start of data. It returns its width, or 0 if it is malformed.
func (t *Type) DecodeFirst(arena *Arena, data []byte) (v Value, width int) {
	r := reader{rest: data, arena: arena, items: -Wrapping}
	if v = r.value(t); r.failed {
		return v, 0
	}
	return v, len(data) - len(r.rest)
}

// Validate checks bytes from outside the Body, without allocating. It refuses all that Decode
// does, and strings that are not UTF-8.
func (t *Type) Validate(data []byte) error {
	r := reader{rest: data}
	r.skip(t)
	return r.finish()
}

// HasField reports whether an optional field is present in the binary form of a record, without allocating.
func (t *Type) HasField(data []byte, name string) bool {
	r := reader{rest: data}
	for _, field := range t.fields {
		if field.Name == name {
			return r.below(2) == 1
		}
		r.skip(field.Type)
	}
	return false
}

// skip passes over one value, and returns it if it is a string.
func (r *reader) skip(t *Type) (text []byte) {
	switch t.kind {
	case KindInt, KindTime, KindDuration:
		r.varint()
	case KindString:
		if text = r.text(); !utf8.Valid(text) {
			r.fail()
		}
	case KindOptional:
		if r.below(2) == 1 {
			r.skip(t.elem)
		}
	case KindRecord:
		if r.itemCount(t) > 0 {
			for i := range t.fields {
				if field := t.fields[i].Type; field.kind != KindInt || !r.skipShortVarint() {
					r.skip(field)
				}
			}
		}
	case KindList, KindMap:
		var previous []byte
		for i, count := 0, r.itemCount(t); i < count && !r.failed; i++ {
			if key := r.skip(t.itemType(i)); t.kind == KindMap && i%2 == 0 {
				if i > 0 && bytes.Compare(key, previous) <= 0 {
					r.fail()
				}
				previous = key
			}
		}
	default:
		r.value(t)
	}
	return text
}

// skipShortVarint passes over one of up to eight bytes, where so many are left.
func (r *reader) skipShortVarint() bool {
	if len(r.rest) < 8 {
		return false
	}
	ends := ^binary.LittleEndian.Uint64(r.rest) & 0x8080808080808080
	if ends != 0 {
		r.rest = r.rest[bits.TrailingZeros64(ends)/8+1:]
	}
	return ends != 0
}

// reader consumes the binary form. After a failure it is empty and returns zeros.
type reader struct {
	rest   []byte
	failed bool
	arena  *Arena
	// promised counts the items allocated but not yet begun. Each needs a byte of rest, which
	// keeps nested lists from each claiming all of it.
	promised int
	// items counts toward MaxItems.
	items int
}

func (r *reader) value(t *Type) Value {
	switch t.kind {
	case KindInt:
		return Int(r.varint())
	case KindFloat:
		return Float(r.float())
	case KindString:
		return String(wire.View(r.text()))
	case KindBytes:
		return Bytes(r.text())
	case KindBool:
		return Bool(r.below(2) == 1)
	case KindTime:
		return UnixNano(r.varint())
	case KindDuration:
		return Duration(time.Duration(r.varint()))
	case KindEnum:
		return String(r.member(t))
	case KindOptional:
		if r.below(2) == 0 {
			return Value{}
		}
		return r.value(t.elem)
	case KindNull:
		r.below(1)
		return Value{}
	}
	items, mark := r.arena.take(r.itemCount(t))
	r.promised += len(items)
	for i := 0; i < len(items) && !r.failed; i++ {
		r.promised--
		items[i] = r.value(t.itemType(i))
		if t.kind == KindMap && i%2 == 0 && i > 0 && items[i].Text() <= items[i-2].Text() {
			r.fail()
		}
	}
	return collection(head(t.kind)|mark, items)
}

// itemCount returns the length of Items() for the list, map or record that comes next.
func (r *reader) itemCount(t *Type) int {
	count := r.statedCount(t)
	if r.items += count; r.items > MaxItems {
		r.fail()
		return 0
	}
	return count
}

func (r *reader) statedCount(t *Type) int {
	switch {
	case t.kind == KindList:
		return r.below(len(r.rest) - r.promised)
	case t.kind == KindMap:
		return 2 * r.below((len(r.rest)-r.promised+1)/2)
	case len(t.fields) == 0:
		return r.below(1)
	}
	return len(t.fields)
}

// below reads an unsigned number that must be less than limit.
func (r *reader) below(limit int) int {
	n, width := uint64(0), 1
	if len(r.rest) > 0 && r.rest[0] < 0x80 {
		n = uint64(r.rest[0])
	} else {
		n, width = wire.Uvarint(r.rest)
	}
	if width <= 0 || limit <= 0 || n >= uint64(limit) {
		r.fail()
		return 0
	}
	r.rest = r.rest[width:]
	return int(n)
}

func (r *reader) varint() int64 {
	n, width := wire.Uvarint(r.rest)
	if width <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[width:]
	return int64(n>>1) ^ -int64(n&1)
}

func (r *reader) float() float64 {
	bits := r.take(8)
	if r.failed {
		return 0
	}
	f := math.Float64frombits(binary.LittleEndian.Uint64(bits))
	if !Finite(f) {
		r.fail()
		return 0
	}
	return math.Float64frombits(floatBits(f))
}

func (r *reader) member(t *Type) string {
	if member := r.below(len(t.members)); !r.failed {
		return t.members[member]
	}
	return ""
}

func (r *reader) text() []byte {
	if rest := r.rest; len(rest) > 0 && int(rest[0]) < min(len(rest), 0x80) {
		end := 1 + int(rest[0])
		r.rest = rest[end:]
		return rest[1:end:end]
	}
	return r.take(r.below(len(r.rest)))
}

func (r *reader) take(n int) []byte {
	if n > len(r.rest) {
		r.fail()
		return nil
	}
	taken := r.rest[:n:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) fail() { r.rest, r.failed = nil, true }

func (r *reader) finish() error {
	if r.items > MaxItems {
		return ErrTooManyItems
	}
	if r.failed || len(r.rest) > 0 {
		return ErrMalformed
	}
	return nil
}
