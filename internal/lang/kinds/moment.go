package kinds

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const day = 24 * time.Hour

// calendar says where and on which days moments happen. Its dates are midnights in UTC, which
// can be counted without regard to daylight saving.
type calendar struct {
	zone *time.Location
	// Each of these lets all days through if it is empty. A negative date counts from the month's end.
	days          []string
	dates, months []int
	// placed is set if the block gives these.
	placed              bool
	latitude, longitude float64
}

var weekdays = []string{"sun", "mon", "tue", "wed", "thu", "fri", "sat"}

func readCalendar(b component.Builder, moments ...moment) calendar {
	if !b.HasZone() {
		b.Fail("", `this goes by local time; put a line such as zone = "Europe/Berlin" at the top of the program`)
	}
	c := calendar{zone: b.Zone()}
	days, given := optionalConstant(b, "days", component.ListOf(component.EnumOf(weekdays...)))
	if given && days.Len() == 0 {
		b.Fail("days", "name at least one day")
	}
	for _, name := range days.Items() {
		c.days = append(c.days, name.Text())
	}
	if slices.ContainsFunc(moments, moment.solar) || b.Has("latitude") {
		c.placed, c.latitude, c.longitude = true, degrees(b, "latitude", 90), degrees(b, "longitude", 180)
	}
	c.dates, c.months = ordinals(b, "dates", -31, 31), ordinals(b, "months", 1, 12)
	for date := time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC); !c.includes(date); date = date.Add(day) {
		if date.Year() == 2000+calendarYears {
			b.Fail("dates", "none of these months has such a date")
		}
	}
	return c
}

// After calendarYears, dates fall on the same weekdays again.
const calendarYears = 28

func ordinals(b component.Builder, attribute string, least, most int) []int {
	numbers := component.Optional[[]int](b, attribute, nil)
	if b.Has(attribute) && len(numbers) == 0 || slices.ContainsFunc(numbers, func(n int) bool { return n == 0 || n < least || n > most }) {
		b.Fail(attribute, "%s lists numbers from 1 to %d%s", attribute, most, map[bool]string{true: ", or from -1 for the last day of a month"}[least < 0])
	}
	return numbers
}

func degrees(b component.Builder, attribute string, limit float64) float64 {
	angle := component.Required[float64](b, attribute)
	if math.Abs(angle) > limit {
		b.Fail(attribute, "%s is from -%v to %[2]v degrees", attribute, limit)
	}
	return angle
}

func (c calendar) dateOf(t time.Time) time.Time {
	year, month, date := t.In(c.zone).Date()
	return time.Date(year, month, date, 0, 0, 0, 0, time.UTC)
}

func (c calendar) includes(date time.Time) bool {
	year, month, nth := date.Date()
	return (len(c.days) == 0 || slices.Contains(c.days, weekdays[date.Weekday()])) && (len(c.months) == 0 || slices.Contains(c.months, int(month))) &&
		(len(c.dates) == 0 || slices.Contains(c.dates, nth) || slices.Contains(c.dates, nth-1-time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC).Day()))
}

// moment is a time of day: on the clock, or at an offset from an event of the sun.
type moment struct {
	event  *solarEvent
	offset time.Duration // from the event, or from midnight on the clock
}

func (m moment) solar() bool { return m.event != nil }

func parseMoment(text string) (moment, error) {
	for _, layout := range []string{"15:04", time.TimeOnly} {
		if t, err := time.Parse(layout, text); err == nil {
			return moment{offset: t.Sub(t.Truncate(day))}, nil
		}
	}
	for name, event := range solarEvents {
		if rest, found := strings.CutPrefix(strings.ReplaceAll(text, " ", ""), name); found && rest == "" {
			return moment{event: event}, nil
		} else if offset, err := time.ParseDuration(rest); found && err == nil && offset.Abs() <= day/4 && rest[0] <= '-' {
			return moment{event, offset}, nil
		}
	}
	return moment{}, fmt.Errorf(`expected a time such as "07:30", or dawn, sunrise, sunset or dusk with up to 6h added, such as "sunset-30m"; found %.40q`, text)
}

// rough returns about how far into the day the moment is.
func (m moment) rough() time.Duration {
	if m.solar() {
		return day/2 + time.Duration(m.event.side)*day/4 + m.offset
	}
	return m.offset
}

// on returns the one instant at which m happens on a date. Near the poles there may be none, and
// then no offset applies, so that one day of a polar night or day ends where the next begins.
func (c calendar) on(date time.Time, m moment) (time.Time, occurrence) {
	if !m.solar() {
		return c.clock(date, m.offset), happens
	}
	at, occurs := m.event.near(c.clock(date, day/2), c.latitude, c.longitude)
	if occurs == happens {
		at = at.Add(m.offset)
	}
	return at, occurs
}

// overnight reports whether a period ends on the day after it starts. The answer holds all year:
// from sunset to 21:00 is empty on a summer's day, and does not last until the next evening.
func (c calendar) overnight(start, end moment) bool {
	switch {
	case start.event == end.event:
		return end.offset <= start.offset
	case start.solar() && end.solar():
		return end.event.before(start.event) && (start.event.side != end.event.side || !c.everPrecedes(start, end))
	case start.rough() >= day/2:
		return end.rough() < day/2
	case start.solar():
		return end.offset < 3*time.Hour || end.offset < 6*time.Hour && !c.everPrecedes(start, end)
	}
	return false
}

// everPrecedes reports whether one moment comes before another on any day of a year.
func (c calendar) everPrecedes(first, second moment) bool {
	for date := time.Date(2028, time.January, 1, 0, 0, 0, 0, time.UTC); date.Year() == 2028; date = date.Add(day) {
		a, aOccurs := c.on(date, first)
		b, bOccurs := c.on(date, second)
		if aOccurs == happens && bOccurs == happens && a.Before(b) {
			return true
		}
	}
	return false
}

// clock returns when the clock shows a time.
func (c calendar) clock(date time.Time, sinceMidnight time.Duration) time.Time {
	return value.Local(date.Add(sinceMidnight), c.zone)
}
