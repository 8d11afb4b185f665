package version

import (
	"reflect"
	"strconv"
	"sync"
)

// Needed returns the version that a Body must have before v is written. That is the highest `since` tag,
// such as `since:"5"`, among the fields that are set anywhere in v, or 0 if there is none.
func Needed(v any) Number { return needed(reflect.ValueOf(v)) }

func needed(v reflect.Value) (most Number) {
	if !v.IsValid() || !isTagged(v.Type()) {
		return 0
	}
	switch v.Kind() {
	case reflect.Pointer:
		return needed(v.Elem())
	case reflect.Slice, reflect.Array, reflect.Map:
		for _, item := range v.Seq2() {
			most = max(most, needed(item))
		}
	case reflect.Struct:
		for field, content := range v.Fields() {
			if !content.IsZero() {
				most = max(most, Since(field), needed(content))
			}
		}
	}
	return most
}

// Since returns the version that a field's tag names, or 0.
func Since(field reflect.StructField) Number {
	n, _ := strconv.Atoi(field.Tag.Get("since"))
	return Number(n)
}

// tagged remembers the answers of isTagged, so that a walk costs little where no field is new.
var tagged sync.Map

// isTagged reports whether a value of this type can hold a field with a tag.
func isTagged(t reflect.Type) bool {
	known, found := tagged.Load(t)
	if !found {
		known, _ = tagged.LoadOrStore(t, reachesTag(t, map[reflect.Type]bool{}))
	}
	return known.(bool)
}

func reachesTag(t reflect.Type, seen map[reflect.Type]bool) bool {
	if seen[t] {
		return false
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return reachesTag(t.Elem(), seen)
	case reflect.Struct:
		for field := range t.Fields() {
			if Since(field) != 0 || reachesTag(field.Type, seen) {
				return true
			}
		}
	}
	return false
}
