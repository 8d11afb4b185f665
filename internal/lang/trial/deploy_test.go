package trial

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds"
)

var oneLineBlock = regexp.MustCompile(`(?m)^\s*(\w+ "\w+"): (.*)$`)

// blocks expands each line `kind "name": a = 1; b = 2`.
func blocks(text string) string {
	return strings.NewReplacer("; ", "\n", "\t", "").Replace(oneLineBlock.ReplaceAllString(text, "$1 {\n$2\n}"))
}

const house = `
	zone = "UTC"
	variable "armed": start = true
	input "door": type = string
	input "temp": type = int
	during "day": start = "06:00"; end = "22:00"
	threshold "cold": from = temp; on = value < 18; off = value > 20
	changed "state": from = door
`

const breach = `
	gate "breach": from = door; by = armed
	output "alarm": from = breach`

// rooms has two cold rooms and a warm one once it has been sent readings.
const (
	rooms = `
	input "reading": type = { room = string, c = int }
	threshold "chilly": from = reading; key = value.room; on = value.c < 18; off = value.c > 20; emit = { room = value.room, on = state }
	`
	keyedKinds = `
	input "meter": type = { id = int, w = int }
	changed "last": from = meter; key = value.id; by = value.w
	fold "count": from = meter; key = value.id; start = 0; next = state + 1; emit = "${value.id}: ${state}"
	fold "whole": from = meter; key = value.id; start = 0; next = state + 1; emit = "${value}"
	watchdog "quiet": from = meter; key = value.id; for = "1m"
	`
	readings = `send "reading" { values = [{ room = "attic", c = 25 }, { room = "den", c = 15 }, { room = "hall", c = 10 }] }; `
)

const scenes = `
	mqtt_out "scene": from = door; topic = "scene/${value}"; retain = true
	mqtt_in "heard": topic = "scene/+"
	mqtt_in "other": topic = "other/+"
`

