package runner

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

const unrelated = `; input "other" { type = int }`

// later deploys each program some time after what went before.
func (o *owner) later(sources ...string) {
	for _, source := range sources {
		o.now += int64(2 * time.Second)
		o.put(source)
	}
}

func TestASlotFollowsAnEditThoughOldValuesWaitFurtherUp(t *testing.T) {
	alarm := func(armed string) string {
		return `input "door" { type = int }; variable "mode" { start = 0 }; map "armed" {; from = mode; to = ` + armed + `;};
			map "relay" {; from = armed; to = value;}; gate "g" {; from = door; by = relay;}; output "alarm" { from = g }`
	}
	for _, sources := range [][]string{{alarm("value > 0")}, {alarm("value > 0"), alarm("value > 0") + unrelated}} {
		for mode, want := range map[string]string{"": "2", "0": ""} {
			o := newOwner(t, alarm("value > 1"))
			o.sleep("relay")
			o.tell("mode", "1")
			if o.later(sources...); mode != "" {
				o.tell("mode", mode)
			}
			o.sleep("")
			o.tell("door", "2")
			o.shows("alarm", want)
		}
	}
}

func TestASlotKeepsAValueThatEnteredBeforeAnEditAndReachedItsSourceAfter(t *testing.T) {
	alarm := func(armed string) string {
		return `input "door" { type = int }; input "keypad" { type = int }; variable "mode" {; from = keypad; start = 0;};
			map "armed" {; from = mode; to = ` + armed + `;}; map "relay" {; from = armed; to = value;};
			gate "g" {; from = door; by = relay;}; output "alarm" { from = g }`
	}
	o := newOwner(t, alarm("value > 2"))
	o.sleep("relay")
	o.tell("keypad", "1")
	o.without("mode", "relay")
	o.tell("keypad", "2")
	o.now += int64(2 * time.Second)
	o.keepOff(alarm("value > 1"), []string{"mode", "relay"})
	o.without()
	o.tell("door", "2")
	o.shows("alarm", "2")
}

func TestAKeysPresentValueFillsASlotThoughAnotherKeysIsOnItsWay(t *testing.T) {
	const rooms = `input "temps" { type = { room = int, c = int } }; input "ask" { type = int }; variable "target" { start = 21 };
		changed "latest" {; from = temps; key = value.room;}; filter "kitchen" {; from = latest; when = value.room == 1;};`
	heater := func(limit string) string {
		return rooms + `map "cold" {; from = kitchen; to = value.c < ` + limit + `;}; gate "g" {; from = ask; by = cold;}; output "heater" { from = g };`
	}
	o := newOwner(t, heater("15"))
	o.tell("temps", `{"room":1,"c":18}`)
	o.sleep("kitchen")
	o.tell("temps", `{"room":2,"c":5}`)
	o.later(heater("20") + `combine "both" {; from = { now = kitchen, want = target };}; map "c" {; from = both; to = value.now.c;}; output "out" { from = c }`)
	o.sleep("")
	o.tell("ask", "1")
	o.shows("out", "18")
	o.shows("heater", "1")
}

func TestAPresentValueFollowsOlderValuesFromFurtherUpAndThroughLaterDeploys(t *testing.T) {
	lamp := func(from string) string {
		return `input "wall" { type = int }; variable "master" { start = 0 }; map "far" {; from = wall; to = value;}; output "lamp" { from = ` + from + ` }`
	}
	for _, off := range [][]string{{"lamp"}, {"far", "lamp"}} {
		for _, again := range []bool{false, true} {
			o := newOwner(t, lamp("far"))
			o.without(off...)
			o.tell("wall", "1", "2")
			o.tell("master", "3")
			o.now += int64(2 * time.Second)
			o.keepOff(lamp("[far, master]"), off)
			o.tell("wall", "4")
			o.now += int64(2 * time.Second)
			if o.tell("master", "5"); again {
				o.keepOff(lamp("[far, master]")+unrelated, off)
			}
			o.without()
			o.shows("lamp", "1 2 3 4 5")
		}
	}
}

// keepOff deploys while some components are not placed.
func (o *owner) keepOff(source string, off []string) {
	next := o.checked(source, false)
	o.command(record.Command{Deploy: &record.Deploy{Program: next}})
	o.running, o.config.Instances = next, program.Load(next, o.kinds)
	o.without(off...)
}

func TestASlotFollowsTheLastEditThoughAValueWaitsFromBetweenTwo(t *testing.T) {
	gate := func(plus string) string {
		return `input "ask" { type = int }; variable "temp" { start = 0 }; map "level" {; from = temp; to = value + ` + plus + `;};
			gate "g" {; from = ask; by = level; when = true; emit = latest;}; output "out" { from = g }`
	}
	for want, sources := range map[string][]string{
		"21 31": {gate("30")},
		"21 41": {gate("40"), gate("40") + unrelated},
		"21 21": {gate("20") + unrelated},
	} {
		o := newOwner(t, gate("10"))
		o.sleep("g")
		o.later(gate("20"))
		o.tell("temp", "1")
		o.now += int64(2 * time.Second)
		o.tell("ask", "0")
		o.later(sources...)
		o.sleep("")
		o.tell("ask", "0")
		o.shows("out", want)
	}
}

func TestACombinesFieldFollowsTheLastEditThoughItIsOwedThroughSeveral(t *testing.T) {
	both := func(plus string) string {
		return `input "ask" { type = int }; variable "temp" { start = 0 }; map "level" {; from = temp; to = value + ` + plus + `;};
			combine "both" {; from = { a = level, b = ask };}; map "a" {; from = both; to = value.a;}; output "out" { from = a }`
	}
	o := newOwner(t, both("10"))
	o.tell("ask", "0")
	o.sleep("both")
	o.later(both("20"), both("30"))
	o.tell("temp", "1")
	o.later(both("40"))
	o.sleep("")
	o.tell("ask", "0")
	o.shows("out", "10 31 41")
}
