package value

import (
	"encoding/binary"
	"errors"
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
