// Package value holds the data that flows between components: values, their types, and their
// binary and JSON forms.
//
// A Value does not carry its type. Every connection has one, known before anything runs, so a
// record is only its fields in order and the binary form has no names or tags.
//
// A Value is immutable. The caller changes no slice that it gave to a constructor or got from an accessor, and
// reads a Value only as its own type.
package value

import (
	"math"
	"slices"
	"strings"
	"time"
	"unsafe"
)

// Kind is the outermost form of a type or a value.
type Kind uint8

// The kinds. Only types are KindEnum or KindOptional: an enum's value is its string, and an
// optional's is either null or the value itself.
const (
	KindNull Kind = iota
	KindBool
	KindInt
	KindFloat
	KindString
	KindBytes
	KindTime
	KindDuration
	KindList
	KindMap
	KindRecord
	KindEnum
	KindOptional
)

var kindNames = [...]string{"null", "bool", "int", "float", "string", "bytes", "time", "duration",
	"list", "map", "record", "enum", "optional"}

func (k Kind) String() string { return kindNames[k] }

// Value is one immutable datum. The zero Value is null. Constructors take over the slices that
// they are given, and nobody may change a slice that an accessor returns.
type Value struct {
	_    [0]func()      // == would compare addresses; use Equal
	data unsafe.Pointer // the bytes of a text, or the items of a collection
	word uint64         // a scalar's bits, or the length of data
	head head
}

// head packs a value's kind, the mark borrowed and its estimated size, so that a Value is three
// words and a call can pass two of them in registers.
type head uint64

const (
	// borrowed is set if some of the value is in an Arena.
	borrowed  head = 1 << 8
	sizeShift      = 32
)

// sized keeps sizes within an int on 32-bit hosts. Anything that large is refused anyway.
func (h head) sized(size uint64) head { return h | head(min(size, 1<<30))<<sizeShift }

func (h head) size() uint64 { return uint64(h >> sizeShift) }

// Null is the value of an optional that is missing.
func Null() Value { return Value{} }

// Bool returns b as a Value.
func Bool(b bool) Value {
	if b {
		return Value{head: head(KindBool), word: 1}
	}
	return Value{head: head(KindBool)}
}

// Int returns n as a Value.
func Int(n int64) Value { return Value{head: head(KindInt) | 3<<sizeShift, word: uint64(n)} }

// Float returns f, which must be finite, as a Value.
func Float(f float64) Value {
	return Value{head: head(KindFloat) | 7<<sizeShift, word: floatBits(f)}
}

// floatBits drops the sign of a zero, which would show in text and make two keys of one number.
func floatBits(f float64) uint64 {
	if f == 0 {
		return 0
	}
	return math.Float64bits(f)
}

// FromWord returns the bool, int, float, time or duration whose Int is word.
func FromWord(kind Kind, word int64) Value { return Value{head: wordHeads[kind&7], word: uint64(word)} }

var wordHeads = [8]head{KindBool: Bool(false).head, KindInt: Int(0).head, KindFloat: Float(0).head, KindTime: UnixNano(0).head, KindDuration: Duration(0).head}

// Duration returns d as a Value.
func Duration(d time.Duration) Value {
	return Value{head: head(KindDuration) | 7<<sizeShift, word: uint64(d)}
}

// Time returns t, which must satisfy TimeFits, as a Value. Its zone is not kept.
func Time(t time.Time) Value { return UnixNano(t.UnixNano()) }

// UnixNano returns the time that many nanoseconds after 1970 began.
func UnixNano(nanos int64) Value {
	return Value{head: head(KindTime) | 8<<sizeShift, word: uint64(nanos)}
}

// NoTime is the earliest time. It stands for Go's zero time, and is written as that is.
var NoTime = UnixNano(math.MinInt64)

// TimeFits reports whether a Value can hold t: the years 1678 to 2261 fit.
func TimeFits(t time.Time) bool { return time.Unix(0, t.UnixNano()).Equal(t) }

// String returns s, which must be UTF-8, as a string or a member of an enum.
func String(s string) Value {
	return Value{head: head(KindString).sized(uint64(len(s))), data: unsafe.Pointer(unsafe.StringData(s)), word: uint64(len(s))}
}

// Bytes returns b as a Value.
func Bytes(b []byte) Value {
	return Value{head: head(KindBytes).sized(uint64(len(b))), data: unsafe.Pointer(unsafe.SliceData(b)), word: uint64(len(b))}
}

// List returns a list of items.
func List(items ...Value) Value { return collection(head(KindList), items) }

// Record returns a record of fields in the order of Type.Fields, which is by name.
func Record(fields ...Value) Value { return collection(head(KindRecord), fields) }

