package expr

import (
	"math"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lang/payload"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// WeekdayType is the enum of the days of the week.
var WeekdayType = value.EnumOf("mon", "tue", "wed", "thu", "fri", "sat", "sun")

// Weekday returns the member of WeekdayType for a day.
func Weekday(day time.Weekday) string { return strings.ToLower(day.String()[:3]) }

var timeFunctions = map[string]function{
	"time": forms(one(tTime, tTime, func(a val) val { return a }),
		one(tTime, tString, func(a val) val { return must(tTime.ParseText(a.Text())) })),
	"duration": forms(one(tDuration, tDuration, func(a val) val { return a }),
		one(tDuration, tString, func(a val) val { return must(tDuration.ParseText(a.Text())) })),
	"seconds": inUnits(time.Second),
	"minutes": inUnits(time.Minute),
	"hours":   inUnits(time.Hour),
	"unix":    forms(one(tInt, tTime, func(a val) val { return value.Int(shown(a, time.UTC).Unix()) })),
	"fromunix": forms(
		one(tTime, tInt, func(a val) val { return value.UnixNano(vm.Multiply(a.Int(), 1e9)) }),
		one(tTime, tFloat, func(a val) val { return value.UnixNano(vm.Multiply(whole(math.Round(a.Float()*1e6)), 1e3)) })),
	"year":    localNumber(time.Time.Year),
	"month":   localNumber(func(t time.Time) int { return int(t.Month()) }),
	"day":     localNumber(time.Time.Day),
	"hour":    localNumber(time.Time.Hour),
	"minute":  localNumber(time.Time.Minute),
	"second":  localNumber(time.Time.Second),
	"weekday": local(WeekdayType, func(t time.Time) val { return value.String(Weekday(t.Weekday())) }),
	"date":    local(tString, func(t time.Time) val { return value.String(t.Format(time.DateOnly)) }),
	"clock":   local(tString, func(t time.Time) val { return value.String(t.Format("15:04")) }),
	"parsetime": withLayout(tTime, tString, func(layout payload.Layout, text val, now time.Time) val {
		return must(layout.Parse(text.Text(), now))
	}),
	"formattime": withLayout(tString, tTime, func(layout payload.Layout, at val, _ time.Time) val {
		return value.String(layout.Format(shown(at, time.UTC)))
	}),
}

// layoutSteps is the price of checking one byte of a layout.
const layoutSteps = 100

// withLayout returns a function of a layout and one more argument. A constant layout is checked along with the program.
func withLayout(result, param typ, use func(layout payload.Layout, arg val, now time.Time) val) function {
	return func(c call) node {
		newLayout := layoutReader(c)
		layoutOf := func(m *vm.Machine, text val) payload.Layout {
			if err := m.Spend(layoutSteps * int64(text.Len())); err != nil {
				vm.Fail(err)
			}
			return must(newLayout(text.Text()))
		}
		if len(c.args) == 2 && c.args[0].constant && c.args[0].of == tString {
			written := c.args[0]
			written.budget.Spend(written.at, layoutSteps*written.known().Len())
			if layout, err := newLayout(written.known().Text()); err == nil {
				layoutOf = func(*vm.Machine, val) payload.Layout { return layout }
			} else if c.env.Language >= version.FirstLanguage { // An older program runs on, and each use of the layout fails.
				reject(written.at, "%v", err)
			}
		}
		return c.choose(called(result, []typ{tString, param}, func(m *vm.Machine, args []val) val {
			return use(layoutOf(m, args[0]), args[1], time.Unix(0, m.Now))
		}))
	}
}

// layoutReader returns the function that reads a call's layouts. Before version 4 none was checked. A bad one of that time keeps
// its meaning where more than one value would fail with it: in a constant, and in the conversion of saved state.
func layoutReader(c call) func(string) (payload.Layout, error) {
	zone, lenient := c.zone, c.env.Language < version.FirstLanguage && (c.env.Migrates || len(c.args) == 2 && c.args[0].constant && c.args[1].constant)
	return func(text string) (payload.Layout, error) {
		layout, err := payload.NewLayout(text, zone)
		if err != nil && lenient {
			return payload.UncheckedLayout(text, zone), nil
		}
		return layout, err
	}
}

func inUnits(unit time.Duration) function {
	return forms(one(tFloat, tDuration, func(a val) val { return value.Float(a.Float() / float64(unit)) }))
}

// local returns a function of a time as the program's zone shows it.
func local(result typ, read func(time.Time) val) function {
	return func(c call) node {
		zone := c.zone
		return c.choose(one(result, tTime, func(a val) val { return read(shown(a, zone)) }))
	}
}

// shown takes the zero time for what it is written as.
func shown(at val, zone *time.Location) time.Time {
	if at.Equal(value.NoTime) {
		return time.Time{}
	}
	return at.Time().In(zone)
}

// moved leaves the zero time as it is: no duration takes the year 1 to a time that a value can hold.
func moved(at, by val, move func(a, b int64) int64) val {
	if at.Int() == value.NoTime.Int() {
		return at
	}
	return value.UnixNano(move(at.Int(), by.Int()))
}

func localNumber(read func(time.Time) int) function {
	return local(tInt, func(t time.Time) val { return value.Int(int64(read(t))) })
}
