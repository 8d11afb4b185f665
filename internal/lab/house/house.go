// Package house is a benchmark of a realistic home. A seed decides its rooms, its automations, its payloads and its
// traffic. Most devices share the one connection of a bridge, and each plug has its own.
//
// Each automation comes with a model that shares no logic with the runtime, and that gives the text and the order of
// every answer. Only the bridge's devices meet in joins, since only one connection has a known order.
package house

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// House is a program, with the devices that feed it.
type House struct {
	Seed       uint64
	Source     string
	Components int

	random  *rand.Rand
	devices []*device
	// shares are the devices' cumulative parts of the traffic.
	shares  []float64
	answers answers
	// forAll add the models of wildcards, once all devices are known.
	forAll []func(*device)
	// away and dark are the models of the blocks with those names, once a shape has asked for them.
	away *bool
	dark *latch
}

// A kind of device reports one field, whose number walks at random from 0 to top in steps of up to stride.
type kind struct {
	name, field string
	top, stride int
	// typed is the field's type in the program. A float is sent in tenths.
	typed string
	// share is about the part of the traffic that all of this kind make.
	share float64
}

var (
	motion  = &kind{"motion", "occupancy", 1, 1, "bool", 22}
	climate = &kind{"climate", "temperature", 40, 3, "float", 22}
	contact = &kind{"contact", "open", 1, 1, "bool", 4}
	dial    = &kind{"dial", "action_level", 254, 12, "int", 6}
	plug    = &kind{"plug", "power", 2000, 250, "float", 45}
	sky     = &kind{"sky", "illuminance", 100, 15, "int", 1}
	keypad  = &kind{"keypad", "armed", 1, 1, "bool", 0.1}
)

// reading is what a message says: its number n, the field's x, the radio's quality, and the sum of each x so far.
type reading struct{ n, x, link, total int }

type device struct {
	*kind
	name, topic string
	// extras are the fields that no program reads. One that ends in a colon gets a new number in each message.
	extras []string
	last   reading
	models []func(reading)
	// declared is set once the program has an input for it alone.
	declared bool
	line     *line
}

// Draw makes a house of about size components, out of the named shapes or else the usual ones.
func Draw(seed uint64, size int, names []string) (*House, error) {
	for _, name := range names {
		if !slices.Contains(Shapes(), name) {
			return nil, fmt.Errorf("the shapes are %s, and not %q", strings.Join(Shapes(), ", "), name)
		}
	}
	chosen := slices.DeleteFunc(slices.Clone(shapes), func(s shape) bool {
		return !slices.Contains(names, s.name) && (s.stress || len(names) > 0)
	})
	h := &House{Seed: seed, Source: "name = \"house\"\n", random: rand.New(rand.NewPCG(seed, 0x686f757365))}
	reserved := 0
	for _, s := range chosen {
		reserved += s.blocks
	}
	var rooms []string
	// Rooms that have no blocks of their own still have devices, so each counts for some.
	for len(rooms) < 2 || max(h.Components+reserved, 4*len(rooms)) < size {
		room := fmt.Sprint("room", len(rooms)+1)
		rooms = append(rooms, room)
		for _, s := range chosen {
			if s.inRoom != nil && (len(rooms) == 1 || len(names) > 0 || h.random.Float64() < s.chance) {
				s.inRoom(h, room)
			}
		}
	}
	for _, s := range chosen {
		if s.overall != nil {
			s.overall(h, rooms)
		}
	}
	for _, d := range h.devices {
		for _, model := range h.forAll {
			model(d)
		}
	}
	h.shareTraffic()
	return h, nil
}

// block adds one to the program, and returns its name. Attributes are parted by semicolons.
func (h *House) block(kind, name, attributes string, args ...any) string {
	h.Components++
	h.Source += fmt.Sprintf("\n%s %q {\n  %s\n}\n", kind, name, strings.ReplaceAll(fmt.Sprintf(attributes, args...), "; ", "\n  "))
	return name
}

func (h *House) between(least, most int) int { return least + h.random.IntN(most-least+1) }

