package discovery

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// entity is one of Home Assistant's, with its keys spelt out.
type entity map[string]any

// longWords has the abbreviations from which the keys that are read here can be made, between underscores.
var longWords = map[string]string{
	"act": "action", "bri": "brightness", "cat": "category", "cla": "class", "clr": "color", "cls": "close", "cmd": "command", "cmps": "components",
	"curr": "current", "dev": "device", "ent": "entity", "evt": "event", "hum": "humidity", "ids": "identifiers", "mdl": "model",
	"meas": "measurement", "mf": "manufacturer", "ops": "options", "p": "platform", "pct": "percentage", "pl": "payload", "pos": "position",
	"prs": "press", "stat": "state", "stype": "subtype", "sup": "supported", "clrm": "color_modes", "t": "topic", "temp": "temperature", "tpl": "template",
	"typ": "types", "unlk": "unlock", "val": "value",
}

func spelt(v any) entity {
	given, _ := v.(map[string]any)
	e := entity{}
	for _, key := range slices.Sorted(maps.Keys(given)) {
		words := strings.Split(key, "_")
		for i, word := range words {
			words[i] = cmp.Or(longWords[word], word)
		}
		e[strings.Join(words, "_")] = given[key]
	}
	return e
}

// text returns the first of some keys that is set to a scalar, as text.
func (e entity) text(keys ...string) string {
	for _, key := range keys {
		switch v := e[key].(type) {
		case string, bool, float64:
			return fmt.Sprint(v)
		}
	}
	return ""
}

func (e entity) texts(key string) (texts []string) {
	list, isList := e[key].([]any)
	if !isList && e[key] != nil {
		list = []any{e[key]}
	}
	for _, item := range list {
		texts = append(texts, fmt.Sprint(item))
	}
	return texts
}

// topic has ~ at either end stand for the entity's base.
func (e entity) topic(key string) string {
	topic := e.text(key)
	if rest, found := strings.CutPrefix(topic, "~"); found {
		return e.text("~") + rest
	} else if rest, found = strings.CutSuffix(topic, "~"); found {
		return rest + e.text("~")
	}
	return topic
}

// readEntities gathers entities by device. It passes over the devices whose identifiers are described already.
func readEntities(prefix string, messages []Message, described map[string]bool) (devices []Device) {
	found := map[string]int{}
	for _, m := range messages {
		rest, below := strings.CutPrefix(m.Topic, prefix+"/")
		levels := strings.Split(rest, "/")
		if !below || len(levels) < 3 || levels[len(levels)-1] != "config" || len(m.Payload) == 0 {
			continue
		}
		var given any
		err := json.Unmarshal(m.Payload, &given)
		e := spelt(given)
		about := spelt(e["device"])
		ids := append(about.texts("identifiers"), levels[1])
		if described[ids[0]] {
			continue
		}
		if _, known := found[ids[0]]; !known {
			found[ids[0]], devices = len(devices), append(devices, Device{})
		}
		d := &devices[found[ids[0]]]
		if d.Name == "" || about.text("name") != "" { // Some devices describe themselves only once.
			d.Name, d.Model = cmp.Or(about.text("name"), levels[1]), strings.TrimSpace(about.text("manufacturer")+" "+about.text("model"))
		}
		parts, _ := e["components"].(map[string]any)
		switch {
		case err != nil:
			d.LeftOut = append(d.LeftOut, fmt.Sprintf("%s: %v", m.Topic, err))
		case levels[0] != "device":
			d.addEntity(levels[0], levels[len(levels)-2], e)
		}
		for _, id := range slices.Sorted(maps.Keys(parts)) {
			part := maps.Clone(e) // Its components share its topics.
			maps.Copy(part, spelt(parts[id]))
			d.addEntity(part.text("platform"), id, part)
		}
	}
	return devices
}

// facet is one feature of a platform. Its fields name keys, of which any may be missing.
type facet struct {
	name             string
	typ              *value.Type
	state, picks     string
	command, fills   string
	reports, accepts [2]string
}

// usual returns the facet whose keys begin with a word, as most do.
func usual(word string, typ *value.Type) facet {
	return facet{name: word, typ: typ, state: word + "_state_topic", picks: word + "_value_template", command: word + "_command_topic", fills: word + "_command_template"}
}

