package value

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// MaxItems bounds the items, fields and keys of one value, at all depths together. Each takes 24
// bytes of memory, however little it takes in JSON or in the binary form.
const MaxItems = 1_000_000

// Wrapping is how many more items, and bytes, state or an effect's order may have than a value. A kind can so keep the largest value with its own notes.
const Wrapping = 256

// ErrTooManyItems is returned for a value past MaxItems.
var ErrTooManyItems = fmt.Errorf("a value may have at most %d items, counting every field, key and nested item", MaxItems)

// CheckItems returns an error if v is past MaxItems. It walks only a value that is large enough to be.
func (v Value) CheckItems() error {
	if v.head.size() > MaxItems && v.CountItems() > MaxItems {
		return ErrTooManyItems
	}
	return nil
}

// CountItems counts the items in v as MaxItems does, and gives up once it is past that and Wrapping.
func (v Value) CountItems() int {
	items := v.Items()
	count := len(items)
	for i := 0; i < len(items) && count <= MaxItems+Wrapping; i++ {
		count += items[i].CountItems()
	}
	return count
}

// Finite reports whether f is a number that a Value may hold.
func Finite(f float64) bool { return math.Abs(f) <= math.MaxFloat64 }

// Check returns an error unless v has type t. Values that were decoded, parsed or computed by an
// expression need no check; those built by hand do.
func (t *Type) Check(v Value) error {
	if err := v.CheckItems(); err != nil {
		return err
	}
	return t.CheckType(v)
}

// CheckType is Check without the limit on items.
func (t *Type) CheckType(v Value) error {
	if v.IsNull() && t.Nullable() {
		return nil
	}
	t = t.Required()
	switch {
	case v.Kind() == KindString && (t.kind == KindString || t.kind == KindEnum):
		_, err := t.ParseText(v.Text())
		return err
	case v.Kind() != t.kind:
		return fmt.Errorf("expected %s, found %s", brief(t.String()), v.Kind())
	case v.Kind() == KindFloat && !Finite(v.Float()):
		return fmt.Errorf("%v is not a finite number", v.Float())
	case v.Kind() == KindRecord && v.Len() != len(t.fields):
		return fmt.Errorf("expected %s, found a record of %d fields", brief(t.String()), v.Len())
	case v.Kind() == KindMap && len(v.Items())%2 != 0:
		return errors.New("a map's last key has no value")
	}
	return t.checkItems(v.Items())
}

func (t *Type) checkItems(items []Value) error {
	for i, item := range items {
		err := t.itemType(i).CheckType(item)
		if t.kind == KindMap && i%2 == 0 && i > 0 && item.Text() <= items[i-2].Text() {
			err = errors.New("a map's keys must ascend")
		}
		switch {
		case err == nil:
		case t.kind == KindRecord:
			return AtField(t.fields[i].Name, err)
		case t.kind == KindMap:
			return AtField(items[i&^1].Text(), err)
		default:
			return AtIndex(i, err)
		}
	}
	return nil
}

// pathError says where in a value something is wrong.
type pathError struct {
	path  string
	cause error
}

func (e *pathError) Error() string { return strings.TrimPrefix(e.path, ".") + ": " + e.cause.Error() }
func (e *pathError) Unwrap() error { return e.cause }

// AtField places err inside a record's field or a map's entry.
func AtField(name string, err error) error { return within("."+quoteIfOdd(brief(name)), err) }

// AtIndex places err inside a list's item.
func AtIndex(i int, err error) error { return within("["+strconv.Itoa(i)+"]", err) }

func within(step string, err error) error {
	var inner *pathError
	if errors.As(err, &inner) {
		return &pathError{step + inner.path, inner.cause}
	}
	return &pathError{step, err}
}
