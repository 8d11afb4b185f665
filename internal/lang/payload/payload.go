// Package payload reads what devices send: JSON or bare text, loosely typed, with more fields
// than anyone asked for. It bends to a device's spelling, but never makes up a reading.
package payload

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/pattern"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// ErrMissing is returned if the device gave none of the readings that a type requires. If it gave only some,
// the error is another, so that they are not passed over unnoticed.
var ErrMissing = errors.New("there is no reading")

var errNotUTF8 = errors.New("it is not UTF-8 text")

// Read reads data as type t. A path leads to a part of it first, by keys and list positions.
// Times without an offset are in the location of now. Of two that the clocks show alike, the one nearer to now is meant.
func Read(t *value.Type, data []byte, now time.Time, path ...string) (value.Value, error) {
	return (*Trees)(nil).Read(t, data, now, path...)
}

// Read is the package's, and parses data only if it has no tree for that yet. data must not change until Reset.
func (ts *Trees) Read(t *value.Type, data []byte, now time.Time, path ...string) (value.Value, error) {
	whole, r := len(path) == 0, reading{now: now, arena: ts.Memory()}
	if whole && t.Required().Kind() == value.KindBytes {
		return value.Bytes(data), nil
	}
	data = trim(data)
	if whole && t.Required().Kind() == value.KindString && !bytes.HasPrefix(data, []byte(`"`)) {
		return r.read(t, textNode(wire.View(data)), nil)
	}
	n, err := ts.of(data)
	if err != nil {
		return value.Value{}, err
	}
	return r.read(t, n, path)
}

// trim drops what surrounds a text. Firmware that sends a whole buffer pads it with NULs.
func trim(data []byte) []byte {
	data = bytes.TrimRightFunc(data, func(r rune) bool { return r == 0 || unicode.IsSpace(r) })
	return bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\ufeff")))
}

func (r *reading) read(t *value.Type, n node, path []string) (value.Value, error) {
	v, err := r.descend(t, n, path)
	if r.found && errors.Is(err, ErrMissing) {
		err = errors.New(err.Error() + ", though others beside it are there; make its type optional")
	}
	return v, err
}

// noReading are the words that devices send for no reading, in any case.
const noReading = `(?i:[+-]?\b(?:nan|inf|infinity)|\b(?:none|null|unknown|unavailable))\b`

var wholeNothing = pattern.Lazy(`^(?:` + noReading + `)?$`)

// longestNothing is more bytes than any of those words has, in whatever case.
const longestNothing = 16

// reading turns one tree into a value.
type reading struct {
	now   time.Time
	arena *value.Arena
	// found is whether a part that is not optional has been read.
	found bool
	// items counts the value's, which can be far more than the text's, since fields may be left out.
	items int
}

func (r *reading) count(items int) error {
	if r.items += items; r.items > value.MaxItems {
		return value.ErrTooManyItems
	}
	return nil
}

func (r *reading) descend(t *value.Type, n node, path []string) (value.Value, error) {
	if len(path) == 0 {
		return r.convert(t, n)
	}
	step := path[0]
	inner, err := n.partAt(step)
	if err != nil {
		return value.Value{}, err
	}
	v, err := r.descend(t, inner, path[1:])
	if err != nil {
		err = value.AtField(step, err)
	}
	return v, err
}

// partAt returns what one step of a path leads to, which is null if that is missing.
func (n node) partAt(step string) (node, error) {
	inner := null
	if n.is(jx.Object) {
		for _, part := range n.parts {
			if part[0].key == step {
				inner = part
			}
		}
		return inner, nil
	}
	switch position, notPosition := strconv.Atoi(step); {
	case n.is(jx.Array) && notPosition != nil:
		return nil, fmt.Errorf("want an object with %q, got a list", step)
	case n.is(jx.Array):
		for i, part := range n.parts {
			if i == position {
				inner = part
			}
		}
	case step == "0":
		inner = n // a meter with one channel sends a number where others send a list
	case !nothing(n) && notPosition != nil:
		return nil, fmt.Errorf("want an object with %q, got %s", step, n.describe())
	}
	return inner, nil
}

