package discovery

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// facet is one feature of a platform.
type facet struct {
	name, unit string
	typ        *value.Type
	// These name keys, of which any may be missing. otherwise is the template that counts if there is no picks.
	state, picks, otherwise string
	command, fills          string
	// field is where the value is in the messages of a JSON light.
	field            string
	reports, accepts [2]string
	button           bool
	scale            *scale
}

// usual returns the facet of a number whose keys begin with a word, as most do.
func usual(word, unit string) facet {
	return facet{name: word, unit: unit, typ: value.FloatType, state: word + "_state_topic", picks: word + "_value_template", command: word + "_command_topic", fills: word + "_command_template"}
}

// facetsOf returns nil for a platform that is not known. It reads only the keys that the facets follow.
func facetsOf(platform string, e entity) []facet {
	main := facet{typ: value.StringType, unit: e.text("unit_of_measurement"), state: "state_topic", picks: "value_template", command: "command_topic", fills: "command_template"}
	switch platform {
	case "text", "alarm_control_panel":
	case "sensor":
		main.typ, main.command = typeOfSensor(e), ""
	case "binary_sensor":
		main = main.switched(e)
		main.command = ""
	case "switch":
		main = main.switched(e)
		main.reports = [2]string{e.word("state_off", main.accepts[0]), e.word("state_on", main.accepts[1])}
	case "number":
		main.typ = value.FloatType
	case "select":
		main.typ = e.choices("options")
	case "button":
		main.typ, main.state, main.button, main.accepts[1] = value.BoolType, "", true, e.word("payload_press", "PRESS")
	case "scene":
		main.typ, main.state, main.button, main.accepts[1] = value.BoolType, "", true, e.word("payload_on", "ON")
	case "lock":
		main.typ, main.accepts = value.BoolType, [2]string{e.word("payload_unlock", "UNLOCK"), e.word("payload_lock", "LOCK")}
		main.name, main.reports = "locked", [2]string{e.word("state_unlocked", "UNLOCKED"), e.word("state_locked", "LOCKED")}
	case "light":
		main.picks, main.otherwise = "state_value_template", main.picks
		return lightFacets(main, e)
	case "fan":
		main.picks, main.otherwise = "state_value_template", main.picks
		speed := usual("percentage", "%")
		speed.scale = scaleOf(e.whole("speed_range_min", 1)-1, e.whole("speed_range_max", 100), "ceil") // so that a fan turns at 1%
		return []facet{main.switched(e), speed}
	case "cover":
		return coverFacets(main, e)
	case "climate", "water_heater":
		return climateFacets(e)
	case "device_automation":
		main.state, main.command = "topic", ""
	default:
		return nil
	}
	return []facet{main}
}

func (f facet) switched(e entity) facet {
	f.typ, f.accepts = value.BoolType, [2]string{e.word("payload_off", "OFF"), e.word("payload_on", "ON")}
	f.reports = f.accepts
	return f
}

// choices returns the type of the words under a key. If no enum can hold them, the key is not followed.
func (e entity) choices(key string) *value.Type {
	t := enumOf(e.texts(key))
	if e[key] != nil {
		e[key].read = t != value.StringType
	}
	return t
}

func typeOfSensor(e entity) *value.Type {
	switch {
	case e.text("device_class") == "timestamp":
		return value.TimeType
	case e.get("options") != nil:
		return e.choices("options")
	case e.text("unit_of_measurement")+e.text("state_class") != "":
		return value.FloatType
	}
	return value.StringType
}

func lightFacets(main facet, e entity) []facet {
	brightness, warmth := usual("brightness", fmt.Sprint("0 to ", e.whole("brightness_scale", 255))), usual("color_temperature", "mireds")
	if e.flag("color_temperature_kelvin") {
		warmth.unit = "K"
	}
	if e.allow("schema", "basic", "default") {
		return []facet{main.switched(e), brightness, warmth}
	} else if !e.allow("schema", "json") {
		return nil
	}
	field := func(name, unit string, typ *value.Type) facet {
		words := [2]string{"OFF", "ON"}
		return facet{name: name, field: name, unit: unit, typ: typ, state: main.state, command: main.command, reports: words, accepts: words}
	}
	facets, modes := []facet{field("state", "", value.BoolType)}, e.texts("supported_color_modes")
	if e.flag("brightness") || slices.ContainsFunc(modes, func(mode string) bool { return mode != "onoff" }) {
		facets = append(facets, field("brightness", brightness.unit, value.FloatType))
	}
	if e.flag("color_temperature") || slices.Contains(modes, "color_temp") {
		facets = append(facets, field("color_temp", warmth.unit, value.FloatType))
	}
	if slices.ContainsFunc(modes, func(mode string) bool { return mode != "onoff" && mode != "brightness" && mode != "color_temp" }) {
		e["supported_color_modes"].read = false // Its colours get no block.
	}
	return facets
}

func coverFacets(main facet, e entity) []facet {
	var moves []string
	for key, usually := range map[string]string{"payload_open": "OPEN", "payload_close": "CLOSE", "payload_stop": "STOP"} {
		if e[key] == nil || e.get(key) != nil { // A null says that it cannot move so.
			moves = append(moves, e.word(key, usually))
		}
	}
	move := facet{name: "move", typ: enumOf(moves)}
	if slices.Sort(moves); move.typ == value.StringType {
		move.unit = "one of " + quotedList(moves)
	}
	if len(moves) > 0 {
		move.command = main.command
	}
	main.command = ""
	return []facet{main, move, {
		name: "position", unit: "% open", typ: value.FloatType, scale: scaleOf(e.whole("position_closed", 0), e.whole("position_open", 100), "round"),
		state: "position_topic", picks: "position_template", command: "set_position_topic", fills: "set_position_template",
	}}
}

func climateFacets(e entity) []facet {
	unit := e.text("temperature_unit")
	target, mode := usual("temperature", unit), usual("mode", "")
	target.name, target.picks = "target", "temperature_state_template"
	mode.typ, mode.picks = e.choices("modes"), "mode_state_template"
	facets := []facet{{name: "temperature", unit: unit, typ: value.FloatType, state: "current_temperature_topic", picks: "current_temperature_template"}, target, mode}
	for i := range facets {
		facets[i].otherwise = "value_template"
	}
	return facets
}
