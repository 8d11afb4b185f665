package house

import (
	"fmt"
	"strings"
	"time"
)

// A shape is an automation, with its model. Every answer is a record of two numbers, n and x.
type shape struct {
	name string
	// A room gets inRoom by chance.
	inRoom func(h *House, room string)
	chance float64
	// overall is for the whole house, and adds about so many blocks.
	overall func(h *House, rooms []string)
	blocks  int
	// A stress shape is in a house only if it is named.
	stress bool
}

var shapes = []shape{
	{name: "light", inRoom: light, chance: 0.9},
	{name: "heating", inRoom: heating, chance: 0.8},
	{name: "dimmer", inRoom: dimmer, chance: 0.7},
	{name: "fan", inRoom: fan, chance: 0.3},
	{name: "chime", inRoom: chime, chance: 0.3},
	{name: "average", overall: average, blocks: 4},
	{name: "alarm", overall: alarm, blocks: 3},
	{name: "radio", overall: radio, blocks: 5},
	{name: "energy", overall: energy, blocks: 7},
	{name: "history", overall: history, blocks: 2},
	{name: "map", overall: plainMap, stress: true},
	{name: "wildcards", overall: wildcards, stress: true},
	{name: "trend", overall: trend, stress: true},
}

// Shapes lists the names of the automations.
func Shapes() (names []string) {
	for _, s := range shapes {
		names = append(names, s.name)
	}
	return names
}

// latch is the model of a threshold.
type latch struct{ known, on bool }

// flips reports whether the threshold emits.
func (l *latch) flips(on, off bool) bool {
	before := *l
	if on || off {
		*l = latch{true, on}
	}
	return *l != before
}

// change is the model of a `changed`.
type change struct {
	heard bool
	x     int
}

func (c *change) to(x int) bool {
	before := *c
	*c = change{true, x}
	return *c != before
}

func bit(on bool) int {
	if on {
		return 1
	}
	return 0
}

// recent is the model of a sliding window of some count.
type recent []int

func (r *recent) add(x, count int) (sum int) {
	*r = append((*r)[max(0, len(*r)+1-count):], x)
	for _, x := range *r {
		sum += x
	}
	return sum
}

// command publishes to a device behind the bridge.
func (h *House) command(device, from string) *topic {
	h.block("mqtt_out", device, `from = %s; topic = "zigbee/%s/set"; payload = value`, from, device)
	return h.answers.topic("zigbee/" + device + "/set")
}

// report publishes to the panel, under a topic for each value.d.
func (h *House) report(name, from string) {
	h.block("mqtt_out", name+"_out", `from = %s; topic = "home/%s/${value.d}"; payload = { n = value.n, x = value.x }`, from, name)
}

// wait draws a timer's length, which is short so that some end even at thousands of events a second.
func (h *House) wait(least, most int) time.Duration {
	return time.Duration(h.between(least, most)) * time.Millisecond
}

// isAway declares the variable `away`, and has changed called after each setting of it.
func (h *House) isAway(changed func()) *bool {
	if h.away == nil {
		h.away = new(bool)
		armed := h.input(keypad, "door", func(r reading) { *h.away = r.x == 1 })
		h.block("variable", "away", `from = %s; start = false`, h.block("map", "armed", `from = %s; to = value.x == 1`, armed))
	}
	h.input(keypad, "door", func(reading) { changed() })
	return h.away
}

func light(h *House, room string) {
	if h.dark == nil {
		h.dark = new(latch)
		h.block("threshold", "dark", `from = %s; on = value.x < 60; off = value.x > 80`, h.input(sky, "roof", func(r reading) { h.dark.flips(r.x < 60, r.x > 80) }))
	}
	away, linger := h.isAway(func() {}), h.wait(100, 200)
	var lamp *topic
	var last change
	sensor := h.input(motion, room, func(r reading) {
		if !last.to(r.x) {
			return
		}
		if lamp.cancel(); r.x == 0 {
			lamp.after(linger, r.n, 0)
		} else if !*away && h.dark.on {
			lamp.expect(r.n, 1)
		}
	})
	moved := h.block("changed", room+"_moved", `from = %s; by = value.x`, sensor)
	entered := h.block("filter", room+"_entered", `from = %s; when = value.x == 1 && !away`, moved)
	needed := h.block("gate", room+"_needed", `from = %s; by = dark`, entered)
	left := h.block("held", room+"_left", `from = %s; when = value.x == 0; for = "%v"`, moved, linger)
	lamp = h.command(room+"_lamp", "["+needed+", "+left+"]")
}

