package kinds

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// No kind saves its last value, but a key tells the part of it that it was taken from.

// picked is an attribute that is just value.FIELD, or the whole value if field is "".
type picked struct {
	field string
	of    *component.Type
}

func pick(b component.Builder, attribute string, in *component.Type) (picked, bool) {
	fields, bare := b.Reads(attribute, "value")
	if !bare {
		return picked{}, false
	} else if fields[0] == "" {
		return picked{of: in}, true
	}
	i, found := in.FieldIndex(fields[0])
	if !found {
		return picked{}, false
	}
	return picked{fields[0], in.Fields()[i].Type}, true
}

// fromKey undoes what Builder.Key does.
func (p picked) fromKey(key string) (component.Value, error) {
	if kind := p.of.Kind(); kind == value.KindString || kind == value.KindEnum {
		return p.of.ParseText(key)
	}
	return p.of.ParseJSON([]byte(key))
}

// presentEmitted gives a present value to a kind whose emit is left out, or needs only the state and the key.
func presentEmitted(b component.Builder, in, state *component.Type) {
	if !b.Has("emit") {
		b.Present(component.StateIsPresent)
		return
	}
	vars := []component.Var{{Name: "state", Type: state}}
	key, told := pick(b, "key", in)
	reads, _ := b.Reads("emit", "value")
	switch {
	case len(reads) == 0:
	case told && key.field == "":
		vars = append(vars, valueOf(in))
	case told && !slices.ContainsFunc(reads, func(field string) bool { return field != key.field }):
		vars = append(vars, valueOf(component.RecordOf(component.Field{Name: key.field, Type: key.of})))
	default:
		return
	}
	e := b.Lasting("emit", vars...)
	if e == nil {
		return
	}
	b.Present(func(name string, state component.Value) (v component.Value, _ component.Presence) {
		args, err := []component.Value{state}, error(nil)
		if len(vars) > 1 {
			if v, err = key.fromKey(name); key.field != "" {
				v = component.Record(v)
			}
			args = append(args, v)
		}
		if err == nil {
			v, err = e.Eval(time.Time{}, args...)
		}
		if err != nil {
			return v, component.Absent
		}
		return v, component.Lasting
	})
}

// presentChanged gives a present value to a changed whose key and state are all of the value.
// One that was never news is no reason to act.
func presentChanged(b component.Builder, in *component.Type, first bool) {
	is := component.Remembered
	if first {
		is = component.Lasting
	}
	by, saved := pick(b, "by", in)
	if !b.Has("by") || saved && by.field == "" {
		b.Present(func(_ string, state component.Value) (component.Value, component.Presence) { return state, is })
		return
	}
	key, told := pick(b, "key", in)
	if !saved || !told || len(in.Fields()) != 2 || key.field == "" || key.field == by.field {
		return
	}
	b.Present(func(name string, state component.Value) (component.Value, component.Presence) {
		v, err := key.fromKey(name)
		switch {
		case err != nil:
			return v, component.Absent
		case in.Fields()[0].Name == key.field:
			return component.Record(v, state), is
		}
		return component.Record(state, v), is
	})
}