// Map returns a map of entries.
func Map(entries map[string]Value) Value {
	keys := make([]string, 0, len(entries))
	for key := range entries {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	pairs := make([]Value, 0, 2*len(keys))
	for _, key := range keys {
		pairs = append(pairs, String(key), entries[key])
	}
	return SortedMap(pairs)
}

// SortedMap returns a map of alternating keys and values, with the keys strictly ascending.
func SortedMap(pairs []Value) Value { return collection(head(KindMap), pairs) }

func collection(h head, items []Value) Value {
	size, marks := uint64(len(items)), head(0)
	for i := range items {
		size, marks = size+items[i].head.size(), marks|items[i].head
	}
	return Value{head: (h | marks&borrowed).sized(size), data: unsafe.Pointer(unsafe.SliceData(items)), word: uint64(len(items))}
}

// Kind returns the value's form.
func (v Value) Kind() Kind { return Kind(v.head) }

// IsNull reports whether v is a missing optional.
func (v Value) IsNull() bool { return v.Kind() == KindNull }

// Size estimates the length of the binary form, in constant time.
func (v Value) Size() int { return int(v.head.size()) + 1 }

// Bool returns the value of a bool.
func (v Value) Bool() bool { return v.word != 0 }

// Int returns the value of an int, the nanoseconds of a time or duration, or the bits of a float or bool.
func (v Value) Int() int64 { return int64(v.word) }

// Float returns the value of a float or an int.
func (v Value) Float() float64 {
	if v.Kind() == KindFloat {
		return math.Float64frombits(v.word)
	}
	return float64(int64(v.word))
}

// Duration returns the value of a duration.
func (v Value) Duration() time.Duration { return time.Duration(v.word) }

// Time returns the value of a time, in UTC.
func (v Value) Time() time.Time { return time.Unix(0, int64(v.word)).UTC() }

// Text returns the contents of a string, an enum or bytes, and otherwise "".
func (v Value) Text() string {
	if v.Kind() != KindString && v.Kind() != KindBytes {
		return ""
	}
	return unsafe.String((*byte)(v.data), int(v.word))
}

// Bytes is Text as a slice, without a copy.
func (v Value) Bytes() []byte {
	text := v.Text()
	return unsafe.Slice(unsafe.StringData(text), len(text))
}

// Items returns a list's items, a record's fields, or a map's alternating keys and values.
func (v Value) Items() []Value {
	if v.Kind() < KindList {
		return nil
	}
	return unsafe.Slice((*Value)(v.data), int(v.word))
}

// Index returns item i of a list, or field i of a record.
func (v Value) Index(i int) Value { return v.Items()[i] }

// Len counts the items of a list, the entries of a map, the fields of a record or the bytes of a text.
func (v Value) Len() int {
	switch v.Kind() {
	case KindMap:
		return int(v.word / 2)
	case KindString, KindBytes, KindList, KindRecord:
		return int(v.word)
	}
	return 0
}

// Search returns the position among a map's entries at which key is, or would be.
func (v Value) Search(key string) (entry int, found bool) {
	pairs := v.Items()
	low, high := 0, len(pairs)/2
	for low < high {
		middle := (low + high) / 2
		switch order := strings.Compare(pairs[2*middle].Text(), key); {
		case order == 0:
			return middle, true
		case order < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	return low, false
}

// Get returns what a map holds under key.
func (v Value) Get(key string) (Value, bool) {
	entry, found := v.Search(key)
	if !found {
		return Value{}, false
	}
	return v.Index(2*entry + 1), true
}

// Equal reports whether two values of one type are the same.
func (v Value) Equal(other Value) bool {
	if v.Kind() != other.Kind() {
		return false
	}
	switch v.Kind() {
	case KindFloat:
		return v.Float() == other.Float()
	case KindString, KindBytes:
		return v.Text() == other.Text()
	case KindList, KindMap, KindRecord:
		return slices.EqualFunc(v.Items(), other.Items(), Value.Equal)
	}
	return v.word == other.word
}

// Clone returns a copy that shares no memory with v, for keeping a decoded value without
// keeping the buffer that it was decoded from.
func (v Value) Clone() Value {
	switch v.Kind() {
	case KindString, KindBytes:
		v.data = unsafe.Pointer(unsafe.StringData(strings.Clone(v.Text())))
	case KindList, KindMap, KindRecord:
		items := make([]Value, v.word)
		for i, item := range v.Items() {
			items[i] = item.Clone()
		}
		v.data, v.head = unsafe.Pointer(unsafe.SliceData(items)), v.head&^borrowed
	}
	return v
}
