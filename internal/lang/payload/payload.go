// Package payload reads what devices send: JSON or bare text, loosely typed, with more fields
// than anyone asked for. It bends to a device's spelling, but never makes up a reading.
package payload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// ErrMissing is returned where the device gave no reading and the type is not optional.
var ErrMissing = errors.New("there is no reading")

// Read reads data as type t. A path leads to a part of it first, by keys and list positions.
// Times without an offset are in zone.
func Read(t *value.Type, data []byte, zone *time.Location, path ...string) (value.Value, error) {
	whole := len(path) == 0
	if whole && t.Required().Kind() == value.KindBytes {
		return value.Bytes(data), nil
	}
	if !utf8.Valid(data) {
		return value.Value{}, errors.New("it is not UTF-8 text")
	}
	text := strings.TrimSpace(strings.TrimPrefix(string(data), "\ufeff"))
	if whole && t.Required().Kind() == value.KindString && !strings.HasPrefix(text, `"`) {
		return convert(t, text, zone)
	}
	node, err := parse(text)
	if err != nil {
		return value.Value{}, err
	}
	return descend(t, node, zone, path)
}

// bareNothing finds the words that firmware prints inside JSON for no reading. It matches
// strings too, so as to pass over their contents.
var bareNothing = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|-?\b(?i:nan|none)\b`)

// parse returns text as a tree of nil, bool, json.Number, string, []any and map[string]any.
func parse(text string) (any, error) {
	data := []byte(text)
	if !json.Valid(data) {
		if !strings.HasPrefix(text, "{") && !strings.HasPrefix(text, "[") {
			return text, nil
		}
		data = bareNothing.ReplaceAllFunc(data, func(match []byte) []byte {
			if match[0] == '"' {
				return match
			}
			return []byte("null")
		})
		if err := json.Unmarshal(data, new(json.RawMessage)); err != nil {
			return nil, fmt.Errorf("invalid JSON: %w", err)
		}
	}
	if len(data) > value.MaxItems && countItems(data) > value.MaxItems {
		return nil, value.ErrTooManyItems
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	var node any
	err := decoder.Decode(&node)
	return node, err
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

func descend(t *value.Type, node any, zone *time.Location, path []string) (value.Value, error) {
	if len(path) == 0 {
		return convert(t, node, zone)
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
	v, err := descend(t, inner, zone, path[1:])
	if err != nil {
		err = value.AtField(step, err)
	}
	return v, err
}

// nothing reports whether node is one of the ways in which devices say that they have no reading.
func nothing(node any) bool {
	text, isText := node.(string)
	return node == nil || isText && slices.ContainsFunc([]string{"", "nan", "-nan", "none", "null"}, func(word string) bool {
		return strings.EqualFold(strings.TrimSpace(text), word)
	})
}

func convert(t *value.Type, node any, zone *time.Location) (value.Value, error) {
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
		return convertList(required.Elem(), list, zone)
	case required.Kind() == value.KindList:
		return convertList(required.Elem(), []any{node}, zone)
	case isList && len(list) == 1:
		return convert(t, list[0], zone)
	case required.Kind() == value.KindRecord || required.Kind() == value.KindMap:
		object, ok := node.(map[string]any)
		if !ok {
			return value.Value{}, fmt.Errorf("want an object, got %s", describe(node))
		}
		return convertObject(required, object, zone)
	default:
		v, ok := scalar(required, node, zone)
		if !ok {
			return v, fmt.Errorf("want %s, got %s", required, describe(node))
		}
		return v, nil
	}
}

func convertList(elem *value.Type, list []any, zone *time.Location) (_ value.Value, err error) {
	items := make([]value.Value, len(list))
	for i, node := range list {
		if items[i], err = convert(elem, node, zone); err != nil {
			return value.Value{}, value.AtIndex(i, err)
		}
	}
	return value.List(items...), nil
}

func convertObject(t *value.Type, object map[string]any, zone *time.Location) (value.Value, error) {
	var parts []value.Value
	if t.Kind() == value.KindMap {
		for _, key := range slices.Sorted(maps.Keys(object)) {
			v, err := convert(t.Elem(), object[key], zone)
			if err != nil {
				return v, value.AtField(key, err)
			}
			parts = append(parts, value.String(key), v)
		}
		return value.SortedMap(parts), nil
	}
	for _, field := range t.Fields() {
		v, err := convert(field.Type, object[field.Name], zone)
		if err != nil {
			return v, value.AtField(field.Name, err)
		}
		parts = append(parts, v)
	}
	return value.Record(parts...), nil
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
