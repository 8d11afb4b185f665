package payload

import (
	"cmp"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/pattern"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// yearFirst finds a date and, if they are there, its minute, its seconds and its offset.
var yearFirst = pattern.Lazy(`^(\d{4}-\d\d-\d\d)(?:[Tt ](\d\d?:\d\d)(:\d\d(?:[.,]\d+)?)? ?(?:([Zz])|([+-]\d\d)(?::?(\d\d))?)?)?$`)

// moment reads a date that starts with its year, or seconds since 1970.
func moment(text string, now time.Time) (value.Value, bool) {
	if d, ok := seconds(text); ok {
		return value.UnixNano(int64(d)), true
	}
	part := yearFirst().FindStringSubmatch(text)
	if part == nil {
		return value.Value{}, false
	}
	layout, text := time.DateTime, part[1]+" "+cmp.Or(part[2], "00:00")+cmp.Or(part[3], ":00")
	if part[4] != "" || part[5] != "" {
		layout, text = layout+"-0700", text+cmp.Or(part[5], "+00")+cmp.Or(part[6], "00")
	}
	v, err := Layout{layout, now.Location()}.Parse(text, now)
	return v, err == nil
}

// timeHint says what to do about a time that moment cannot read.
func timeHint(text string) string {
	if _, isNumber := value.ParseDecimal(strings.TrimSpace(text)); isNumber {
		return "; a number is seconds since 1970, so read milliseconds as an int and use fromunix(value / 1000)"
	}
	return "; for a layout other than 2026-03-02 07:15, read a string and use parsetime(layout, value)"
}
