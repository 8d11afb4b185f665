package expr

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Unify returns the narrowest type that holds the values of both a and b.
func Unify(a, b *value.Type) (*value.Type, bool) {
	switch {
	case a == b || b == value.NothingType:
		return a, true
	case a == value.NothingType:
		return b, true
	case a.Kind() == value.KindNull:
		return value.OptionalOf(b), true
	case b.Kind() == value.KindNull:
		return value.OptionalOf(a), true
	case a.Nullable() || b.Nullable():
		return unifyWithin(value.OptionalOf, a.Required(), b.Required())
	case a.Kind() > b.Kind():
		a, b = b, a
	}
	switch [2]value.Kind{a.Kind(), b.Kind()} {
	case [2]value.Kind{value.KindInt, value.KindFloat}:
		return b, true
	case [2]value.Kind{value.KindString, value.KindEnum}:
		return a, true
	case [2]value.Kind{value.KindEnum, value.KindEnum}:
		return value.EnumOf(slices.Concat(a.Members(), b.Members())...), true
	case [2]value.Kind{value.KindList, value.KindList}:
		return unifyWithin(value.ListOf, a.Elem(), b.Elem())
	case [2]value.Kind{value.KindMap, value.KindMap}:
		return unifyWithin(value.MapOf, a.Elem(), b.Elem())
	case [2]value.Kind{value.KindMap, value.KindRecord}:
		if entries, ok := asMap(b); ok {
			return Unify(a, entries)
		}
	case [2]value.Kind{value.KindRecord, value.KindRecord}:
		return unifyRecords(a, b)
	}
	return a, a.Kind() == b.Kind()
}

func unifyWithin(wrap func(*value.Type) *value.Type, a, b *value.Type) (*value.Type, bool) {
	elem, ok := Unify(a, b)
	if !ok {
		return nil, false
	}
	return wrap(elem), true
}

func unifyRecords(a, b *value.Type) (*value.Type, bool) {
	if !slices.Equal(a.FieldNames(), b.FieldNames()) {
		return nil, false
	}
	fields := slices.Clone(a.Fields())
	for i, other := range b.Fields() {
		var ok bool
		if fields[i].Type, ok = Unify(fields[i].Type, other.Type); !ok {
			return nil, false
		}
	}
	return value.RecordOf(fields...), true
}

// asMap returns the type of a map that could hold all of a record's fields.
func asMap(record *value.Type) (*value.Type, bool) {
	elem := value.NothingType
	for _, field := range record.Fields() {
		var ok bool
		if elem, ok = Unify(elem, field.Type); !ok {
			return nil, false
		}
	}
	return value.MapOf(elem), true
}

// Conversion rewrites a value for another type. It is nil where the value can stay as it is. Rather than add
// more items than a value may have, it panics, which fails a component's call. Others use Try.
type Conversion func(value.Value) value.Value

// Apply converts v.
func (c Conversion) Apply(v value.Value) value.Value {
	if c == nil {
		return v
	}
	return c(v)
}

// Try is Apply with an error in place of the panic.
func (c Conversion) Try(v value.Value) (converted value.Value, err error) {
	defer func() {
		if caught := recover(); caught == value.ErrTooManyItems { //nolint:errorlint // it is what Pay panics with
			err = value.ErrTooManyItems
		} else if caught != nil {
			panic(caught)
		}
	}()
	return c.Apply(v), nil
}

// A value can grow thousands of times over, so a conversion pays for the items that it adds, before adding them.
type conversion func(v value.Value, with payer) value.Value

// payer is a vm.Machine, or something that fails as one does.
type payer interface{ Pay(items int) }

// itemsLeft pays for as many items as one value may have.
type itemsLeft int

func (left *itemsLeft) Pay(items int) {
	if *left -= itemsLeft(items); *left < 0 {
		panic(value.ErrTooManyItems)
	}
}

func bounded(c conversion, err error) (Conversion, error) {
	if c == nil {
		return nil, err
	}
	return func(v value.Value) value.Value { return c(v, new(itemsLeft(value.MaxItems))) }, nil
}

func (c conversion) part(v value.Value, with payer) value.Value {
	if c == nil {
		return v
	}
	return c(v, with)
}

// Convert returns how values of one type become values of another, losing nothing: an int widens
// to a float, an enum to a string, a record to a map, and anything to an optional.
func Convert(from, to *value.Type) (Conversion, error) { return bounded(converter{}.between(from, to)) }

// Project is Convert, but it also drops the fields that the second type does not have.
func Project(from, to *value.Type) (Conversion, error) {
	return bounded(converter{dropFields: true}.between(from, to))
}

type converter struct {
	dropFields bool
	// parseText lets a string become an enum, a time or a duration. That can fail, so it is only
	// for constants, which are converted before anything runs.
	parseText bool
}

