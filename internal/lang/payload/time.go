package payload

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// yearFirst finds a date and, if they are there, its minute, its seconds and its offset.
var yearFirst = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(?:[Tt ](\d\d?:\d\d)(:\d\d(?:[.,]\d+)?)? ?(?:([Zz])|([+-]\d\d)(?::?(\d\d))?)?)?$`)

// moment reads a date that starts with its year, or seconds since 1970.
func moment(text string, zone *time.Location) (value.Value, bool) {
	if d, ok := seconds(text); ok {
		return value.UnixNano(int64(d)), true
	}
	part := yearFirst.FindStringSubmatch(text)
	if part == nil {
		return value.Value{}, false
	}
	layout, text := time.DateTime, part[1]+" "+cmp.Or(part[2], "00:00")+cmp.Or(part[3], ":00")
	if part[4] != "" || part[5] != "" {
		layout, text = layout+"-0700", text+cmp.Or(part[5], "+00")+cmp.Or(part[6], "00")
	}
	v, err := ParseTime(layout, text, zone)
	return v, err == nil
}

// timeHint says what to do about a time that moment cannot read.
func timeHint(text string) string {
	if _, isNumber := value.ParseDecimal(strings.TrimSpace(text)); isNumber {
		return "; a number is seconds since 1970, so read milliseconds as an int and use fromunix(value / 1000)"
	}
	return "; for a layout other than 2026-03-02 07:15, read a string and use parsetime(layout, value)"
}

// unstated is the zone of a time whose text has none. No real zone has its offset.
var unstated = time.FixedZone("", 1)

// ParseTime reads a time in a Go layout. One without an offset is in zone.
func ParseTime(layout, text string, zone *time.Location) (value.Value, error) {
	at, err := time.ParseInLocation(layout, text, unstated)
	if err != nil {
		return value.Value{}, fmt.Errorf("%.40q is no time in the layout %.40q", text, layout)
	}
	// Go ignores an offset that follows the name UTC.
	if shifted, err := time.ParseInLocation(strings.Replace(layout, "MST", "UTC", 1), text, time.UTC); err == nil && strings.Contains(layout, "MST") {
		at = shifted
	}
	if name, offset := at.Zone(); at.Location() == unstated {
		at = value.Local(at.Add(time.Second), zone)
	} else if strings.HasPrefix(name, "GMT") && !strings.Contains(layout, "07") {
		// Go names the offset of "GMT+3", but reads the time as UTC.
		at = at.Add(-time.Duration(offset) * time.Second)
	} else if name != "" && name != "UTC" && !strings.HasPrefix(name, "GMT") && offset == 0 {
		// Go takes an abbreviation that it does not know for UTC.
		if at, _ = time.ParseInLocation(layout, text, zone); at.Location() != zone {
			return value.Value{}, fmt.Errorf("%q is not a name of the program's zone", name)
		}
	}
	if !value.TimeFits(at) {
		return value.Value{}, fmt.Errorf("%.40q is outside the years 1678 to 2261", text)
	}
	return value.Time(at), nil
}
