package component

import (
	"bytes"
	"cmp"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Codec converts between a Go type and Values.
type Codec[T any] struct{ *mapping }

// CodecOf returns the Codec for T, which is built from these Go types:
//
//	bool, string, []byte, time.Time, time.Duration     the type of that name
//	int, int64; float64                                int; float
//	[]E, map[string]E, *E                              list, map and optional of E
//	struct                                             a record of its exported fields
//
// A field is named by its json tag, or else by its name in snake case. An embedded struct is a field too, unless its
// name is unexported and it has no tag: its fields then count as the outer one's. A struct with only hidden fields is refused.
// The zero time.Time stays zero, also in JSON and text; expressions see it as the earliest time, which no duration moves.
func CodecOf[T any]() (Codec[T], error) {
	goType := reflect.TypeFor[T]()
	if known, ok := mappings.Load(goType); ok {
		return Codec[T]{known.(*mapping)}, nil
	}
	m, err := mappingOf(goType, nil)
	if err != nil {
		return Codec[T]{}, fmt.Errorf("the Go type %s has no Bodyline type: %w", goType, err)
	}
	mappings.Store(goType, m)
	return Codec[T]{m}, nil
}

// Type returns the type of the Values.
func (c Codec[T]) Type() *Type { return c.of }

// Encode copies item into a Value. It refuses NaN, infinities, invalid UTF-8 and distant times.
func (c Codec[T]) Encode(item T) (Value, error) {
	v, err := c.encode(reflect.ValueOf(&item).Elem())
	if err != nil {
		return Value{}, err
	}
	return v, c.of.Check(v)
}

// Decode copies v, which must have the Codec's type, into a Go value.
func (c Codec[T]) Decode(v Value) (item T) {
	c.decode(v, reflect.ValueOf(&item).Elem())
	return item
}

// mapping ties one Go type to its Type.
type mapping struct {
	of     *Type
	parts  []*mapping // the element, or the fields in the record's order
	fields [][]int    // each field's index in the struct
}

var (
	mappings  sync.Map // reflect.Type to *mapping
	wordStart = regexp.MustCompile(`([a-z0-9])([A-Z])`)

	namedTypes = map[reflect.Type]*Type{
		reflect.TypeFor[time.Time](): TimeType, reflect.TypeFor[time.Duration](): DurationType, reflect.TypeFor[[]byte](): BytesType,
	}
	plainKinds = map[reflect.Kind]*Type{
		reflect.Bool: BoolType, reflect.Int: IntType, reflect.Int64: IntType, reflect.Float64: FloatType, reflect.String: StringType,
	}
)

func mappingOf(goType reflect.Type, enclosing []reflect.Type) (*mapping, error) {
	if t, ok := namedTypes[goType]; ok {
		return &mapping{of: t}, nil
	}
	if t, ok := plainKinds[goType.Kind()]; ok {
		return &mapping{of: t}, nil
	}
	if slices.Contains(enclosing, goType) {
		return nil, fmt.Errorf("%s contains itself", goType)
	}
	enclosing = append(enclosing, goType)
	var wrap func(*Type) *Type
	switch kind := goType.Kind(); {
	case kind == reflect.Struct:
		return structMapping(goType, enclosing)
	case kind == reflect.Slice:
		wrap = ListOf
	case kind == reflect.Map && goType.Key() == reflect.TypeFor[string]():
		wrap = MapOf
	case kind == reflect.Pointer && goType.Elem().Kind() != reflect.Pointer:
		wrap = OptionalOf
	default:
		return nil, fmt.Errorf("%s is not supported", goType)
	}
	elem, err := mappingOf(goType.Elem(), enclosing)
	if err != nil {
		return nil, err
	}
	return &mapping{of: wrap(elem.of), parts: []*mapping{elem}}, nil
}

// savedFields lists a struct's fields that have a place in its record.
func savedFields(goType reflect.Type) (saved []reflect.StructField, err error) {
	opened, hidden := map[string]bool{"[]": true}, false
	for _, field := range reflect.VisibleFields(goType) {
		switch tag, embeds := tagOf(field), field.Anonymous && !field.IsExported(); {
		case tag == "-" || !opened[fmt.Sprint(field.Index[:len(field.Index)-1])]:
		case embeds && field.Type.Kind() == reflect.Pointer:
			return nil, fmt.Errorf("the embedded %s cannot be set; export it, or embed it without the pointer", field.Type)
		case embeds && field.Type.Kind() == reflect.Struct && tag == "":
			opened[fmt.Sprint(field.Index)] = true
		case field.IsExported() || embeds && field.Type.Kind() == reflect.Struct:
			saved = append(saved, field)
		default:
			hidden = true
		}
	}
	if hidden && len(saved) == 0 {
		return nil, fmt.Errorf(`%s has no exported field, so nothing of it would be kept; to leave it out, tag it json:"-"`, goType)
	}
	return saved, nil
}

func tagOf(field reflect.StructField) string {
	name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
	return name
}

func structMapping(goType reflect.Type, enclosing []reflect.Type) (*mapping, error) {
	saved, err := savedFields(goType)
	if err != nil {
		return nil, err
	}
	var fields []Field
	parts, positions := map[string]*mapping{}, map[string][]int{}
	for _, field := range saved {
		name := cmp.Or(tagOf(field), strings.ToLower(wordStart.ReplaceAllString(field.Name, "${1}_$2")))
		if parts[name] != nil {
			return nil, fmt.Errorf("two fields are named %q", name)
		}
		part, err := mappingOf(field.Type, enclosing)
		if err != nil {
			return nil, value.AtField(name, err)
		}
		parts[name], positions[name] = part, field.Index
		fields = append(fields, Field{Name: name, Type: part.of})
	}
	m := &mapping{of: RecordOf(fields...)}
	for _, name := range m.of.FieldNames() {
		m.parts, m.fields = append(m.parts, parts[name]), append(m.fields, positions[name])
	}
	return m, nil
}

func (m *mapping) encode(from reflect.Value) (Value, error) {
	switch m.of.Kind() {
	case value.KindBool:
		return Bool(from.Bool()), nil
	case value.KindInt:
		return Int(from.Int()), nil
	case value.KindFloat:
		return Float(from.Float()), nil
	case value.KindString:
		return String(from.String()), nil
	case value.KindBytes:
		return Bytes(bytes.Clone(from.Bytes())), nil
	case value.KindDuration:
		return Duration(time.Duration(from.Int())), nil
	case value.KindTime:
		return encodeTime(from.Interface().(time.Time))
	case value.KindOptional:
		if from.IsNil() {
			return Value{}, nil
		}
		return m.parts[0].encode(from.Elem())
	case value.KindList:
		items, err := encodeEach(from.Len(), func(i int) (Value, error) { return m.parts[0].encode(from.Index(i)) })
		return List(items...), err
	case value.KindRecord:
		fields, err := encodeEach(len(m.parts), func(i int) (Value, error) { return m.parts[i].encode(from.FieldByIndex(m.fields[i])) })
		return Record(fields...), err
	}
	entries := make(map[string]Value, from.Len())
	for key, entry := range from.Seq2() {
		var err error
		if entries[key.String()], err = m.parts[0].encode(entry); err != nil {
			return Value{}, err
		}
	}
	return Map(entries), nil
}

func encodeTime(t time.Time) (Value, error) {
	switch {
	case t.IsZero():
		return value.NoTime, nil
	case !value.TimeFits(t):
		return Value{}, fmt.Errorf("%v is outside the years 1678 to 2261", t)
	}
	return Time(t), nil
}

func encodeEach(count int, encode func(int) (Value, error)) (items []Value, err error) {
	items = make([]Value, count)
	for i := 0; i < count && err == nil; i++ {
		items[i], err = encode(i)
	}
	return items, err
}

func (m *mapping) decode(v Value, into reflect.Value) {
	switch m.of.Kind() {
	case value.KindBool:
		into.SetBool(v.Bool())
	case value.KindInt, value.KindDuration:
		if into.OverflowInt(v.Int()) {
			panic(fmt.Sprintf("%d does not fit in this host's int; use int64", v.Int()))
		}
		into.SetInt(v.Int())
	case value.KindFloat:
		into.SetFloat(v.Float())
	case value.KindString:
		into.SetString(v.Text())
	case value.KindBytes:
		into.SetBytes(bytes.Clone(v.Bytes()))
	case value.KindTime:
		if !v.Equal(value.NoTime) {
			into.Set(reflect.ValueOf(v.Time()))
		}
	case value.KindOptional:
		if !v.IsNull() {
			into.Set(reflect.New(into.Type().Elem()))
			m.parts[0].decode(v, into.Elem())
		}
	case value.KindList:
		into.Set(reflect.MakeSlice(into.Type(), v.Len(), v.Len()))
		for i, item := range v.Items() {
			m.parts[0].decode(item, into.Index(i))
		}
	case value.KindRecord:
		for i, field := range v.Items() {
			m.parts[i].decode(field, into.FieldByIndex(m.fields[i]))
		}
	case value.KindMap:
		into.Set(reflect.MakeMapWithSize(into.Type(), v.Len()))
		for pair := range slices.Chunk(v.Items(), 2) {
			entry := reflect.New(into.Type().Elem()).Elem()
			m.parts[0].decode(pair[1], entry)
			into.SetMapIndex(reflect.ValueOf(pair[0].Text()), entry)
		}
	}
}
