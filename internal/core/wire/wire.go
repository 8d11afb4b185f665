// Package wire reads and writes the compact binary fields of hot records and messages.
//
// After one malformed field a Reader gives only zeros, so the caller checks Err once, before using any. What
// it reads shares the input's memory, and a buffer is given back only when nothing refers to it.
package wire

import (
	"encoding/binary"
	"errors"
	"iter"
	"unsafe"
)

// ErrMalformed reports bytes that do not hold what the reader expected.
var ErrMalformed = errors.New("malformed record")

// AppendUints appends each number as a varint.
func AppendUints(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

// AppendInt appends a signed varint.
func AppendInt(dst []byte, n int64) []byte { return binary.AppendVarint(dst, n) }

// AppendBool appends one byte.
func AppendBool(dst []byte, b bool) []byte {
	if b {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// AppendBytes appends b after its length.
func AppendBytes[T []byte | string](dst []byte, b T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// Each yields the fields of packed, which AppendBytes wrote, and stops at a malformed one.
func Each(packed []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for r := NewReader(packed); r.More(); {
			if field := r.Bytes(); r.bad || !yield(field) {
				return
			}
		}
	}
}

// Cut splits off the first field of packed, as Reader.Bytes does.
func Cut(packed []byte) (field, rest []byte) {
	if end := 1 + int(packed[0]); end <= min(len(packed), 0x80) {
		return packed[1:end:end], packed[end:]
	}
	return cutLong(packed)
}

func cutLong(packed []byte) (field, rest []byte) {
	r := NewReader(packed)
	field = r.Bytes()
	return field, r.Rest()
}

// Skip returns packed without its first n fields.
func Skip(packed []byte, n int) []byte {
	short, rest := SkipShort(packed, n)
	r := NewReader(rest)
	for n -= short; n > 0 && r.More(); n-- {
		r.Bytes()
	}
	return r.Rest()
}

// Holds reports whether packed is exactly count fields, none longer than limit.
func Holds(packed []byte, count, limit int) bool {
	if limit >= ShortBytes {
		var short int
		short, packed = SkipShort(packed, len(packed))
		count -= short
	}
	r := NewReader(packed)
	for ; r.More(); count-- {
		if len(r.Bytes()) > limit {
			return false
		}
	}
	return count == 0 && !r.bad
}

// View returns b as a string without a copy. b must not change while the string is in use.
func View(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// Offset returns where part starts in whole, if it is some of that same memory.
func Offset(whole, part []byte) (at int, within bool) {
	distance := uintptr(unsafe.Pointer(unsafe.SliceData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(whole)))
	return int(distance), distance < uintptr(len(whole)) && len(part) <= len(whole)-int(distance)
}

// Reader takes fields off a byte slice. After one malformed field all reads give zero, so a
// caller checks Err once at the end.
type Reader struct {
	rest []byte
	bad  bool
}

// NewReader reads from data, which the slices that it returns share.
func NewReader(data []byte) Reader { return Reader{rest: data} }

// Uint reads a varint.
func (r *Reader) Uint() uint64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 {
		n := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(n)
	}
	n, size := Uvarint(r.rest)
	if size <= 0 {
		return r.fail()
	}
	r.rest = r.rest[size:]
	return n
}

// Int reads a signed varint.
func (r *Reader) Int() int64 {
	n := r.Uint()
	return int64(n>>1) ^ -int64(n&1)
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Uint() != 0 }

// Small reads a varint that fits an int on every platform.
func (r *Reader) Small() int { return r.Narrow(r.Uint()) }

// Narrow is Small for a number that was worked out from what has been read.
func (r *Reader) Narrow(n uint64) int {
	if n >= 1<<31 {
		return int(r.fail())
	}
	return int(n)
}

// Count reads the number of items that follow, each at least a byte long.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		return int(r.fail())
	}
	return int(n)
}

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte {
	if rest := r.rest; len(rest) > 0 && int(rest[0]) < min(len(rest), 0x80) {
		end := 1 + int(rest[0])
		r.rest = rest[end:]
		return rest[1:end:end]
	}
	n := r.Count()
	field := r.rest[:n:n]
	r.rest = r.rest[n:]
	return field
}

// Pair is Bytes twice.
func (r *Reader) Pair() (first, second []byte) {
	if rest := r.rest; len(rest) > 0 && rest[0] < 0x80 {
		if middle := 1 + int(rest[0]); middle < len(rest) && int(rest[middle]) < min(len(rest)-middle, 0x80) {
			end := middle + 1 + int(rest[middle])
			r.rest = rest[end:]
			return rest[1:middle:middle], rest[middle+1 : end : end]
		}
	}
	return r.Bytes(), r.Bytes()
}

// Rest returns what is unread.
func (r *Reader) Rest() []byte { return r.rest }

// More reports whether anything is unread.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.bad {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed, for a caller that has read something it cannot accept.
func (r *Reader) Fail() { r.fail() }

func (r *Reader) fail() uint64 {
	r.rest, r.bad = nil, true
	return 0
}
