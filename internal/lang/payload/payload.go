// Package payload reads what devices send: JSON or bare text, loosely typed, with more fields
// than anyone asked for. It bends to a device's spelling, but never makes up a reading.
package payload

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// ErrMissing is returned if the device gave none of the readings that a type requires. If it gave only some,
// the error is another, so that they are not passed over unnoticed.
var ErrMissing = errors.New("there is no reading")

var errNotUTF8 = errors.New("it is not UTF-8 text")

// Read reads data as type t. A path leads to a part of it first, by keys and list positions.
// Times without an offset are in the location of now. Of two that the clocks show alike, the one nearer to now is meant.
func Read(t *value.Type, data []byte, now time.Time, path ...string) (value.Value, error) {
	whole := len(path) == 0
	if whole && t.Required().Kind() == value.KindBytes {
		return value.Bytes(data), nil
	}
	text := trim(data)
	if whole && t.Required().Kind() == value.KindString && !strings.HasPrefix(text, `"`) {
		return readNode(t, text, now, nil)
	}
	node, err := parse(text)
	if err != nil {
		return value.Value{}, err
	}
	return readNode(t, node, now, path)
}

// trim drops what surrounds a text. Firmware that sends a whole buffer pads it with NULs.
func trim(data []byte) string {
	text := strings.TrimRightFunc(string(data), func(r rune) bool { return r == 0 || unicode.IsSpace(r) })
	return strings.TrimSpace(strings.TrimPrefix(text, "\ufeff"))
}

func readNode(t *value.Type, node any, now time.Time, path []string) (value.Value, error) {
	r := &reading{now: now}
	v, err := r.descend(t, node, path)
	if r.found && errors.Is(err, ErrMissing) {
		err = errors.New(err.Error() + ", though others beside it are there; make its type optional")
	}
	return v, err
}

// noReading are the words that devices send for no reading, in any case.
const noReading = `(?i:[+-]?\b(?:nan|inf|infinity)|\b(?:none|null|unknown|unavailable))\b`

