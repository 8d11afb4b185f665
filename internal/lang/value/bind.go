package value

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/binary"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// FromGo appends the binary form of v. The result, or the error, is that of FromJSON on what
// encoding/json would write, but plain data never becomes text on the way.
func (t *Type) FromGo(dst []byte, v reflect.Value) ([]byte, error) {
	if v.IsValid() {
		// A byte is at most one item at each depth, so only a long value can have too many.
		out, ok := t.bound(v.Type()).put(dst, v)
		if ok && (len(out)-len(dst) < MaxItems/(MaxTypeDepth+1) || t.Validate(out[len(dst):]) == nil) {
			return out, nil
		}
	}
	return t.marshal(dst, v)
}

// ToGo sets v as encoding/json would set a zero value from the JSON form of data. Its strings share
// memory with data, which must not change.
func (t *Type) ToGo(v reflect.Value, data []byte) error {
	r := reader{rest: data}
	if t.bound(v.Type()).get(&r, v); r.finish() == nil {
		return nil
	}
	return t.unmarshal(v, data)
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
	t      *Type
	goType reflect.Type
	form   form
	// field is the position in the Go struct of a record's field.
	field int
	parts []binding
}

type form uint8

const (
	asJSON form = iota
	asBool
	asInt
	asUint
	asFloat
	asString
	asBytes
	asPointer
	asSlice
	asStruct
)

func (t *Type) bound(goType reflect.Type) *binding {
	b := t.binding.Load()
	if b == nil || b.goType != goType {
		b = new(bind(t, goType))
		t.binding.Store(b)
	}
	return b
}

func bind(t *Type, goType reflect.Type) binding {
	b := binding{t: t, goType: goType}
	switch kind := goType.Kind(); {
	case spellsItself(goType):
	case t.kind == KindBool && kind == reflect.Bool:
		b.form = asBool
	case t.kind == KindInt && kind >= reflect.Int && kind <= reflect.Int64:
		b.form = asInt
	case t.kind == KindInt && kind >= reflect.Uint && kind <= reflect.Uint64:
		b.form = asUint
	case t.kind == KindFloat && kind == reflect.Float64:
		b.form = asFloat
	case t.kind == KindString && kind == reflect.String:
		b.form = asString
	case t.kind == KindBytes && goType == reflect.TypeFor[[]byte]():
		b.form = asBytes
	case kind == reflect.Pointer && goType.Elem().Kind() != reflect.Pointer:
		// What JSON decides may be null, which the pointer would have to show.
		if part := bind(t.Required(), goType.Elem()); part.form != asJSON {
			b.form, b.parts = asPointer, []binding{part}
		}
	case t.kind == KindList && kind == reflect.Slice && goType.Elem().Kind() != reflect.Uint8:
		b.form, b.parts = asSlice, []binding{bind(t.elem, goType.Elem())}
	case t.kind == KindRecord && kind == reflect.Struct:
		if b.parts = bindFields(t, goType); len(b.parts) > 0 {
			b.form = asStruct
		}
	}
	return b
}

func spellsItself(goType reflect.Type) bool {
	return goType == reflect.TypeFor[json.Number]() || slices.ContainsFunc([]reflect.Type{
		reflect.TypeFor[json.Marshaler](), reflect.TypeFor[json.Unmarshaler](),
		reflect.TypeFor[encoding.TextMarshaler](), reflect.TypeFor[encoding.TextUnmarshaler](),
	}, reflect.PointerTo(goType).Implements)
}

// bindFields returns nil unless the struct's fields are exactly the record's, and plainly named.
func bindFields(t *Type, goType reflect.Type) []binding {
	parts, found := make([]binding, len(t.fields)), 0
	for field := range goType.Fields() {
		tag := field.Tag.Get("json")
		if tag == "-" || !field.IsExported() && !field.Anonymous {
			continue
		}
		i, known := t.FieldIndex(cmp.Or(tag, field.Name))
		if !known || field.Anonymous || strings.ContainsFunc(tag, endsWord) || parts[i].t != nil {
			return nil
		}
		parts[i] = bind(t.fields[i].Type, field.Type)
		parts[i].field, found = field.Index[0], found+1
	}
	if found < len(parts) {
		return nil
	}
	return parts
}

// put reports false for whatever is out of the ordinary, and leaves that to JSON to judge.
func (b *binding) put(dst []byte, v reflect.Value) (_ []byte, ok bool) {
	switch b.form {
	case asBool:
		return appendFlag(dst, v.Bool()), true
	case asInt:
		return binary.AppendVarint(dst, v.Int()), true
	case asUint:
		return binary.AppendVarint(dst, int64(v.Uint())), int64(v.Uint()) >= 0
	case asFloat:
		return appendFloat(dst, v.Float()), Finite(v.Float())
	case asString:
		text := v.String()
		return appendText(dst, text), utf8.ValidString(text)
	case asBytes:
		return appendText(dst, wire.View(v.Bytes())), !v.IsNil()
	case asPointer:
		if b.t.kind == KindOptional {
			dst = appendFlag(dst, !v.IsNil())
		}
		if v.IsNil() {
			return dst, b.t.kind == KindOptional
		}
		return b.parts[0].put(dst, v.Elem())
	case asSlice:
		dst, ok = binary.AppendUvarint(dst, uint64(v.Len())), !v.IsNil()
		for i := 0; ok && i < v.Len(); i++ {
			dst, ok = b.parts[0].put(dst, v.Index(i))
		}
		return dst, ok
	case asStruct:
		ok = true
		for i := 0; ok && i < len(b.parts); i++ {
			dst, ok = b.parts[i].put(dst, v.Field(b.parts[i].field))
		}
		return dst, ok
	}
	dst, err := b.t.marshal(dst, v)
	return dst, err == nil
}

// get fails the reader for whatever is out of the ordinary.
func (b *binding) get(r *reader, v reflect.Value) {
	switch b.form {
	case asBool:
		v.SetBool(r.below(2) == 1)
	case asInt:
		n := r.varint()
		if v.SetInt(n); v.Int() != n {
			r.fail()
		}
	case asUint:
		n := r.varint()
		if v.SetUint(uint64(n)); n < 0 || v.Uint() != uint64(n) {
			r.fail()
		}
	case asFloat:
		v.SetFloat(r.float())
	case asString:
		text := r.text()
		if v.SetString(wire.View(text)); !utf8.Valid(text) {
			r.fail()
		}
	case asBytes:
		v.SetBytes(bytes.Clone(r.text()))
	case asPointer:
		if v.SetZero(); b.t.kind != KindOptional || r.below(2) == 1 {
			v.Set(reflect.New(b.goType.Elem()))
			b.parts[0].get(r, v.Elem())
		}
	case asSlice:
		count := r.itemCount(b.t)
		v.Set(reflect.MakeSlice(b.goType, count, count))
		for i := 0; i < count && !r.failed; i++ {
			b.parts[0].get(r, v.Index(i))
		}
	case asStruct:
		if len(b.parts) < v.NumField() {
			v.SetZero()
		}
		for i := range b.parts {
			b.parts[i].get(r, v.Field(b.parts[i].field))
		}
	default:
		start := r.rest
		if r.skip(b.t); r.failed || b.t.unmarshal(v, start[:len(start)-len(r.rest)]) != nil {
			r.fail()
		}
	}
}
