package value

import (
	"cmp"
	"encoding"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"unsafe"
)

// FromGo appends the binary form of v. The result, or the error, is that of FromJSON on what
// encoding/json would write, but plain data never becomes text on the way.
func (t *Type) FromGo(dst []byte, v reflect.Value) ([]byte, error) {
	if !v.IsValid() {
		return t.marshal(dst, v)
	}
	if v.CanAddr() {
		return t.bound(v.Type()).encode(dst, v.Addr().UnsafePointer(), false)
	}
	held := reflect.New(v.Type())
	held.Elem().Set(v)
	return t.bound(v.Type()).encode(dst, held.UnsafePointer(), true)
}

// ToGo sets v as encoding/json would set a zero value from the JSON form of data. Its strings share
// memory with data, which must not change.
func (t *Type) ToGo(v reflect.Value, data []byte) error {
	return t.bound(v.Type()).decode(v.Addr().UnsafePointer(), data)
}

// Bound is FromGo and ToGo for many values of one Go type.
type Bound[T any] struct{ *binding }

// Bind pairs a type with T.
func Bind[T any](t *Type) Bound[T] { return Bound[T]{t.bound(reflect.TypeFor[T]())} }

// From appends the binary form of *v.
func (b Bound[T]) From(dst []byte, v *T) ([]byte, error) {
	return b.encode(dst, unsafe.Pointer(v), false)
}

// To sets *v.
func (b Bound[T]) To(v *T, data []byte) error { return b.decode(unsafe.Pointer(v), data) }

// encode takes copied for a value that encoding/json would have been given without an address.
func (b *binding) encode(dst []byte, at unsafe.Pointer, copied bool) ([]byte, error) {
	// A byte is at most one item at each depth, so only a long value can have too many.
	out, ok := put(dst, b.steps, at, copied)
	if ok && (len(out)-len(dst) < MaxItems/(MaxTypeDepth+1) || b.t.Validate(out[len(dst):]) == nil) {
		return out, nil
	}
	return b.t.marshal(dst, b.source(at, copied))
}

func (b *binding) decode(at unsafe.Pointer, data []byte) error {
	rest, steps := getPlain(data, b.steps, at)
	if len(rest)+len(steps) == 0 {
		return nil
	}
	r := reader{rest: rest}
	if r.get(steps, at); r.finish() == nil {
		return nil
	}
	return b.t.unmarshal(b.value(at), data)
}

func (t *Type) marshal(dst []byte, v reflect.Value) ([]byte, error) {
	var held any
	if v.CanAddr() {
		held = v.Addr().Interface()
	} else if v.IsValid() {
		held = v.Interface()
	}
	text, err := json.Marshal(held)
	if err != nil {
		return dst, err
	}
	return t.FromJSON(dst, text)
}

func (t *Type) unmarshal(v reflect.Value, data []byte) error {
	text, err := t.ToJSON(nil, data)
	if err != nil {
		return err
	}
	v.SetZero()
	return json.Unmarshal(text, v.Addr().Interface())
}

// binding pairs a type with a Go type.
type binding struct {
	pair
	steps []step
}

type pair struct {
	t      *Type
	goType reflect.Type
}

// step is one part of a Go value. The fields of a struct, at any depth, are steps in a row.
type step struct {
	form form
	// size is that of an integer, and offset where the part lies.
	size   uint8
	offset uintptr
	pair
	// elem is for what a pointer or a slice holds.
	elem []step
}

type form uint8

const (
	asJSON form = iota
	asBool
	asInt64
	asInt
	asUint
	asFloat
	asString
	asBytes
	asPointer
	asSlice
	// asRest clears a struct that has fields which the record lacks.
	asRest
)

func (p *pair) value(at unsafe.Pointer) reflect.Value { return reflect.NewAt(p.goType, at).Elem() }

func (p *pair) source(at unsafe.Pointer, copied bool) reflect.Value {
	if copied {
		return reflect.ValueOf(p.value(at).Interface())
	}
	return p.value(at)
}

func (t *Type) bound(goType reflect.Type) *binding {
	b := t.binding.Load()
	if b == nil || b.goType != goType {
		b = &binding{pair{t, goType}, bind(t, goType, 0)}
		t.binding.Store(b)
	}
	return b
}

func bind(t *Type, goType reflect.Type, offset uintptr) []step {
	s := step{pair: pair{t, goType}, offset: offset}
	switch kind := goType.Kind(); {
	case spellsItself(goType):
	case t.kind == KindBool && kind == reflect.Bool:
		s.form = asBool
	case t.kind == KindInt && (kind == reflect.Int || kind == reflect.Int64) && goType.Size() == 8:
		s.form = asInt64
	case t.kind == KindInt && kind >= reflect.Int && kind <= reflect.Int64:
		s.form, s.size = asInt, uint8(goType.Size())
	case t.kind == KindInt && kind >= reflect.Uint && kind <= reflect.Uint64:
		s.form, s.size = asUint, uint8(goType.Size())
	case t.kind == KindFloat && kind == reflect.Float64:
		s.form = asFloat
	case t.kind == KindString && kind == reflect.String:
		s.form = asString
	case t.kind == KindBytes && goType == reflect.TypeFor[[]byte]():
		s.form = asBytes
	case kind == reflect.Pointer && goType.Elem().Kind() != reflect.Pointer:
		// What JSON decides may be null, which the pointer would have to show.
		if elem := bind(t.Required(), goType.Elem(), 0); elem[0].form != asJSON || elem[0].goType != goType.Elem() {
			s.form, s.elem = asPointer, elem
		}
	case t.kind == KindList && kind == reflect.Slice && goType.Elem().Kind() != reflect.Uint8:
		s.form, s.elem = asSlice, bind(t.elem, goType.Elem(), 0)
	case t.kind == KindRecord && kind == reflect.Struct:
		if fields := bindFields(t, goType, offset); len(fields) > 0 && len(t.fields) == goType.NumField() {
			return fields
		} else if len(fields) > 0 {
			s.form = asRest
			return append([]step{s}, fields...)
		}
	}
	return []step{s}
}

func spellsItself(goType reflect.Type) bool {
	return goType == reflect.TypeFor[json.Number]() || slices.ContainsFunc([]reflect.Type{
		reflect.TypeFor[json.Marshaler](), reflect.TypeFor[json.Unmarshaler](),
		reflect.TypeFor[encoding.TextMarshaler](), reflect.TypeFor[encoding.TextUnmarshaler](),
	}, reflect.PointerTo(goType).Implements)
}

// bindFields returns nil unless the struct's fields are exactly the record's, and plainly named.
func bindFields(t *Type, goType reflect.Type, offset uintptr) []step {
	parts, found := make([][]step, len(t.fields)), 0
	for field := range goType.Fields() {
		tag := field.Tag.Get("json")
		if tag == "-" || !field.IsExported() && !field.Anonymous {
			continue
		}
		i, known := t.FieldIndex(cmp.Or(tag, field.Name))
		if !known || field.Anonymous || strings.ContainsFunc(tag, endsWord) || parts[i] != nil {
			return nil
		}
		parts[i], found = bind(t.fields[i].Type, field.Type, offset+field.Offset), found+1
	}
	if found < len(parts) {
		return nil
	}
	return slices.Concat(parts...)
}
