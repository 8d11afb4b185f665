package value

import (
	"encoding/binary"
	"errors"
	"slices"
)

// ErrTooWide is returned for a value that widening would take past a limit.
var ErrTooWide = errors.New("the value is too large in its wider type")

// Widen appends the binary form, in the wider type t, of a value that is given in that of the type from. It builds
// nothing, so the result may have any number of items, but only so many bytes. On error it returns dst as it was.
func (t *Type) Widen(dst []byte, from *Type, data []byte, bytes int) ([]byte, error) {
	w := widener{reader{rest: data}, dst, len(dst) + bytes}
	if w.value(from, t); len(w.out) > w.most {
		return dst, ErrTooWide
	}
	if err := w.in.finish(); err != nil {
		return dst, err
	}
	return w.out, nil
}

type widener struct {
	in   reader
	out  []byte
	most int
}

func (w *widener) value(from, to *Type) {
	switch {
	case from.kind == KindNull:
		w.out = append(w.out, byte(w.in.below(1)))
	case to.kind == KindOptional:
		present := from.kind != KindOptional || w.in.below(2) == 1
		if w.out = appendFlag(w.out, present); present {
			w.value(from.Required(), to.elem)
		}
	case from.kind == KindList || from.kind == KindMap:
		count := w.in.statedCount(from)
		if from.kind == KindMap {
			w.out = binary.AppendUvarint(w.out, uint64(count/2))
		} else {
			w.out = binary.AppendUvarint(w.out, uint64(count))
		}
		for i := 0; i < count && !w.in.failed && len(w.out) <= w.most; i++ {
			w.value(from.itemType(i), to.itemType(i))
		}
	case from.kind == KindRecord:
		w.record(from.fields[:w.in.statedCount(from)], to)
	case from.kind == KindString && to.kind == KindRecord: // only a file's waiting lines do this
		line := max(0, slices.IndexFunc(to.fields, func(f Field) bool { return f.Type.kind == KindString }))
		w.record([]Field{{Name: to.fields[line].Name, Type: from}}, to)
	default:
		w.out = to.Append(w.out, w.in.value(from))
	}
}

func (w *widener) record(fields []Field, to *Type) {
	if to.kind == KindMap {
		w.out = binary.AppendUvarint(w.out, uint64(len(fields)))
		for _, field := range fields {
			w.out = appendText(w.out, field.Name)
			w.value(field.Type, to.elem)
		}
		return
	}
	if len(to.fields) == 0 {
		w.out = append(w.out, 0)
	}
	for _, field := range to.fields {
		if len(fields) > 0 && fields[0].Name == field.Name {
			w.value(fields[0].Type, field.Type)
			fields = fields[1:]
		} else {
			w.out = appendFlag(w.out, false)
		}
	}
}

// MostWidened bounds the length, in the wider type t, of a value that has so many bytes in the type from.
func (t *Type) MostWidened(from *Type, bytes int64) int64 {
	once, each := growth(from, t)
	return bytes + once + min(bytes, MaxItems)*each
}

// growth bounds the bytes that widening adds: once, and for each item of a list or map.
func growth(from, to *Type) (once, each int64) {
	if from.kind == KindNull {
		return 0, 0
	}
	if to.kind == KindOptional && from.kind != KindOptional {
		once++
	}
	switch from, to = from.Required(), to.Required(); {
	case from.kind == KindList || from.kind == KindMap:
		item, nested := growth(from.elem, to.elem)
		each = item + nested
	case from.kind == KindRecord:
		once += int64(max(len(to.fields)-len(from.fields), 0))
		for _, field := range from.fields {
			wider := to.elem
			if i, found := to.FieldIndex(field.Name); found {
				wider = to.fields[i].Type
			} else { // a map's key, with its length and its share of the count
				once += int64(len(field.Name)) + 4
			}
			inner, nested := growth(field.Type, wider)
			once, each = once+inner, each+nested
		}
	case from.kind == KindString && to.kind == KindRecord:
		once += int64(len(to.fields))
	case from.kind == KindInt && to.kind == KindFloat:
		once += 7
	case from.kind == KindEnum && !from.Equal(to):
		longest := 0
		for i := 0; to.kind == KindString && i < len(from.members); i++ {
			longest = max(longest, len(from.members[i]))
		}
		once += int64(longest) + 2
	}
	return once, each
}

// MayPassItems reports whether widening may take a value that has so many bytes in the type from past MaxItems.
func (t *Type) MayPassItems(from *Type, bytes int64) bool {
	d := densityOf(from, t)
	return d.adds && float64(d.items)+float64(bytes)*d.perByte > MaxItems
}

// density bounds the items of a widened value by the bytes that it had.
type density struct {
	// Beside the contents of its lists and maps, it has at most items, and had at least bytes.
	items, bytes int
	// perByte is the most items that a byte of those contents becomes.
	perByte float64
	// adds is set if it can have more items than before.
	adds bool
}

func densityOf(from, to *Type) (d density) {
	nullable := from.Nullable()
	switch from, to = from.Required(), to.Required(); from.kind {
	case KindList, KindMap:
		each := densityOf(from.elem, to.elem)
		if from.kind == KindMap {
			each.items, each.bytes = each.items+1, each.bytes+1
		}
		d.perByte, d.adds = max(each.perByte, float64(each.items+1)/float64(each.bytes)), each.adds
	case KindRecord, KindString:
		if d.items = len(to.fields); to.kind == KindMap {
			d.items = 2 * len(from.fields)
		}
		d.adds = d.items > len(from.fields)
		for _, field := range from.fields {
			wider := to.elem
			if i, found := to.FieldIndex(field.Name); found {
				wider = to.fields[i].Type
			}
			inner := densityOf(field.Type, wider)
			d = density{d.items + inner.items, d.bytes + inner.bytes, max(d.perByte, inner.perByte), d.adds || inner.adds}
		}
	}
	if nullable || d.bytes == 0 {
		d.bytes = 1
	}
	return d
}