func (c converter) between(from, to *value.Type) (conversion, error) {
	if from == to || from == value.NothingType || from.Kind() == value.KindNull && to.Nullable() {
		return nil, nil
	}
	if to.Kind() == value.KindOptional {
		return unlessNull(c.between(from.Required(), to.Elem()))
	}
	switch pair := [2]value.Kind{from.Kind(), to.Kind()}; pair {
	case [2]value.Kind{value.KindInt, value.KindFloat}:
		return func(v value.Value, _ payer) value.Value { return value.Float(v.Float()) }, nil
	case [2]value.Kind{value.KindEnum, value.KindString}:
		return nil, nil
	case [2]value.Kind{value.KindList, value.KindList}, [2]value.Kind{value.KindMap, value.KindMap}:
		return c.items(from, to)
	case [2]value.Kind{value.KindRecord, value.KindMap}:
		return c.entries(from, to)
	case [2]value.Kind{value.KindRecord, value.KindRecord}:
		return c.fields(from, to)
	}
	if c.parseText && from.Kind() == value.KindString && writtenAsText(to) {
		return func(v value.Value, _ payer) value.Value { return must(to.ParseText(v.Text())) }, nil
	}
	if from.Kind() == to.Kind() && len(value.EnumOf(slices.Concat(from.Members(), to.Members())...).Members()) == len(to.Members()) {
		return nil, nil
	}
	return nil, fmt.Errorf("expected %s, found %s%s", to, from, conversionHint(from, to))
}

func writtenAsText(t *value.Type) bool {
	return t.Kind() == value.KindEnum || t.Kind() == value.KindTime || t.Kind() == value.KindDuration
}

func conversionHint(from, to *value.Type) string {
	switch {
	case from.Kind() == value.KindOptional:
		return nullHint
	case from.Kind() == value.KindFloat && to.Kind() == value.KindInt:
		return "; use round, floor or div"
	case isNumber(from) && to.Kind() == value.KindDuration:
		return `; write it with a unit, in quotes, such as "90s"`
	case to.Kind() == value.KindString:
		return `; make it text with "${...}"`
	}
	return ""
}

const nullHint = "; it may be null, so test it with != null first, or use coalesce(x, fallback)"

func isNumber(t *value.Type) bool { return t.Kind() == value.KindInt || t.Kind() == value.KindFloat }

func unlessNull(convert conversion, err error) (conversion, error) {
	if convert == nil {
		return nil, err
	}
	return func(v value.Value, with payer) value.Value {
		if v.IsNull() {
			return v
		}
		return convert(v, with)
	}, nil
}

func (c converter) items(from, to *value.Type) (conversion, error) {
	convert, err := c.between(from.Elem(), to.Elem())
	if err != nil {
		return nil, fmt.Errorf("in a %s: %w", to.Kind(), err)
	} else if convert == nil {
		return nil, nil
	}
	first, stride, build := 0, 1, func(items []value.Value) value.Value { return value.List(items...) }
	if to.Kind() == value.KindMap {
		first, stride, build = 1, 2, value.SortedMap
	}
	return func(v value.Value, with payer) value.Value {
		items := slices.Clone(v.Items())
		for i := first; i < len(items); i += stride {
			items[i] = convert(items[i], with)
		}
		return build(items)
	}, nil
}

func (c converter) entries(from, to *value.Type) (conversion, error) {
	fields := from.Fields()
	conversions := make([]conversion, len(fields))
	for i, field := range fields {
		var err error
		if conversions[i], err = c.between(field.Type, to.Elem()); err != nil {
			return nil, value.AtField(field.Name, err)
		}
	}
	return func(v value.Value, with payer) value.Value {
		with.Pay(len(fields))
		pairs := make([]value.Value, 0, 2*len(fields))
		for i, field := range fields {
			pairs = append(pairs, value.String(field.Name), conversions[i].part(v.Index(i), with))
		}
		return value.SortedMap(pairs)
	}, nil
}

func (c converter) fields(from, to *value.Type) (conversion, error) {
	for _, field := range from.Fields() {
		if _, wanted := to.FieldIndex(field.Name); !wanted && !c.dropFields {
			return nil, fmt.Errorf("unknown field %q%s", field.Name, Suggest(field.Name, to.FieldNames()))
		}
	}
	type origin struct {
		index   int
		present bool
		convert conversion
	}
	origins, same := make([]origin, len(to.Fields())), len(from.Fields()) == len(to.Fields())
	for i, field := range to.Fields() {
		o := &origins[i]
		var err error
		if o.index, o.present = from.FieldIndex(field.Name); o.present {
			o.convert, err = c.between(from.Fields()[o.index].Type, field.Type)
		} else if !field.Type.Nullable() {
			err = fmt.Errorf("missing; expected %s", field.Type)
		}
		if err != nil {
			return nil, value.AtField(field.Name, err)
		}
		same = same && o.present && o.convert == nil
	}
	if same {
		return nil, nil
	}
	return func(v value.Value, with payer) value.Value {
		with.Pay(max(0, len(origins)-v.Len()))
		fields := make([]value.Value, len(origins))
		for i, o := range origins {
			if o.present {
				fields[i] = o.convert.part(v.Index(o.index), with)
			}
		}
		return value.Record(fields...)
	}, nil
}