func heating(h *House, room string) {
	target := h.between(15, 25)
	var valve *topic
	var air, window reading
	var cold latch
	var away *bool
	judge := func() {
		if want := target - 10*bit(*away); air.n > 0 && cold.flips(window.x == 0 && air.x < want-3, window.x == 1 || air.x > want+3) {
			valve.expect(air.n, bit(cold.on))
		}
	}
	away = h.isAway(judge)
	all := h.block("combine", room+"_comfort", `from = { air = %s, window = %s, away = away }; start = { window = { n = 0, x = 0 } }`,
		h.input(climate, room, func(r reading) { air = r; judge() }), h.input(contact, room, func(r reading) { window = r; judge() }))
	want := fmt.Sprintf("(value.away ? %d : %d)", target-10, target)
	valve = h.command(room+"_valve", h.block("threshold", room+"_cold",
		`from = %s; on = value.window.x == 0 && value.air.x < %s - 3; off = value.window.x == 1 || value.air.x > %[2]s + 3; emit = { n = value.air.n, x = state ? 1 : 0 }`, all, want))
}

func dimmer(h *House, room string) {
	var strip *topic
	rest := h.wait(20, 50)
	knob := h.input(dial, room, func(r reading) {
		strip.cancel()
		strip.after(rest, r.n, r.x)
	})
	strip = h.command(room+"_strip", h.block("debounce", room+"_settled", `from = %s; for = "%v"`, knob, rest))
}

func fan(h *House, room string) {
	count := h.between(4, 30)
	var motor *topic
	var window recent
	var speed change
	air := h.input(climate, room, func(r reading) {
		if speed.to(window.add(r.x, count) / (10 * count)) {
			motor.expect(r.n, speed.x)
		}
	})
	lately := h.block("window", room+"_lately", `from = %s; count = %d; sliding = true`, air, count)
	mean := h.block("map", room+"_mean", `from = %s; to = { n = last(value).n, x = div(sum(value[*].x), %d) }`, lately, 10*count)
	motor = h.command(room+"_fan", h.block("changed", room+"_speed", `from = %s; by = value.x`, mean))
}

// chime has the one timer that nothing cancels, so each of its answers is owed.
func chime(h *House, room string) {
	var bell *topic
	var last change
	pause := h.wait(50, 300)
	door := h.input(contact, room, func(r reading) {
		if last.to(r.x) {
			bell.after(pause, r.n, r.x)
		}
	})
	swung := h.block("changed", room+"_swung", `from = %s; by = value.x`, door)
	bell = h.command(room+"_bell", h.block("delay", room+"_later", `from = %s; for = "%v"`, swung, pause))
}

// floor is the rooms that one join covers.
func (h *House) floor(rooms []string) []string { return rooms[:min(len(rooms), h.between(8, 14))] }

func average(h *House, rooms []string) {
	rooms = h.floor(rooms)
	var sources []string
	var mean change
	airs, out := map[string]int{}, h.answers.topic("home/average")
	for _, room := range rooms {
		sources = append(sources, room+" = "+h.input(climate, room, func(r reading) {
			airs[room] = r.x
			sum := 0
			for _, x := range airs {
				sum += x
			}
			if len(airs) == len(rooms) && mean.to(sum/len(rooms)) {
				out.expect(len(rooms), mean.x)
			}
		}))
	}
	h.block("combine", "airs", `from = { %s }`, strings.Join(sources, ", "))
	h.block("map", "mean", `from = airs; to = div(sum([for air in values(tomap(value)) : air.x]), %d)`, len(rooms))
	h.block("changed", "new_mean", `from = mean`)
	h.block("mqtt_out", "mean_out", `from = new_mean; topic = "home/average"; payload = { n = %d, x = value }; retain = true`, len(rooms))
}

func alarm(h *House, rooms []string) {
	var sources []string
	away, siren := h.isAway(func() {}), h.answers.topic("zigbee/siren/set")
	for _, room := range h.floor(rooms) {
		for _, k := range []*kind{motion, contact} {
			sources = append(sources, h.input(k, room, func(r reading) {
				if r.x == 1 && *away {
					siren.expect(r.n, 1)
				}
			}))
		}
	}
	h.block("filter", "stirred", `from = [%s]; when = value.x == 1`, strings.Join(sources, ", "))
	h.command("siren", h.block("gate", "intruder", `from = stirred; by = away`))
}

// wildcard adds an input for all devices of a kind, of which each room gets some.
func (h *House) wildcard(name string, k *kind, rooms []string, each int) (devices []*device) {
	for _, room := range rooms {
		devices = append(devices, h.device(k, room))
		for i := 1; i < each; i++ {
			devices = append(devices, h.device(k, fmt.Sprint(room, "_", i)))
		}
	}
	prefix := strings.TrimSuffix(devices[0].topic, devices[0].name)
	// A message is skipped only if it lacks all that is required, so the other fields are optional.
	h.block("mqtt_in", name, `topic = "%s+"; payload = { %s = %s, seq = optional(int), total = optional(int) }; skip_missing = true; `+
		`emit = { d = trimprefix(topic, "%[1]s"), n = coalesce(value.seq, 0), x = %[4]s, total = coalesce(value.total, 0) }`, prefix, k.field, k.typed, k.number())
	return devices
}