var (
	wholeNothing = regexp.MustCompile(`^(?:` + noReading + `)?$`)
	// bareNothing finds them inside JSON. It matches strings too, so as to pass over their contents.
	bareNothing = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|` + noReading)
)

// parse returns text as a tree of nil, bool, json.Number, string, []any and map[string]any.
func parse(text string) (any, error) {
	data := []byte(text)
	if !json.Valid(data) {
		if !strings.HasPrefix(text, "{") && !strings.HasPrefix(text, "[") {
			return text, nil
		}
		data = bareNothing.ReplaceAllFunc(data, func(match []byte) []byte {
			switch word := strings.ToLower(string(match)); {
			case word[0] == '"':
				return match
			case word == "none" || word == "null":
				return []byte("null")
			}
			return fmt.Appendf(nil, `"%s"`, match)
		})
		if err := json.Unmarshal(data, new(json.RawMessage)); err != nil {
			return nil, fmt.Errorf("invalid JSON: %w", err)
		}
	}
	if len(data) > value.MaxItems && countItems(data) > value.MaxItems {
		return nil, value.ErrTooManyItems
	}
	return tree(jx.DecodeBytes(data))
}

// tree keeps the bytes of strings as they came, where encoding/json would replace those that are
// not UTF-8. They are an error only in a part that is read.
func tree(d *jx.Decoder) (any, error) {
	switch d.Next() {
	case jx.Object:
		object := map[string]any{}
		return object, d.Obj(func(d *jx.Decoder, key string) (err error) {
			object[key], err = tree(d)
			return err
		})
	case jx.Array:
		list := []any{}
		err := d.Arr(func(d *jx.Decoder) error {
			item, err := tree(d)
			list = append(list, item)
			return err
		})
		return list, err
	case jx.String:
		return d.Str()
	case jx.Number:
		digits, err := d.Raw()
		return json.Number(strings.TrimSpace(string(digits))), err
	case jx.Bool:
		return d.Bool()
	}
	return nil, d.Null()
}

// isUTF8 reports whether all the text in a node is.
func isUTF8(node any) bool {
	switch node := node.(type) {
	case string:
		return utf8.ValidString(node)
	case []any:
		return !slices.ContainsFunc(node, func(item any) bool { return !isUTF8(item) })
	case map[string]any:
		for key, item := range node {
			if !utf8.ValidString(key) || !isUTF8(item) {
				return false
			}
		}
	}
	return true
}

// countItems counts the items and keys in valid JSON, by the marks that come before them.
func countItems(data []byte) (count int) {
	quoted := false
	for i := 0; i < len(data); i++ {
		switch mark := data[i]; {
		case mark == '\\':
			i++
		case mark == '"':
			quoted = !quoted
		case !quoted && (mark == '[' || mark == '{' || mark == ',' || mark == ':'):
			count++
		}
	}
	return count
}

// reading turns one tree into a value.
type reading struct {
	now time.Time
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

func (r *reading) descend(t *value.Type, node any, path []string) (value.Value, error) {
	if len(path) == 0 {
		return r.convert(t, node)
	}
	step := path[0]
	position, notPosition := strconv.Atoi(step)
	var inner any
	switch node := node.(type) {
	case map[string]any:
		inner = node[step]
	case []any:
		if notPosition != nil {
			return value.Value{}, fmt.Errorf("want an object with %q, got a list", step)
		}
		if 0 <= position && position < len(node) {
			inner = node[position]
		}
	default:
		if step == "0" {
			inner = node // a meter with one channel sends a number where others send a list
		} else if !nothing(node) && notPosition != nil {
			return value.Value{}, fmt.Errorf("want an object with %q, got %s", step, describe(node))
		}
	}
	v, err := r.descend(t, inner, path[1:])
	if err != nil {
		err = value.AtField(step, err)
	}
	return v, err
}

// nothing reports whether node is one of the ways in which devices say that they have no reading.
func nothing(node any) bool {
	text, isText := node.(string)
	return node == nil || isText && wholeNothing.MatchString(strings.TrimSpace(text))
}

func (r *reading) convert(t *value.Type, node any) (value.Value, error) {
	// Where text is all that a type can be, "none" is a word like any other.
	text, isText := node.(string)
	literal := isText && (t.Kind() == value.KindString || member(t.Required(), text) != "")
	if !literal && nothing(node) {
		if t.Nullable() {
			return value.Null(), nil
		}
		return value.Value{}, ErrMissing
	}
	list, isList := node.([]any)
	switch required := t.Required(); {
	case required.Kind() == value.KindList && isList:
		return r.convertList(required.Elem(), list)
	case required.Kind() == value.KindList:
		return r.convertList(required.Elem(), []any{node})
	case isList && len(list) == 1:
		return r.convert(t, list[0])
	case required.Kind() == value.KindRecord || required.Kind() == value.KindMap:
		object, ok := node.(map[string]any)
		if !ok {
			return value.Value{}, fmt.Errorf("want an object, got %s", describe(node))
		}
		return r.convertObject(required, object)
	case !isUTF8(node):
		return value.Value{}, errNotUTF8
	default:
		v, ok := scalar(required, node, r.now)
		if !ok && required.Kind() == value.KindTime {
			return v, fmt.Errorf("want time, got %s%s", describe(node), timeHint(fmt.Sprint(node)))
		} else if !ok {
			return v, fmt.Errorf("want %s, got %s", required, describe(node))
		}
		return v, nil
	}
}

// convertPart converts an item or a field.
func (r *reading) convertPart(t *value.Type, node any) (value.Value, error) {
	foundBefore := r.found
	v, err := r.convert(t, node)
	if err == nil {
		r.found = foundBefore || !t.Nullable()
	}
	return v, err
}

// isFinal reports whether an error ends the reading. After a missing part it goes on, to see if others are there.
func isFinal(err error) bool { return err != nil && !errors.Is(err, ErrMissing) }

func (r *reading) convertList(elem *value.Type, list []any) (_ value.Value, missing error) {
	err := r.count(len(list))
	if err != nil {
		return value.Value{}, err
	}
	items := make([]value.Value, len(list))
	for i, node := range list {
		if items[i], err = r.convertPart(elem, node); isFinal(err) {
			return value.Value{}, value.AtIndex(i, err)
		} else if err != nil && missing == nil {
			missing = value.AtIndex(i, err)
		}
	}
	return value.List(items...), missing
}

func (r *reading) convertObject(t *value.Type, object map[string]any) (_ value.Value, missing error) {
	count := len(t.Fields())
	if t.Kind() == value.KindMap {
		count = 2 * len(object)
	}
	if err := r.count(count); err != nil {
		return value.Value{}, err
	}
	parts := make([]value.Value, 0, count)
	if t.Kind() == value.KindMap {
		for _, key := range slices.Sorted(maps.Keys(object)) {
			if !utf8.ValidString(key) {
				return value.Value{}, errNotUTF8
			}
			v, err := r.convertPart(t.Elem(), object[key])
			if isFinal(err) {
				return v, value.AtField(key, err)
			} else if err != nil && missing == nil {
				missing = value.AtField(key, err)
			}
			parts = append(parts, value.String(key), v)
		}
		return value.SortedMap(parts), missing
	}
	for _, field := range t.Fields() {
		v, err := r.convertPart(field.Type, object[field.Name])
		if isFinal(err) {
			return v, value.AtField(field.Name, err)
		} else if err != nil && missing == nil {
			missing = value.AtField(field.Name, err)
		}
		parts = append(parts, v)
	}
	return value.Record(parts...), missing
}

func describe(node any) string {
	switch node := node.(type) {
	case map[string]any:
		return "an object"
	case []any:
		return fmt.Sprintf("a list of %d", len(node))
	case string:
		return fmt.Sprintf("%.40q", node)
	default:
		return fmt.Sprintf("%.40s", fmt.Sprint(node))
	}
}