// facetsOf returns nil for a platform that is not known.
func facetsOf(platform string, e entity) []facet {
	word := func(key, fallback string) string { return cmp.Or(e.text(key), fallback) }
	main := facet{typ: value.StringType, state: "state_topic", picks: "value_template", command: "command_topic", fills: "command_template"}
	main.accepts = [2]string{word("payload_off", "OFF"), word("payload_on", "ON")}
	main.reports = [2]string{word("state_off", main.accepts[0]), word("state_on", main.accepts[1])}
	switch platform {
	case "text", "alarm_control_panel":
	case "sensor":
		if e.text("device_class") == "timestamp" {
			main.typ = value.TimeType
		} else if e["options"] != nil {
			main.typ = enumOf(e.texts("options"))
		} else if e.text("unit_of_measurement", "state_class") != "" {
			main.typ = value.FloatType
		}
	case "binary_sensor", "switch":
		main.typ = value.BoolType
	case "number":
		main.typ = value.FloatType
	case "select":
		main.typ = enumOf(e.texts("options"))
	case "button", "scene":
		main.typ, main.accepts = value.BoolType, [2]string{"", cmp.Or(e.text("payload_press", "payload_on"), map[string]string{"button": "PRESS", "scene": "ON"}[platform])}
	case "lock":
		main.typ, main.accepts = value.BoolType, [2]string{word("payload_unlock", "UNLOCK"), word("payload_lock", "LOCK")}
		main.name, main.reports = "locked", [2]string{word("state_unlocked", "UNLOCKED"), word("state_locked", "LOCKED")}
	case "light", "fan":
		if main.typ = value.BoolType; e["state_value_template"] != nil {
			main.picks = "state_value_template"
		}
		return []facet{main, usual("brightness", value.FloatType), usual("color_temperature", value.FloatType), usual("percentage", value.FloatType)}
	case "cover":
		move := facet{name: "move", typ: enumOf([]string{word("payload_open", "OPEN"), word("payload_close", "CLOSE"), word("payload_stop", "STOP")}), command: main.command}
		main.command = ""
		return []facet{main, move, {name: "position", typ: value.FloatType, state: "position_topic", picks: "position_template", command: "set_position_topic", fills: "set_position_template"}}
	case "climate", "water_heater":
		target, mode := usual("temperature", value.FloatType), usual("mode", enumOf(e.texts("modes")))
		target.name, target.picks, mode.picks = "target", "temperature_state_template", "mode_state_template"
		return []facet{{name: "temperature", typ: value.FloatType, state: "current_temperature_topic", picks: "current_temperature_template"}, target, mode}
	case "device_automation":
		main.state = "topic"
	default:
		return nil
	}
	return []facet{main}
}

func (d *Device) addEntity(platform, id string, e entity) {
	name := e.text("name")
	if _, named := e["name"]; !named {
		name = id
	}
	setting := e.text("entity_category") == "config"
	if platform == "light" && e.text("schema") == "json" {
		d.addJSONLight(name, setting, e)
		return
	}
	facets := facetsOf(platform, e)
	if facets == nil || platform == "light" && e.text("schema") == "template" {
		d.LeftOut = append(d.LeftOut, fmt.Sprintf("%s: this kind of %s is not known", cmp.Or(name, id), platform))
		return
	}
	for _, part := range facets {
		f := Feature{Name: cmp.Or(strings.TrimSpace(name+" "+part.name), "state"), Unit: e.text("unit_of_measurement"), Type: part.typ, Setting: setting}
		if topic := e.topic(part.state); topic != "" {
			if path, err := pathOf(e.text(part.picks)); err != nil {
				d.LeftOut = append(d.LeftOut, fmt.Sprintf("reading %s: %v", f.Name, err))
			} else {
				f.Reading = &Reading{Topic: topic, Path: path, Words: part.reports}
			}
		}
		if topic := e.topic(part.command); topic != "" {
			if around, err := aroundOf(e.text(part.fills)); err != nil {
				d.LeftOut = append(d.LeftOut, fmt.Sprintf("setting %s: %v", f.Name, err))
			} else if f.Command = (&Command{Topic: topic, Around: around, Words: [2]any{part.accepts[0], part.accepts[1]}}); part.accepts[0] == "" {
				f.Command.Words[0] = nil
			}
		}
		// Triggers that differ only in their payload share a topic, whose text tells them apart.
		if platform == "device_automation" {
			if f.Name = cmp.Or(e.text("type"), "trigger"); slices.ContainsFunc(d.Features, func(other Feature) bool { return other.Reading.equal(f.Reading) }) {
				continue
			}
		}
		d.Features = append(d.Features, f)
	}
}

func (r *Reading) equal(other *Reading) bool {
	return r != nil && other != nil && r.Topic == other.Topic && slices.Equal(r.Path, other.Path)
}

// addJSONLight adds a light whose state and commands are objects with fixed names.
func (d *Device) addJSONLight(name string, setting bool, e entity) {
	modes := e.texts("supported_color_modes")
	fields := []string{"state"}
	if e["brightness"] == true || slices.ContainsFunc(modes, func(mode string) bool { return mode != "onoff" }) {
		fields = append(fields, "brightness")
	}
	if slices.Contains(modes, "color_temp") {
		fields = append(fields, "color_temp")
	}
	for _, field := range fields {
		f := Feature{Name: strings.TrimSpace(name + " " + field), Type: value.FloatType, Setting: setting}
		if field == "state" {
			f.Type = value.BoolType
		}
		if topic := e.topic("state_topic"); topic != "" {
			f.Reading = &Reading{Topic: topic, Path: []string{field}, Words: [2]string{"OFF", "ON"}}
		}
		f.Command = &Command{Topic: e.topic("command_topic"), Path: []string{field}, Words: [2]any{"OFF", "ON"}}
		d.Features = append(d.Features, f)
	}
}