func radio(h *House, rooms []string) {
	for _, room := range rooms {
		h.device(motion, room)
		h.device(climate, room)
	}
	h.block("mqtt_in", "links", `topic = "zigbee/+"; payload = { linkquality = int, seq = int }; emit = { d = trimprefix(topic, "zigbee/"), n = value.seq, x = value.linkquality }`)
	h.report("weak", h.block("threshold", "weak", `from = links; key = value.d; on = value.x < 40; off = value.x > 80; emit = { d = value.d, n = value.n, x = state ? 1 : 0 }`))
	h.block("watchdog", "silent", `from = links; key = value.d; for = "24h"`)
	h.block("mqtt_out", "silent_out", `from = silent; topic = "home/silent"; payload = value`)
	h.forAll = append(h.forAll, func(d *device) {
		var weak latch
		out := h.answers.topic("home/weak/" + d.name)
		d.models = append(d.models, func(r reading) {
			if d.kind != plug && weak.flips(r.link < 40, r.link > 80) {
				out.expect(r.n, bit(weak.on))
			}
		})
	})
}

func energy(h *House, rooms []string) {
	every, count := h.between(4, 8), h.between(5, 20)
	for _, d := range h.wildcard("plugs", plug, rooms, 2) {
		var window recent
		var running latch
		used, runs := h.answers.topic("home/used/"+d.name), h.answers.topic("home/running/"+d.name)
		d.models = append(d.models, func(r reading) {
			if r.n%every == 0 {
				used.expect(r.n, r.total)
			}
			if sum := window.add(r.x, count); running.flips(sum > 1100*count, sum < 900*count) {
				runs.expect(r.n, bit(running.on))
			}
		})
	}
	h.report("used", h.block("fold", "used", `from = plugs; key = value.d; start = { n = 0, x = 0 }; next = { n = state.n + 1, x = state.x + value.x }; `+
		`when = state.n %% %d == 0; emit = { d = value.d, n = state.n, x = state.x }`, every))
	h.block("window", "drawn", `from = plugs; key = value.d; count = %d; sliding = true`, count)
	h.report("running", h.block("threshold", "running", `from = drawn; key = last(value).d; on = sum(value[*].x) > %d; off = sum(value[*].x) < %d; `+
		`emit = { d = last(value).d, n = last(value).n, x = state ? 1 : 0 }`, 1100*count, 900*count))
	h.block("history", "power_log", `from = plugs; key = value.d`)
}

// history has no answers, so a house of only this shape is one whose events nobody waits for.
func history(h *House, rooms []string) {
	h.wildcard("all_air", climate, rooms, 1)
	h.block("history", "air_log", `from = all_air; key = value.d`)
}

// sampled adds an input for many sensors, and expects from each the answer that x gives for every tenth reading.
func (h *House) sampled(name string, rooms []string, x func(reading) int) {
	h.wildcard(name+"_in", climate, rooms, 4)
	h.forAll = append(h.forAll, func(d *device) {
		out := h.answers.topic("home/" + name + "/" + d.name)
		d.models = append(d.models, func(r reading) {
			if d.kind == climate && r.n%10 == 0 {
				out.expect(r.n, x(r))
			}
		})
	})
}

func plainMap(h *House, rooms []string) {
	h.sampled("scaled", rooms, func(r reading) int { return 9 * r.x })
	h.block("map", "scaled", `from = scaled_in; to = { d = value.d, n = value.n, x = 9 * value.x }`)
	h.report("scaled", h.block("filter", "some_scaled", `from = scaled; when = value.n %% 10 == 0`))
}

// wildcards has twenty inputs read each message, and one of them answer it.
func wildcards(h *House, rooms []string) {
	for i := range 20 {
		name := fmt.Sprint("copy", i)
		h.wildcard(name+"_in", climate, rooms, 4)
		h.report(name, h.block("filter", name, `from = %s_in; when = value.n %% 200 == %d`, name, 10*i))
	}
	h.forAll = append(h.forAll, func(d *device) {
		d.models = append(d.models, func(r reading) {
			if d.kind == climate && r.n%10 == 0 {
				h.answers.topic(fmt.Sprint("home/copy", r.n%200/10, "/", d.name)).expect(r.n, r.x)
			}
		})
	})
}

// trend sums each sensor's last five seconds. Where those begin depends on timing, so the answer adds the total before them.
func trend(h *House, rooms []string) {
	h.sampled("trend", rooms, func(r reading) int { return r.total })
	h.block("window", "seconds", `from = trend_in; key = value.d; for = "5s"; sliding = true`)
	h.block("map", "trend", `from = seconds; to = { d = last(value).d, n = last(value).n, x = sum(value[*].x) + value[0].total - value[0].x }`)
	h.report("trend", h.block("filter", "some_trends", `from = trend; when = value.n %% 10 == 0`))
}
