package discovery

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// zigbeeList ends the topic on which Zigbee2MQTT lists its devices.
const zigbeeList = "/bridge/devices"

// exposed is one of the things that Zigbee2MQTT says a device can do.
type exposed struct {
	Type, Property, Unit, Category string
	// Access has a bit for being reported, and one for being set.
	Access   int
	ValueOn  any `json:"value_on"`
	ValueOff any `json:"value_off"`
	Values   []any
	Features []exposed
	ItemType *exposed `json:"item_type"`
}

const isReported, canBeSet = 1, 2

// readZigbee adds to described the identifier that each device has in Home Assistant.
func readZigbee(base string, list []byte, described map[string]bool) (devices []Device) {
	var entries []json.RawMessage
	if err := json.Unmarshal(list, &entries); err != nil {
		return []Device{{Name: base, LeftOut: []string{"its list of devices: " + err.Error()}}}
	}
	for _, text := range entries {
		var entry struct {
			Name       string `json:"friendly_name"`
			Address    string `json:"ieee_address"`
			Disabled   bool
			Definition struct {
				Vendor, Model string
				Exposes       []exposed
			}
		}
		err := decode(text, &entry)
		d := Device{Name: entry.Name, Model: strings.TrimSpace(entry.Definition.Vendor + " " + entry.Definition.Model)}
		if err != nil {
			d.LeftOut = []string{"some of its description: " + err.Error()}
		}
		for _, e := range entry.Definition.Exposes {
			d.addExposed(base+"/"+entry.Name, e)
		}
		if described["zigbee2mqtt_"+entry.Address] = true; !entry.Disabled && len(d.Features)+len(d.LeftOut) > 0 {
			devices = append(devices, d)
		}
	}
	return devices
}

func (d *Device) addExposed(topic string, e exposed) {
	if e.Type != "composite" && len(e.Features) > 0 { // such as a light, whose features are the device's own
		for _, feature := range e.Features {
			feature.Category = cmp.Or(feature.Category, e.Category)
			d.addExposed(topic, feature)
		}
		return
	}
	f := Feature{Name: e.Property, Unit: e.Unit, Type: e.typ(), Setting: e.Category == "config"}
	if f.Type == nil || e.Property == "" {
		d.leaveOut("%s: its type, %s, has parts that are not known", e.Property, e.Type)
		return
	}
	if e.Type == "enum" && e.Property == "action" && e.Access&canBeSet == 0 { // Zigbee2MQTT does not list every action that a device has.
		f.Type = value.StringType
	}
	if e.Access&isReported != 0 {
		f.Reading = &Reading{Topic: topic, Path: []string{e.Property}, Words: [2]string{fmt.Sprint(e.ValueOff), fmt.Sprint(e.ValueOn)}}
		f.Reading.SkipsEmpty = e.Type == "enum" && f.Type == value.StringType
	}
	if e.Access&canBeSet != 0 {
		f.Command = &Command{Topic: topic + "/set", Path: []string{e.Property}, Words: [2]any{e.ValueOff, e.ValueOn}}
	}
	if e.Type == "binary" && e.ValueOn == false && e.ValueOff == true {
		// A contact is "on" when it is false. It keeps the sense of its name, as the device sends it.
		if f.Reading != nil {
			f.Reading.Words = [2]string{"false", "true"}
		}
		if f.Command != nil {
			f.Command.Words = [2]any{false, true}
		}
	}
	d.Features = append(d.Features, f)
}

// typ returns nil for what no type fits.
func (e exposed) typ() *value.Type {
	switch e.Type {
	case "binary":
		if isScalar(e.ValueOn) && isScalar(e.ValueOff) {
			return value.BoolType
		}
	case "numeric":
		return value.FloatType
	case "text":
		return value.StringType
	case "enum":
		return typeOfChoices(e.Values)
	case "list":
		if e.ItemType != nil && e.ItemType.partType() != nil {
			return value.ListOf(e.ItemType.partType())
		}
	case "composite":
		var fields []value.Field
		for _, part := range e.Features {
			if part.partType() == nil || slices.ContainsFunc(fields, func(f value.Field) bool { return f.Name == part.Property }) {
				return nil
			}
			fields = append(fields, value.Field{Name: part.Property, Type: part.partType()})
		}
		return value.RecordOf(fields...)
	}
	return nil
}

// partType is typ within a record or list, where a bool can have no other words than JSON's.
func (e exposed) partType() *value.Type {
	if _, isBool := e.ValueOn.(bool); e.Type == "binary" && !isBool {
		return typeOfChoices([]any{e.ValueOff, e.ValueOn})
	}
	return e.typ()
}

func typeOfChoices(choices []any) *value.Type {
	var words []string
	for _, choice := range choices {
		if _, isNumber := choice.(json.Number); !isNumber {
			words = append(words, fmt.Sprint(choice))
		}
	}
	switch len(words) {
	case len(choices):
		return enumOf(words)
	case 0:
		return value.FloatType
	}
	return value.StringType
}