// nothing reports whether n is one of the ways in which devices say that they have no reading.
func nothing(n node) bool {
	if !n.is(jx.String) {
		return n.is(jx.Null)
	}
	text := strings.TrimSpace(n.text())
	return len(text) < longestNothing && wholeNothing().MatchString(text)
}

func (r *reading) convert(t *value.Type, n node) (value.Value, error) {
	// Where text is all that a type can be, "none" is a word like any other.
	literal := n.is(jx.String) && (t.Kind() == value.KindString || member(t.Required(), n.text()) != "")
	if !literal && nothing(n) {
		if t.Nullable() {
			return value.Null(), nil
		}
		return value.Value{}, ErrMissing
	}
	switch required := t.Required(); {
	case required.Kind() == value.KindList && n.is(jx.Array):
		return r.convertList(required.Elem(), n)
	case required.Kind() == value.KindList:
		return r.convertList(required.Elem(), node{{kind: jx.Array}}.with("", n))
	case n.is(jx.Array) && n.length() == 1:
		return r.convert(t, n[1:])
	case required.Kind() != value.KindRecord && required.Kind() != value.KindMap:
		return convertScalar(required, n, r.now)
	case !n.is(jx.Object):
		return value.Value{}, fmt.Errorf("want an object, got %s", n.describe())
	case required.Kind() == value.KindMap:
		return r.convertMap(required.Elem(), n.fields())
	default:
		return r.convertRecord(required, n)
	}
}

// convertPart converts an item or a field.
func (r *reading) convertPart(t *value.Type, n node) (value.Value, error) {
	foundBefore := r.found
	v, err := r.convert(t, n)
	if err == nil {
		r.found = foundBefore || !t.Nullable()
	}
	return v, err
}

// isFinal reports whether an error ends the reading. After a missing part it goes on, to see if others are there.
func isFinal(err error) bool { return err != nil && !errors.Is(err, ErrMissing) }

func (r *reading) convertList(elem *value.Type, list node) (_ value.Value, missing error) {
	length := list.length()
	err := r.count(length)
	if err != nil {
		return value.Value{}, err
	}
	items := make([]value.Value, length)
	for i, item := range list.parts {
		if items[i], err = r.convertPart(elem, item); isFinal(err) {
			return value.Value{}, value.AtIndex(i, err)
		} else if err != nil && missing == nil {
			missing = value.AtIndex(i, err)
		}
	}
	return value.List(items...), missing
}

func (r *reading) convertMap(elem *value.Type, object map[string]node) (_ value.Value, missing error) {
	if err := r.count(2 * len(object)); err != nil {
		return value.Value{}, err
	}
	parts := make([]value.Value, 0, 2*len(object))
	for _, key := range slices.Sorted(maps.Keys(object)) {
		if !utf8.ValidString(key) {
			return value.Value{}, errNotUTF8
		}
		v, err := r.convertPart(elem, object[key])
		if key = strings.Clone(key); isFinal(err) {
			return v, value.AtField(key, err)
		} else if err != nil && missing == nil {
			missing = value.AtField(key, err)
		}
		parts = append(parts, value.String(key), v)
	}
	return value.SortedMap(parts), missing
}

func (r *reading) convertRecord(t *value.Type, object node) (_ value.Value, failure error) {
	fields := t.Fields()
	err := r.count(len(fields))
	if err != nil {
		return value.Value{}, err
	}
	given := make([]node, 0, 16)
	for range fields {
		given = append(given, null)
	}
	for _, part := range object.parts {
		if at, wanted := t.FieldIndex(part[0].key); wanted {
			given[at] = part
		}
	}
	record := r.arena.Record(len(fields), func(parts []value.Value) {
		for i, field := range fields {
			if parts[i], err = r.convertPart(field.Type, given[i]); isFinal(err) {
				failure = value.AtField(field.Name, err)
				return
			} else if err != nil && failure == nil {
				failure = value.AtField(field.Name, err)
			}
		}
	})
	return record, failure
}
