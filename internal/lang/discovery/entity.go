package discovery

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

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
		err := decode(m.Payload, &given)
		e := spelt(given)
		about := spelt(e.get("device"))
		ids := append(about.texts("identifiers"), levels[1])
		if described[ids[0]] {
			continue
		}
		if _, known := found[ids[0]]; !known {
			found[ids[0]], devices = len(devices), append(devices, Device{unread: map[string][]string{}})
		}
		d := &devices[found[ids[0]]]
		if d.Name == "" || about.text("name") != "" { // Some devices describe themselves only once.
			d.Name, d.Model = cmp.Or(about.text("name"), levels[1]), strings.TrimSpace(about.text("manufacturer")+" "+about.text("model"))
		}
		parts, _ := e.get("components").(map[string]any)
		switch {
		case err != nil:
			d.leaveOut("%s: %v", m.Topic, err)
		case levels[0] != "device":
			d.addEntity(levels[0], levels[len(levels)-2], e)
		}
		for _, id := range slices.Sorted(maps.Keys(parts)) {
			part := spelt(parts[id]).within(e)
			d.addEntity(part.text("platform"), id, part)
		}
	}
	for i, d := range devices {
		for _, key := range slices.Sorted(maps.Keys(d.unread)) {
			devices[i].leaveOut("the key %s of %s", key, strings.Join(d.unread[key], ", "))
		}
	}
	return devices
}

func (d *Device) addEntity(platform, id string, e entity) {
	name := e.text("name")
	if e["name"] == nil {
		name = id
	}
	facets := facetsOf(platform, e)
	if facets == nil {
		d.leaveOut("%s: this kind of %s is not known", cmp.Or(name, id), platform)
		return
	} else if key := e.unspeakable(); key != "" {
		d.leaveOut("%s: its %s is not known to give text", cmp.Or(name, id), key)
		return
	}
	setting, retain := e.text("entity_category") == "config", e.flag("retain")
	e.allow("qos", "0", "1") // Blocks use 1.
	for _, part := range facets {
		f := Feature{Name: cmp.Or(strings.TrimSpace(name+" "+part.name), "state"), Unit: part.unit, Type: part.typ, Setting: setting}
		if part.scale.isEmpty() {
			d.leaveOut("%s: its range is empty", f.Name)
			continue
		}
		f.Reading = d.readingOf(f.Name, part, e)
		if f.Command = d.commandOf(f.Name, part, e); f.Command != nil {
			f.Command.Retain = retain
		}
		if platform == "device_automation" {
			d.addTrigger(f, e)
		} else {
			d.Features = append(d.Features, f)
		}
	}
	for _, key := range e.unread() {
		d.unread[key] = append(d.unread[key], cmp.Or(name, id))
	}
}

// addTrigger gives one feature to all of a device's triggers that read the same text, which tells them apart.
// Other devices may share that text, so only the announced payloads count.
func (d *Device) addTrigger(f Feature, e entity) {
	e.get("subtype")
	f.Name = cmp.Or(e.text("type"), "trigger")
	if given := e["payload"]; f.Reading == nil {
		e.get("payload") // The whole trigger is named as left out.
	} else if given != nil && isScalar(given.value) && f.Reading.Number == "" {
		word := asRead(e.text("payload"))
		if f.Reading.Only = []string{word}; len(f.Reading.Path) > 0 && (word == "True" || word == "False") { // as a template spells JSON's bools
			f.Reading.Only = append(f.Reading.Only, strings.ToLower(word))
		}
	}
	i := slices.IndexFunc(d.Features, func(other Feature) bool { return other.Reading.equal(f.Reading) })
	if i < 0 {
		d.Features = append(d.Features, f)
	} else if shared := d.Features[i].Reading; shared.Only != nil && f.Reading.Only != nil {
		shared.Only = append(shared.Only, f.Reading.Only...)
	} else {
		shared.Only = nil
	}
}

// unspeakable returns a key, if there is one, that makes the entity's messages something else than the text that blocks would use.
func (e entity) unspeakable() string {
	if !e.allow("encoding", "utf-8", "utf8", "ascii") {
		return "encoding"
	}
	for _, key := range slices.Sorted(maps.Keys(e)) {
		if v := e[key].value; (strings.HasPrefix(key, "payload_") || strings.HasPrefix(key, "state_") || strings.HasSuffix(key, "_template")) && v != nil && !isScalar(v) {
			return key
		}
	}
	return ""
}

func (d *Device) readingOf(name string, part facet, e entity) *Reading {
	topic, template := e.topic(part.state), cmp.Or(e.text(part.picks), e.text(part.otherwise))
	if topic == "" {
		return nil
	}
	p, err := pickedBy(template, part.typ)
	if err != nil {
		d.leaveOut("reading %s: %v", name, err)
		return nil
	}
	if p.madeUp != "" {
		d.leaveOut("reading %s as %s when the device sends no number", name, p.madeUp)
	}
	if part.field != "" {
		p.path = []string{part.field}
	}
	return &Reading{Topic: topic, Path: p.path, Words: part.reports, Number: part.scale.toPercent(p.number)}
}

func (d *Device) commandOf(name string, part facet, e entity) *Command {
	topic, template := e.topic(part.command), e.text(part.fills)
	if topic == "" {
		return nil
	}
	around, variable, err := aroundOf(template)
	if err == nil && variable != "value" && variable != part.name {
		err = notUnderstood(template)
	}
	if err != nil {
		d.leaveOut("setting %s: %v", name, err)
		return nil
	}
	c := &Command{Topic: topic, Around: around, Words: [2]any{part.accepts[0], part.accepts[1]}, Button: part.button}
	if variable == "value" { // A cover's template has the percentage itself as position.
		c.Number = part.scale.fromPercent()
	}
	if part.field != "" {
		c.Path, c.TurnsOn = []string{part.field}, part.field != "state"
	}
	return c
}

func (r *Reading) equal(other *Reading) bool {
	return r != nil && other != nil && r.Topic == other.Topic && slices.Equal(r.Path, other.Path) && r.Number == other.Number
}
