package payload

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/pattern"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Layout is a Go time layout that has been checked.
type Layout struct {
	text string
	// zone is that of times whose text does not say otherwise.
	zone *time.Location
}

const layoutHint = `a layout shows how Monday 2 January 2006 at 15:04:05 is written, as in "2006-01-02 15:04"`

var (
	// otherStyle finds the placeholders of strftime, and whole words made of those of Java, JavaScript and spreadsheets.
	otherStyle = pattern.Lazy(`(%-?[A-Za-z])|(?:^|\PL)((?:T?(?:[Yy]{2,4}|M{2,4}|[Dd]{2,4}|E{3,4}|HH|hh|mm|ss|S{2,3}))+Z?)(?:$|\PL)`)
	someYear   = pattern.Lazy(`(?:^|\D)((?:19|20)\d\d)`)

	// zonePlaceholder finds what Go replaces by a time's own zone. The other two find a zone that Go takes for plain text.
	zonePlaceholder = pattern.Lazy(`MST|[-Z]07`)
	plainUTC        = pattern.Lazy(`(?:(?:^|\PL)(?i:UTC|GMT)|\d ?Z|\dz)(?:$|\PL)`)
	plainOffset     = pattern.Lazy(`(?:(?:04|05)(?:[.,](?:0+|9+))? ?(\+)|:05(?:[.,](?:0+|9+))? ?(-)|(?:UTC|GMT)([+-]))((\d\d?)(?::?(\d\d))?)(?:$|[^\d:.-])`)
)

// NewLayout checks a layout. Its times are in zone, unless it spells out another, such as Z, GMT or +00:00.
func NewLayout(text string, zone *time.Location) (Layout, error) {
	if found := otherStyle().FindStringSubmatch(text); found != nil {
		return Layout{}, fmt.Errorf("%.40q means nothing in the layout %.40q; %s", found[1]+found[2], text, layoutHint)
	}
	if found := someYear().FindStringSubmatch(text); found != nil && found[1] != "2006" {
		return Layout{}, fmt.Errorf("%s does not stand for the year in the layout %.40q; %s", found[1], text, layoutHint)
	}
	if isPlain(text) {
		return Layout{}, fmt.Errorf("the layout %.40q has no part of a time; %s", text, layoutHint)
	}
	switch offset := plainOffset().FindStringSubmatch(text); {
	case zonePlaceholder().MatchString(text):
	case offset != nil && isPlain(offset[4]):
		sign := offset[1] + offset[2] + offset[3]
		hours, _ := strconv.Atoi(sign + offset[5])
		minutes, _ := strconv.Atoi(sign + offset[6]) // 0 if there are none
		zone = time.FixedZone("", (hours*60+minutes)*60)
	case offset != nil && offset[4] != "2006":
		return Layout{}, fmt.Errorf("%s stands for a part of the date or time in the layout %.40q; write -07:00 for an offset", offset[4], text)
	case plainUTC().MatchString(text):
		zone = time.UTC
	}
	return Layout{text, zone}, nil
}

// UncheckedLayout takes any text for a layout, as programs did before version 4.
func UncheckedLayout(text string, zone *time.Location) Layout { return Layout{text, zone} }

// isPlain reports whether Go prints a layout as it stands.
func isPlain(layout string) bool {
	unlikeReference := time.Date(2011, time.November, 22, 10, 33, 44, 555555555, time.UTC)
	return unlikeReference.Format(layout) == layout
}

// Format writes a time. The zero time is written as the first day of the year 1 in every zone.
func (l Layout) Format(at time.Time) string {
	if !at.IsZero() {
		at = at.In(l.zone)
	}
	return at.Format(l.text)
}

// unstated is the zone of a time whose text has none. No real zone has its offset.
var unstated = time.FixedZone("", 1)

// Parse reads a time. If the clocks show it twice, as they go back, it is the one nearer to now.
func (l Layout) Parse(text string, now time.Time) (value.Value, error) {
	layout, zone := l.text, l.zone
	at, err := time.ParseInLocation(layout, text, unstated)
	if err != nil {
		return value.Value{}, fmt.Errorf("%.40q is no time in the layout %.40q", text, layout)
	}
	// Go ignores an offset that follows the name UTC.
	if shifted, err := time.ParseInLocation(strings.Replace(layout, "MST", "UTC", 1), text, time.UTC); err == nil && strings.Contains(layout, "MST") {
		at = shifted
	}
	if name, offset := at.Zone(); at.Location() == unstated {
		at = value.LocalNear(at.Add(time.Second), zone, now)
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
