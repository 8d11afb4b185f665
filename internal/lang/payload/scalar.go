package payload

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// convertScalar reads n as a type without parts. Only text can stand for a list or an object, as its JSON.
func convertScalar(t *value.Type, n node, now time.Time) (value.Value, error) {
	if n.is(jx.Array) || n.is(jx.Object) {
		if plain, isUTF8 := n.plain(); !isUTF8 {
			return value.Value{}, errNotUTF8
		} else if t.Kind() == value.KindString {
			data, err := json.Marshal(plain)
			return value.String(string(data)), err
		}
	} else if !utf8.ValidString(n.text()) {
		return value.Value{}, errNotUTF8
	} else if v, ok := scalar(t, n.text(), now); ok {
		return v, nil
	}
	if t.Kind() == value.KindTime {
		return value.Value{}, fmt.Errorf("want time, got %s%s", n.describe(), timeHint(n.text()))
	}
	return value.Value{}, fmt.Errorf("want %s, got %s", t, n.describe())
}

// scalar reads a text, and keeps none of its memory. Quotes around it have made no difference.
func scalar(t *value.Type, text string, now time.Time) (value.Value, bool) {
	if t.Kind() == value.KindString {
		return value.String(strings.Clone(text)), true
	}
	switch text = strings.TrimSpace(text); t.Kind() {
	case value.KindBool:
		truth, ok := truths[strings.ToLower(text)]
		return value.Bool(truth), ok
	case value.KindInt:
		n, err := value.ParseWhole(text)
		return value.Int(n), err == nil
	case value.KindFloat:
		f, ok := value.ParseDecimal(text)
		return value.Float(f), ok
	case value.KindEnum:
		name := member(t, text)
		return value.String(name), name != ""
	case value.KindBytes:
		data, err := base64.StdEncoding.DecodeString(text)
		return value.Bytes(data), err == nil
	case value.KindTime:
		return moment(text, now)
	case value.KindDuration:
		if d, ok := seconds(text); ok {
			return value.Duration(d), true
		}
		d, err := value.ParseDuration(text)
		return value.Duration(d), err == nil
	}
	return value.Value{}, false
}

var truths = map[string]bool{"on": true, "true": true, "1": true, "off": false, "false": false, "0": false}

func seconds(text string) (time.Duration, bool) {
	f, ok := value.ParseDecimal(text)
	// The shortest decimal is what was written. The float's own fraction is a little off.
	d, err := time.ParseDuration(strconv.FormatFloat(f, 'f', -1, 64) + "s")
	return d, ok && err == nil && math.Abs(f) < 9e9
}

// member returns the member of an enum that text spells, preferably in the same case, or "".
func member(t *value.Type, text string) string {
	if t.Kind() != value.KindEnum {
		return ""
	}
	if i := slices.Index(t.Members(), text); i >= 0 {
		return t.Members()[i]
	}
	for _, name := range t.Members() {
		if strings.EqualFold(name, text) {
			return name
		}
	}
	return ""
}