func TestEdits(t *testing.T) {
	// Both programs begin with the house. The steps deploy the second.
	for name, c := range map[string]struct{ before, after, steps, fails string }{
		"the program hears what it publishes, and a new input what it has retained": {
			before: scenes, after: scenes + `mqtt_in "late": topic = "scene/#"` + "\n" + `mqtt_in "deaf": topic = "scene/#"; retained = "ignore"`,
			steps: `send "door" { values = ["evening", "night"] }; expect "heard" { values = ["evening", "night"] }; expect "other" { values = [] }
				deploy {}; expect "late" { values = ["evening", "night"] }; expect "deaf" { values = [] }; expect "heard" { values = [] }`},
		"a new input gets what was retained before what its deploy publishes": {
			before: `mqtt_out "scene": from = door; topic = "scene"; retain = true`,
			after: `mqtt_out "scene": from = door; topic = "scene"; retain = true
				mqtt_out "mode": from = armed; topic = "scene"; payload = "armed"; retain = true
				mqtt_in "late": topic = "scene"`,
			steps: `send "door" { value = "evening" }; deploy {}; expect "late" { values = ["evening", "armed"] }`},
		"a new reader gets each key once, and a kept one nothing": {
			before: rooms + `output "kept": from = chilly`, after: rooms + `output "kept": from = chilly` + "\n" + `output "o": from = chilly`,
			steps: readings + `expect "kept" { values = [{ room = "attic", on = false }, { room = "den", on = true }, { room = "hall", on = true }] }; deploy {}
				expect "o" { values = [{ room = "attic", on = false }, { room = "den", on = true }, { room = "hall", on = true }] }; expect "kept" { values = [] }`},
		"keys do not act again through what is put in between": {
			before: rooms + `output "o": from = chilly`, after: rooms + `map "m": from = chilly; to = value` + "\n" + `output "o": from = m`,
			steps: readings + `expect "o" { values = [{ room = "attic", on = false }, { room = "den", on = true }, { room = "hall", on = true }] }; deploy {}; expect "o" { values = [] }`},
		"a new fold over keys acts on its total alone": {
			before: rooms, after: rooms + `fold "all": from = chilly; state = map(bool); start = {}; next = put(state, value.room, value.on); emit = anytrue(values(state))
				output "boiler": from = all`,
			steps: readings + `deploy {}; expect "boiler" { value = true }
				send "reading" { value = { room = "den", c = 25 } }; expect "boiler" { value = true }`},
		"one key fills a slot": {
			before: rooms, after: rooms + `filter "den": from = chilly; when = value.room == "den"
				gate "g": from = door; by = den; when = latest.on`,
			steps: readings + `deploy {}; send "door" { value = "open" }; expect "g" { value = "open" }`},
		"several keys do not, since any may have been last": {
			before: rooms, after: rooms + `gate "g": from = door; by = chilly; when = true`,
			steps: readings + `deploy {}; send "door" { value = "open" }; expect "g" { values = [] }`},
		"a new keyed component starts from each key": {
			before: rooms, after: rooms + `changed "c": from = chilly; key = value.room; by = value.on
				held "long": from = c; key = value.room; when = value.on; for = "1m"`,
			steps: readings + `deploy {}; wait { for = "1m" }; expect "long" { values = [{ room = "den", on = true }, { room = "hall", on = true }] }`},
		"changed, fold and watchdog give their keys": {
			before: keyedKinds, after: keyedKinds + `output "a": from = last
				output "b": from = count
				output "c": from = quiet`,
			steps: `send "meter" { values = [{ id = 1, w = 5 }, { id = 1, w = 6 }] }; wait { for = "1m" }; send "meter" { value = { id = 2, w = 7 } }; deploy {}
				expect "a" { values = [{ id = 1, w = 6 }, { id = 2, w = 7 }] }; expect "b" { values = ["1: 2", "2: 1"] }; expect "c" { value = { key = "1", quiet = true } }`},
		"what the key does not tell is not made up": {
			before: keyedKinds, after: keyedKinds + `output "o": from = whole`,
			steps: `send "meter" { value = { id = 1, w = 5 } }; deploy {}; expect "o" { values = [] }`},
		"a new gate knows a kept variable": {
			after: breach, steps: `deploy {}; send "door" { value = "open" }; expect "alarm" { value = "open" }`},
		"and not its start": {
			after: breach, steps: `send "armed" { value = false }; deploy {}; send "door" { value = "open" }; expect "alarm" { values = [] }`},
		"through kept and new components without state": {
			before: `map "off": from = armed; to = !value`,
			after: `map "off": from = armed; to = !value
				map "on": from = off; to = !value
				gate "g": from = door; by = on`,
			steps: `deploy {}; send "door" { value = "open" }; expect "g" { value = "open" }`},
		"a new combine knows during, changed, threshold and an input, and acts once": {
			after: `combine "c": from = { day = day, state = state, cold = cold, temp = temp }
				output "o": from = c`,
			steps: `send "door" { value = "shut" }; send "temp" { value = 15 }; deploy {}
				expect "o" { value = { day = true, state = "shut", cold = true, temp = 15 } }`},
		"the last value of an input is no reason to act": {
			after: `output "o": from = door`, steps: `send "door" { value = "open" }; deploy {}; expect "o" { values = [] }`},
		"a combine of new variables emits once": {
			after: `variable "a": start = 1
				variable "b": start = 2
				combine "c": from = { a = a, b = b, armed = armed }`,
			steps: `deploy {}; expect "c" { value = { a = 1, b = 2, armed = true } }`},
		"a kept reader hears nothing again": {
			before: `output "o": from = armed`, after: `output "o": from = armed` + breach,
			steps: `expect "o" { value = true }; deploy {}; expect "o" { values = [] }`},
		"nor through what is put in between": {
			before: `output "o": from = armed`,
			after: `changed "c": from = armed
				delay "d": from = c; for = "1s"
				output "o": from = d`,
			steps: `expect "o" { value = true }; deploy {}; wait { for = "1m" }; expect "o" { values = [] }; send "armed" { value = false }; wait { for = "1m" }; expect "o" { value = false }`},
		"nor through a gate that is put in between": {
			before: `output "o": from = armed`, after: `gate "g": from = armed; by = day` + "\n" + `output "o": from = g`,
			steps: `expect "o" { value = true }; deploy {}; expect "o" { values = [] }`},
		"an effect under another name does not act again": {
			before: `mqtt_out "a": from = armed; broker = "mqtt://127.0.0.1"; topic = "t"`, after: `mqtt_out "b": from = armed; broker = "mqtt://127.0.0.1"; topic = "t"`,
			steps: `deploy {}; expect "b" { values = [] }`},
		"a new connection brings news once": {
			before: `output "o": from = armed`, after: `output "o": from = [armed, cold]`,
			steps: `send "armed" { value = false }; send "temp" { value = 15 }; expect "o" { values = [true, false] }; deploy {}; expect "o" { value = true }`},
		"an edited map reaches the gate behind it": {
			before: `map "m": from = armed; to = !value` + "\n" + `gate "g": from = door; by = m`,
			after:  `map "m": from = armed; to = value` + "\n" + `gate "g": from = door; by = m`,
			steps:  `deploy {}; send "door" { value = "open" }; expect "g" { value = "open" }`},
		"a gate that is wired elsewhere follows": {
			before: `gate "g": from = door; by = armed`, after: `gate "g": from = door; by = cold`,
			steps: `send "temp" { value = 25 }; deploy {}; send "door" { value = "open" }; expect "g" { values = [] }`},
		"a delay does not pass the present value early": {
			before: `delay "d": from = armed; for = "1m"`, after: `delay "d": from = armed; for = "1m"` + "\n" + `gate "g": from = door; by = d`,
			steps: `deploy {}; send "door" { value = "a" }; wait { for = "1m" }; send "door" { value = "b" }; expect "g" { value = "b" }`},
		"but does once it is idle": {
			before: `delay "d": from = armed; for = "1m"`, after: `delay "d": from = armed; for = "1m"` + "\n" + `gate "g": from = door; by = d`,
			steps: `wait { for = "1m" }; deploy {}; send "door" { value = "a" }; expect "g" { value = "a" }`},
		"a new wait starts from the present value": {
			after: `held "h": from = cold; for = "5m"`,
			steps: `send "temp" { value = 15 }; deploy {}; wait { for = "5m" }; expect "h" { value = true }`},
		"a fold gives what it emits": {
			before: `fold "n": from = door; start = 0; next = state + 1; emit = state * 10`,
			after:  `fold "n": from = door; start = 0; next = state + 1; emit = state * 10` + "\n" + `output "o": from = n`,
			steps:  `send "door" { values = ["a", "b"] }; deploy {}; expect "o" { value = 20 }`},
		"an edited combine keeps its inputs, also under new names": {
			before: `script "s": from = temp; start = 0; next = value; send = [state]
				combine "c": from = { a = s, b = door }; start = { a = 0 }`,
			after: `script "s": from = temp; start = 0; next = value; send = [state]
				input "x": type = int
				combine "c": from = { living = s, x = x }; start = { living = 0, x = 0 }`,
			steps: `send "temp" { value = 14 }; deploy {}; send "x" { value = 1 }; expect "c" { value = { living = 14, x = 1 } }`},
		"wider types keep state and timers": {
			before: `fold "sum": from = temp; key = value % 2; start = 0; next = state + value
				input "i": type = { mode = enum("off", "on") }
				debounce "k": from = i; key = value.mode; for = "1m"
				delay "d": from = i; for = "1m"`,
			after: `fold "sum": from = temp; key = value % 2; start = 0; next = state + value * 1.5
				input "i": type = { mode = enum("night", "off", "on"), volts = optional(int) }
				debounce "k": from = i; key = value.mode; for = "1m"
				delay "d": from = i; for = "1m"`,
			steps: `send "temp" { value = 3 }; send "i" { mode = "on" }; deploy {}; send "temp" { value = 1 }; expect "sum" { values = [3, 4.5] }
				wait { for = "1m" }; expect "d" { mode = "on" }; expect "k" { mode = "on" }`},
		"decomposed names survive a combine's edit and a migration": {
			before: `combine "c": from = { "e\u0301$${" = door }
				fold "n": from = door; start = { "e\u0301" = 5 }; next = state`,
			after: `combine "c": from = { "e\u0301$${" = door, t = temp }
				fold "n": from = temp; start = 0; next = state + 1; migrate = state["e\u0301"]`,
			steps: `send "door" { value = "a" }; expect "n" { value = { "e\u0301" = 5 } }; expect "c" { value = { "e\u0301$${" = "a" } }
				deploy {}; send "temp" { value = 1 }; expect "n" { value = 6 }
				expect "c" { value = { "e\u0301$${" = "a", t = 1 } }`},
		"what was given before a deploy is not forgotten": {
			steps: `send "door" { value = "open" }; deploy {}; expect "state" { values = [] }`, fails: `["open"]`},
		"nor through a rename, a wider type and a second deploy": {
			before: `map "m": from = temp; to = value`, after: `map "half": renamed_from = "m"; from = temp; to = value / 2.0`,
			steps: `send "temp" { value = 3 }; deploy {}; send "temp" { value = 1 }; deploy {}; expect "half" { values = [3, 0.5] }`},
		"values that the new type cannot hold are expected first": {
			before: `map "m": from = temp; to = value`, after: `map "m": from = temp; to = value > 0`,
			steps: `send "temp" { value = 3 }; deploy {}; expect "m" { values = [] }`, fails: "expect them before the deploy"},
		"a narrower type asks": {
			before: `fold "n": from = temp; start = 0.5; next = state`, after: `fold "n": from = temp; start = 0; next = state`,
			steps: `send "temp" { value = 1 }; expect "n" { value = 0.5 }; deploy {}; expect "n" { values = [] }`, fails: `discard saved data of ["n"]`},
		"so does another key": {
			before: `fold "n": from = temp; start = 0; next = state`, after: `fold "n": from = temp; key = value; start = 0.5; next = state`,
			steps: `send "temp" { value = 1 }; deploy {}; expect "n" { values = [] }`, fails: `discard saved data of ["n"]`},
		"a rename and a migration": {
			before: `fold "n": from = door; start = 0; next = state + 1`,
			after:  `fold "m": renamed_from = "n"; from = door; start = { n = 0, since = now }; next = { n = state.n + 1, since = state.since }; migrate = { n = state, since = now }`,
			steps: `send "door" { values = ["a", "b"] }; expect "n" { values = [1, 2] }; deploy {}; wait { for = "1h" }; deploy {}; send "door" { value = "c" }
				expect "m" { value = { n = 3, since = "2026-01-05T12:00:00Z" } }`},
		"a migration that does not fit": {
			before: `fold "n": from = door; start = 0; next = state + 1`, after: `fold "n": from = door; start = ""; next = state; migrate = state.count`,
			steps: `deploy {}; expect "n" { values = [] }`, fails: "(the saved state is int)"},
		"a renamed group, and back": {
			before: "group \"g\" {\nvariable \"v\": start = 0; get = door\n}\ng \"a\" {}", after: "group \"g\" {\nvariable \"v\": start = 0; get = door\n}\ng \"b\": renamed_from = \"a\"",
			steps: `send "a.v" { value = 7 }; expect "a.v" { values = [0, 7] }; deploy {}; send "door" { value = "" }; expect "b.v" { value = 7 }
				deploy { program = "before.hcl" }; send "door" { value = "" }; expect "a.v" { value = 7 }`},
	} {
		dir := t.TempDir()
		for file, text := range map[string]string{
			"before.hcl": house + c.before, "p.hcl": house + c.after, "p.test.hcl": "case \"c\" {\nprogram = \"before.hcl\"\n" + c.steps + "\n}",
		} {
			if err := os.WriteFile(filepath.Join(dir, file), []byte(blocks(text)), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		results, err := RunFile(filepath.Join(dir, "p.hcl"), kinds.Builtin())
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if got := results[0]; got.Passed != (c.fails == "") || !strings.Contains(got.Failure, c.fails) {
			t.Errorf("%s: %q", name, got.Failure)
		}
	}
}
