package value

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"unicode"
)

// Limits on a type. They bound every recursion over types and values.
const (
	MaxTypeDepth  = 32
	MaxTypeParts  = 4096
	maxTypeLength = 1 << 20
)

// Type describes the values on a connection. Types are immutable and match by structure.
type Type struct {
	kind    Kind
	depth   uint16
	parts   int32
	length  int32
	elem    *Type
	fields  []Field
	members []string
	// text is worked out on first use, because every batch of values names its type.
	text atomic.Pointer[string]
	// labels are what comes before each field in JSON. They too are made on first use.
	labels atomic.Pointer[[]string]
	// binding is to the Go type that it was last used with.
	binding atomic.Pointer[binding]
}

// Field is one named part of a record.
type Field struct {
	Name string
	Type *Type
}

// The types without parts. NullType is the type of a bare null. NothingType is the type of the
// items of an empty list: it gives way to any other during inference, and otherwise is NullType.
var (
	NothingType  = &Type{kind: KindNull}
	NullType     = &Type{kind: KindNull}
	BoolType     = &Type{kind: KindBool}
	IntType      = &Type{kind: KindInt}
	FloatType    = &Type{kind: KindFloat}
	StringType   = &Type{kind: KindString}
	BytesType    = &Type{kind: KindBytes}
	TimeType     = &Type{kind: KindTime}
	DurationType = &Type{kind: KindDuration}
)

// Scalars are the types that a single word names.
var Scalars = map[string]*Type{
	"null": NullType, "bool": BoolType, "int": IntType, "float": FloatType, "string": StringType,
	"bytes": BytesType, "time": TimeType, "duration": DurationType,
}

// ListOf returns the type of lists of elem.
func ListOf(elem *Type) *Type { return wrap(KindList, elem) }

// MapOf returns the type of maps from strings to elem.
func MapOf(elem *Type) *Type { return wrap(KindMap, elem) }

// OptionalOf returns the type that is elem or null.
func OptionalOf(elem *Type) *Type {
	if elem.kind == KindOptional || elem.kind == KindNull {
		return elem
	}
	return wrap(KindOptional, elem)
}

func wrap(kind Kind, elem *Type) *Type {
	t := &Type{kind: kind, elem: elem}
	t.count(elem)
	return t
}

// EnumOf returns the type of the given strings, whose order does not matter.
func EnumOf(members ...string) *Type {
	t := &Type{kind: KindEnum, members: slices.Compact(slices.Sorted(slices.Values(members)))}
	for _, member := range t.members {
		t.lengthen(len(member))
	}
	return t
}

// RecordOf returns the type of records with these fields, whose names must differ.
// It orders them by name.
func RecordOf(fields ...Field) *Type {
	t := &Type{kind: KindRecord, fields: slices.Clone(fields)}
	slices.SortFunc(t.fields, func(a, b Field) int { return strings.Compare(a.Name, b.Name) })
	for _, field := range fields {
		t.count(field.Type)
		t.lengthen(len(field.Name))
	}
	return t
}

func (t *Type) count(part *Type) {
	t.depth = max(t.depth, min(part.depth, MaxTypeDepth)+1)
	t.parts = min(t.parts+part.parts, MaxTypeParts) + 1
	t.lengthen(part.Length())
}

func (t *Type) lengthen(bytes int) {
	const punctuation = 4
	t.length = int32(min(t.Length()+min(bytes, maxTypeLength), maxTypeLength) + punctuation)
}

// Length is about that of the type's text, in constant time.
func (t *Type) Length() int { return int(t.length) }

// WithinLimits returns an error if the type is too deep or too large to use.
func (t *Type) WithinLimits() error {
	switch {
	case t.depth > MaxTypeDepth:
		return fmt.Errorf("a type may be nested %d deep at most", MaxTypeDepth)
	case t.parts > MaxTypeParts:
		return fmt.Errorf("a type may have %d parts at most", MaxTypeParts)
	case t.length > maxTypeLength:
		return fmt.Errorf("a type, written out, may have %d MiB at most", maxTypeLength>>20)
	}
	return nil
}

// Kind returns the type's outermost form.
func (t *Type) Kind() Kind { return t.kind }

// Elem returns what a list, map or optional holds, and otherwise nil.
func (t *Type) Elem() *Type { return t.elem }

// Required returns t without any optional around it.
func (t *Type) Required() *Type {
	if t.kind == KindOptional {
		return t.elem
	}
	return t
}

// Nullable reports whether null is a value of the type.
func (t *Type) Nullable() bool { return t.kind == KindOptional || t.kind == KindNull }

// HasText reports whether a value of the type can hold text or bytes anywhere, a map's keys included.
// Only those parts can share memory with the bytes that a value was decoded from.
func (t *Type) HasText() bool {
	switch t.kind {
	case KindString, KindBytes, KindEnum, KindMap:
		return true
	case KindList, KindOptional:
		return t.elem.HasText()
	}
	return slices.ContainsFunc(t.fields, func(field Field) bool { return field.Type.HasText() })
}

// Fields returns a record's fields, ordered by name.
func (t *Type) Fields() []Field { return t.fields }

// Members returns an enum's strings, in order.
func (t *Type) Members() []string { return t.members }

// FieldIndex returns the position of a record's field.
func (t *Type) FieldIndex(name string) (int, bool) {
	low, high := 0, len(t.fields)
	for high-low > 8 { // among a few, lengths alone rule out most
		if middle := (low + high) / 2; t.fields[middle].Name <= name {
			low = middle
		} else {
			high = middle
		}
	}
	for i := low; i < high; i++ {
		if t.fields[i].Name == name {
			return i, true
		}
	}
	return 0, false
}

// FieldNames returns the names of a record's fields, in order.
func (t *Type) FieldNames() []string {
	names := make([]string, len(t.fields))
	for i, field := range t.fields {
		names[i] = field.Name
	}
	return names
}

// Equal reports whether two types have the same structure.
func (t *Type) Equal(other *Type) bool {
	if t == other || t == nil || other == nil {
		return t == other
	}
	return t.kind == other.kind && t.elem.Equal(other.elem) && slices.Equal(t.members, other.members) &&
		slices.EqualFunc(t.fields, other.fields, func(a, b Field) bool { return a.Name == b.Name && a.Type.Equal(b.Type) })
}

// String returns the canonical text of the type, which ParseType reads.
func (t *Type) String() string {
	text := t.text.Load()
	if text == nil {
		text = new(string(t.appendText(nil)))
		t.text.Store(text)
	}
	return *text
}

func (t *Type) appendText(text []byte) []byte {
	switch t.kind {
	case KindList, KindMap, KindOptional:
		text = append(append(text, t.kind.String()...), '(')
		return append(t.elem.appendText(text), ')')
	case KindEnum:
		text = append(text, "enum("...)
		for i, member := range t.members {
			text = strconv.AppendQuote(separate(text, i), member)
		}
		return append(text, ')')
	case KindRecord:
		text = append(text, '{')
		for i, field := range t.fields {
			text = append(separate(text, i), quoteIfOdd(field.Name)...)
			text = field.Type.appendText(append(text, " = "...))
		}
		return append(text, '}')
	}
	return append(text, t.kind.String()...)
}

func separate(text []byte, position int) []byte {
	if position == 0 {
		return text
	}
	return append(text, ", "...)
}

func quoteIfOdd(name string) string {
	if name == "" || strings.IndexFunc(name, endsWord) >= 0 {
		return strconv.Quote(name)
	}
	return name
}

func endsWord(r rune) bool { return r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) }
