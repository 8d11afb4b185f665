package value

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

var errNotUTF8 = errors.New("the text is not valid UTF-8")

// ParseText reads a value of one of the types that are written as text: a string, an enum, a
// time in RFC 3339 or a duration.
func (t *Type) ParseText(text string) (Value, error) {
	switch t.kind {
	case KindString:
		if !utf8.ValidString(text) {
			return Value{}, errNotUTF8
		}
		return String(text), nil
	case KindEnum:
		if member, found := slices.BinarySearch(t.members, text); found {
			return String(t.members[member]), nil
		}
	case KindDuration:
		d, err := ParseDuration(text)
		return Duration(d), err
	case KindTime:
		at, err := parseTime(text)
		if err != nil {
			return Value{}, fmt.Errorf(`expected a time such as "2026-03-02T07:15:00Z", found %.40q`, text)
		}
		if at.IsZero() {
			return NoTime, nil
		} else if !TimeFits(at) {
			return Value{}, fmt.Errorf("%.40q is outside the years 1678 to 2261", text)
		}
		return Time(at), nil
	}
	return Value{}, fmt.Errorf("expected %s, found %.40q", brief(t.String()), text)
}

// parseTime also takes the spellings of databases and of strftime. None may leave out the offset.
func parseTime(text string) (at time.Time, err error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02 15:04:05Z07:00", "2006-01-02 15:04:05Z0700"} {
		if at, err = time.Parse(layout, text); err == nil {
			break
		}
	}
	return at, err
}

// ParseDuration is time.ParseDuration, with "d" for days of 24 hours as the first unit.
func ParseDuration(text string) (time.Duration, error) {
	inHours := text
	if days, rest, found := strings.Cut(text, "d"); found {
		if n, err := strconv.ParseInt(days, 10, 32); err == nil {
			sign := strings.TrimRight(days, "0123456789") // which zero days would lose
			inHours = sign + strconv.FormatInt(max(n, -n)*24, 10) + "h" + rest
		}
	}
	d, err := time.ParseDuration(inHours)
	if err != nil {
		return 0, fmt.Errorf(`expected a duration such as "90s", "2m", "1h30m" or "7d", found %.40q`, text)
	}
	return d, nil
}

// Format returns v as people read it: a text, time or duration bare, and anything else as JSON.
func (t *Type) Format(v Value) string {
	switch v.Kind() {
	case KindString:
		return v.Text()
	case KindInt:
		return strconv.FormatInt(v.Int(), 10)
	}
	text := t.AppendJSON(wire.Borrow(), v)
	defer wire.GiveBack(text)
	return strings.Trim(string(text), `"`)
}

// brief shortens text for an error message.
func brief(text string) string {
	if len(text) <= 120 {
		return text
	}
	return strings.ToValidUTF8(text[:120], "") + "…"
}
