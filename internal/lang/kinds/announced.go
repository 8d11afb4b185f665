package kinds

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// announced is what a program may say of an entity.
type announced struct {
	Name, Unit, Icon, Prefix *string
	DeviceClass              *string `json:"device_class"`
	Min, Max, Step           *float64
}

const (
	// followedSince is the first language that follows or refuses all that is announced.
	followedSince = 5
	leastStep     = 0.001
	longestText   = 255
)

var timeUnits = map[string]time.Duration{"ms": time.Millisecond, "s": time.Second, "min": time.Minute, "h": time.Hour, "d": day}

// timeUnit returns what 1 stands for if the entity is a duration, or 0 if its unit is not one of time.
func (given announced) timeUnit() time.Duration {
	if given.Unit == nil {
		return time.Second
	}
	return timeUnits[*given.Unit]
}

func isPlainNumber(of *component.Type) bool {
	return of.Required().Kind() == value.KindInt || of.Required().Kind() == value.KindFloat
}

// forField returns what holds for one field of a record.
func (given announced) forField(of *component.Type) announced {
	if isPlainNumber(of) {
		return given
	}
	return announced{Icon: given.Icon}
}

// check refuses what Home Assistant would ignore, misread or reject for a value of this type.
func (given announced) check(b component.Builder, of *component.Type, settable bool) {
	platform, own := entityOf(of, settable)
	takes := map[string][]string{
		"number": {"unit", "device_class", "min", "max", "step"}, "text": {"min", "max"}, "switch": {"device_class"}, "binary_sensor": {"device_class"},
	}[platform]
	switch kind := of.Kind(); {
	case platform != "sensor":
	case kind == value.KindEnum || kind == value.KindTime:
		takes = []string{"device_class"}
	case isPlainNumber(of) || kind == value.KindDuration || kind == value.KindString, // Text may spell a number.
		slices.ContainsFunc(of.Fields(), func(f component.Field) bool { return isPlainNumber(f.Type) }):
		takes = []string{"unit", "device_class"}
	}
	has := map[string]bool{"unit": given.Unit != nil, "device_class": given.DeviceClass != nil, "min": given.Min != nil, "max": given.Max != nil, "step": given.Step != nil}
	for _, key := range slices.Sorted(maps.Keys(has)) {
		if has[key] && !slices.Contains(takes, key) {
			b.Fail("entity", "this %s is announced as a %s that has no %s", of, platform, key)
		}
	}
	switch class := given.DeviceClass; {
	case of.Kind() == value.KindDuration && given.timeUnit() == 0:
		b.Fail("entity", `the unit of a duration is "ms", "s", "min", "h" or "d"`)
	case class != nil && own["device_class"] != nil && own["device_class"] != *class:
		b.Fail("entity", "the device_class of this %s can only be %q", of, own["device_class"])
	case class != nil && platform == "switch" && *class != "switch" && *class != "outlet":
		b.Fail("entity", `the device_class of a bool that can be set is "switch" or "outlet"`)
	case given.Max == nil && given.Min != nil && *given.Min >= farthest || given.Min == nil && given.Max != nil && *given.Max <= -farthest:
		b.Fail("entity", "a range so far from 0 needs both min and max")
	}
	for _, number := range []*float64{given.Min, given.Max, given.Step} {
		switch {
		case number == nil:
		case platform == "text" && (*number != math.Trunc(*number) || *number < 0 || *number > longestText):
			b.Fail("entity", "the min and max of a text are lengths, from 0 to %d", longestText)
		case of.Kind() == value.KindInt && *number != math.Trunc(*number):
			b.Fail("entity", "the min, max and step of an int are whole numbers; for fractions, give the variable `type = float`")
		}
	}
}

func (given announced) keys() map[string]any {
	keys := map[string]any{}
	for key, text := range map[string]*string{"unit_of_measurement": given.Unit, "icon": given.Icon, "device_class": given.DeviceClass} {
		if text != nil {
			keys[key] = *text
		}
	}
	for key, number := range map[string]*float64{"min": given.Min, "max": given.Max, "step": given.Step} {
		if number != nil {
			keys[key] = *number
		}
	}
	return keys
}
