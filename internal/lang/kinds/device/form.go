package device

import (
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// form converts between a Go type and the values that a program saves for it. In an earlier language those lack some fields.
type form[T any] struct {
	codec component.Codec[T]
	saved *component.Type
	// kept has the position among T's fields of each that is saved. It is nil if all are.
	kept []int
}

// formWithout returns the form that saves all but some optional fields.
func formWithout[T any](names ...string) form[T] {
	whole := form[T]{codec: Codec[T](), saved: Codec[T]().Type()}
	var fields []value.Field
	var kept []int
	for i, field := range whole.saved.Fields() {
		if !slices.Contains(names, field.Name) {
			fields, kept = append(fields, field), append(kept, i)
		}
	}
	if len(fields) == len(whole.saved.Fields()) {
		return whole
	}
	return form[T]{codec: whole.codec, saved: value.RecordOf(fields...), kept: kept}
}

func (f form[T]) isFormer() bool { return f.kept != nil }

// isBare reports whether the form saves its one field by itself, and not in a record.
func (f form[T]) isBare() bool { return f.saved.Kind() != value.KindRecord }

func (f form[T]) encode(item T) (component.Value, error) {
	v, err := f.codec.Encode(item)
	if err != nil || f.kept == nil {
		return v, err
	}
	if f.isBare() {
		return v.Index(f.kept[0]), nil
	}
	fields := make([]component.Value, len(f.kept))
	for i, at := range f.kept {
		fields[i] = v.Index(at)
	}
	return value.Record(fields...), nil
}

func (f form[T]) decode(v component.Value) T {
	if f.kept == nil {
		return f.codec.Decode(v)
	}
	if f.isBare() {
		v = value.Record(v)
	}
	fields := make([]component.Value, len(f.codec.Type().Fields()))
	for i, at := range f.kept {
		fields[at] = v.Index(i)
	}
	return f.codec.Decode(value.Record(fields...))
}
