package value

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"unsafe"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// put appends the Go value at base. It reports false for whatever is out of the ordinary, and leaves that to JSON to judge.
func put(dst []byte, steps []step, base unsafe.Pointer, copied bool) (_ []byte, ok bool) {
	ok = true
	for i := 0; i < len(steps) && ok; i++ {
		s := &steps[i]
		switch at := unsafe.Add(base, s.offset); s.form {
		case asBool:
			dst = appendFlag(dst, *(*bool)(at))
		case asInt64:
			dst = wire.AppendUint(dst, wire.ZigZag(*(*int64)(at)))
		case asInt:
			dst = wire.AppendUint(dst, wire.ZigZag(s.signed(s.load(at))))
		case asUint:
			n := int64(s.load(at))
			dst, ok = binary.AppendVarint(dst, n), n >= 0
		case asFloat:
			dst, ok = appendFloat(dst, *(*float64)(at)), Finite(*(*float64)(at))
		case asString:
			text := *(*string)(at)
			dst, ok = appendText(dst, text), isText(unsafe.Slice(unsafe.StringData(text), len(text)))
		case asBytes:
			dst, ok = appendText(dst, wire.View(*(*[]byte)(at))), *(*[]byte)(at) != nil
		case asRest:
		default:
			dst, ok = s.putIndirect(dst, at, copied)
		}
	}
	return dst, ok
}

func (s *step) putIndirect(dst []byte, at unsafe.Pointer, copied bool) (_ []byte, ok bool) {
	switch s.form {
	case asPointer:
		held := *(*unsafe.Pointer)(at)
		if s.t.kind == KindOptional {
			dst = appendFlag(dst, held != nil)
		}
		if held == nil {
			return dst, s.t.kind == KindOptional
		}
		return put(dst, s.elem, held, false)
	case asSlice:
		items, size := s.value(at), s.goType.Elem().Size()
		dst, ok = binary.AppendUvarint(dst, uint64(items.Len())), !items.IsNil()
		for i, first := 0, items.UnsafePointer(); ok && i < items.Len(); i++ {
			dst, ok = put(dst, s.elem, unsafe.Add(first, uintptr(i)*size), false)
		}
		return dst, ok
	}
	dst, err := s.t.marshal(dst, s.source(at, copied))
	return dst, err == nil
}

// getPlain is get for the leading steps that are whole numbers or short texts, which is all of most values. It returns what is left.
func getPlain(data []byte, steps []step, base unsafe.Pointer) ([]byte, []step) {
	i, at := 0, 0
	for ; i < len(steps) && at < len(data); i++ {
		s, n, width := &steps[i], uint64(data[at]), 1
		if end := at + 1 + int(n); s.form == asString && n < 0x80 && end <= len(data) && isText(data[at+1:end]) {
			*(*string)(unsafe.Add(base, s.offset)), at = wire.View(data[at+1:end]), end
			continue
		}
		if n >= 0x80 {
			n, width = wire.Uvarint(data[at:])
		}
		if s.form != asInt64 || width <= 0 {
			break
		}
		*(*int64)(unsafe.Add(base, s.offset)), at = int64(n>>1)^-int64(n&1), at+width
	}
	return data[at:], steps[i:]
}

// get sets the Go value at base. It fails for whatever is out of the ordinary.
func (r *reader) get(steps []step, base unsafe.Pointer) {
	for i := range steps {
		s := &steps[i]
		switch at := unsafe.Add(base, s.offset); s.form {
		case asBool:
			*(*bool)(at) = r.below(2) == 1
		case asInt64:
			*(*int64)(at) = r.varint()
		case asInt:
			n := r.varint()
			if s.store(at, uint64(n)); s.signed(uint64(n)) != n {
				r.fail()
			}
		case asUint:
			n := r.varint()
			if s.store(at, uint64(n)); n < 0 || s.load(at) != uint64(n) {
				r.fail()
			}
		case asFloat:
			*(*float64)(at) = r.float()
		case asString:
			text := r.text()
			if *(*string)(at) = wire.View(text); !isText(text) {
				r.fail()
			}
		case asBytes:
			*(*[]byte)(at) = bytes.Clone(r.text())
		default:
			r.getIndirect(s, s.value(at))
		}
	}
}

func (r *reader) getIndirect(s *step, v reflect.Value) {
	switch s.form {
	case asRest:
		v.SetZero()
	case asPointer:
		if v.SetZero(); s.t.kind != KindOptional || r.below(2) == 1 {
			v.Set(reflect.New(s.goType.Elem()))
			r.get(s.elem, v.UnsafePointer())
		}
	case asSlice:
		count, size := r.itemCount(s.t), s.goType.Elem().Size()
		v.Set(reflect.MakeSlice(s.goType, count, count))
		for i, first := 0, v.UnsafePointer(); i < count && !r.failed; i++ {
			r.get(s.elem, unsafe.Add(first, uintptr(i)*size))
		}
	default:
		start := r.rest
		if r.skip(s.t); r.failed || s.t.unmarshal(v, start[:len(start)-len(r.rest)]) != nil {
			r.fail()
		}
	}
}

// signed extends the sign of an integer of the step's size.
func (s *step) signed(bits uint64) int64 {
	unused := (64 - 8*s.size) % 64
	return int64(bits<<unused) >> unused
}

func (s *step) load(at unsafe.Pointer) uint64 {
	switch s.size {
	case 8:
		return *(*uint64)(at)
	case 4:
		return uint64(*(*uint32)(at))
	case 2:
		return uint64(*(*uint16)(at))
	}
	return uint64(*(*uint8)(at))
}

func (s *step) store(at unsafe.Pointer, bits uint64) {
	switch s.size {
	case 8:
		*(*uint64)(at) = bits
	case 4:
		*(*uint32)(at) = uint32(bits)
	case 2:
		*(*uint16)(at) = uint16(bits)
	default:
		*(*uint8)(at) = uint8(bits)
	}
}