// device finds or installs the device of this kind in a place.
func (h *House) device(k *kind, place string) *device {
	name := place + "_" + k.name
	if at := slices.IndexFunc(h.devices, func(d *device) bool { return d.name == name }); at >= 0 {
		return h.devices[at]
	}
	d := &device{kind: k, name: name, topic: "zigbee/" + name, last: reading{x: k.top / 2, link: 100}}
	if k == plug {
		d.topic = "plugs/" + name
	}
	words := []string{"battery", "voltage", "calibration", "device", "interval", "sensitivity", "firmware", "energy", "mode", "limit"}
	for room := h.between(100, 420); room > 0; room -= len(d.extras[len(d.extras)-1]) + 2 {
		word := func() string { return words[h.random.IntN(len(words))] }
		values := []string{"", "", "false", "2985", `"` + word() + `"`, `{"state":"idle","version":[1,14,207]}`}
		d.extras = append(d.extras, fmt.Sprintf(`,"%s_%s%d":%s`, word(), word(), len(d.extras), values[h.random.IntN(len(values))]))
	}
	h.devices = append(h.devices, d)
	return d
}

// number is the expression for the x of a payload.
func (k *kind) number() string {
	return fmt.Sprintf(map[string]string{"bool": "value.%s ? 1 : 0", "int": "value.%s", "float": "round(value.%s * 10)"}[k.typed], k.field)
}

// input returns the name of the block that reads one device, whose readings then go to model.
func (h *House) input(k *kind, place string, model func(reading)) string {
	d := h.device(k, place)
	if d.models = append(d.models, model); !d.declared {
		d.declared = true
		h.block("mqtt_in", d.name, `topic = %q; payload = { %s = %s, seq = int }; emit = { n = value.seq, x = %s }`, d.topic, k.field, k.typed, k.number())
	}
	return d.name
}

// shareTraffic gives each kind about its usual share, which its devices divide by Zipf's law.
func (h *House) shareTraffic() {
	h.random.Shuffle(len(h.devices), func(i, j int) { h.devices[i], h.devices[j] = h.devices[j], h.devices[i] })
	ranks, sums, shares := map[*kind]float64{}, map[*kind]float64{}, map[*kind]float64{}
	for _, d := range h.devices {
		ranks[d.kind]++
		sums[d.kind] += 1 / ranks[d.kind]
		shares[d.kind] = d.share * (0.75 + h.random.Float64()/2)
		h.shares = append(h.shares, 1/ranks[d.kind])
	}
	total := 0.0
	for i, d := range h.devices {
		total += h.shares[i] / sums[d.kind] * shares[d.kind]
		h.shares[i] = total
	}
}

// next draws a device and its next payload, and has the models work out what that must lead to.
func (h *House) next(payload []byte) (*device, []byte) {
	at, _ := slices.BinarySearch(h.shares, h.random.Float64()*h.shares[len(h.shares)-1])
	d := h.devices[at]
	r := &d.last
	r.n++
	r.x = min(max(r.x+h.between(-d.stride, d.stride), 0), d.top)
	r.link = min(max(r.link+h.between(-12, 12), 0), 255)
	if d.kind == keypad {
		r.x = h.between(1, 6) / 6 // Someone is usually at home.
	}
	r.total += r.x
	for _, model := range d.models {
		model(*r)
	}
	payload = fmt.Appendf(payload, `{"linkquality":%d`, r.link)
	for i, extra := range d.extras {
		if i == len(d.extras)/2 {
			payload = fmt.Appendf(payload, `,%q:%s`, d.field, d.spell(r.x))
		}
		if payload = append(payload, extra...); strings.HasSuffix(extra, ":") {
			payload = strconv.AppendInt(payload, h.random.Int64N(100_000), 10)
		}
	}
	return d, fmt.Appendf(payload, `,"seq":%d,"total":%d}`, r.n, r.total)
}

func (k *kind) spell(x int) string {
	switch k.typed {
	case "bool":
		return strconv.FormatBool(x == 1)
	case "float":
		return fmt.Sprintf("%d.%d", x/10, x%10)
	}
	return strconv.Itoa(x)
}
