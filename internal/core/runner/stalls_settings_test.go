package runner

import (
	"testing"
	"time"
)

// See journal/bugs/setting-taken-for-a-source.md.

func TestNothingWaitsForAClockThatFollowsAVariable(t *testing.T) {
	o := newOwner(t, `variable "pace" { start = duration("1s") }; interval "tick" { every = pace }; watchdog "dog" {; from = tick; for = "10s";};
		output "dead" { from = dog }; input "smoke" { type = int }; map "one" {; from = tick; to = 1;};
		gate "g" {; from = smoke; by = one; start = 1; when = true;}; output "siren" { from = g }`)
	o.without("tick")
	o.live(o.now + int64(time.Minute))
	o.tell("smoke", "99")
	o.shows("dead", "true")
	o.shows("siren", "99")
}

func TestAClockWaitsForAStuckChangeOfAnyOfItsVariables(t *testing.T) {
	o := newOwner(t, `input "dial" { type = duration }; map "far" {; from = dial; to = value;}; variable "pace" {; from = far; start = "1m";};
		variable "extra" { start = duration("1s") }; interval "tick" { every = pace + extra }; map "one" {; from = tick; to = 1;}; output "out" { from = one }`)
	o.without("far")
	before := o.printed("out")
	o.tellLater("dial", `"1h"`)
	o.live(o.now + int64(5*time.Minute))
	o.without()
	o.shows("out", before)
}

func TestATimerThatFollowsAVariableWaitsForAValueThatMayCancelIt(t *testing.T) {
	o := newOwner(t, `variable "patience" { start = duration("10m") }; input "door" { type = int }; map "far" {; from = door; to = value;};
		map "near" {; from = door; to = patience > "1s" ? value : 0;}; filter "opens" {; from = near; when = value > 0;};
		held "open" {; from = [opens, far]; when = value > 0; for = "10m";}; output "warning" { from = open }`)
	o.tellLater("door", "1")
	o.without("far")
	o.tellLater("door", "0")
	o.live(o.now + int64(time.Hour))
	o.without()
	o.shows("warning", "")
}

func TestAnEntryDelayWaitsForAStuckCancel(t *testing.T) {
	for _, c := range []struct{ keypad, wait string }{{"door", "entry"}, {"keypad", "entry"}, {"keypad", `"30s"`}} {
		t.Run(c.keypad+c.wait, func(t *testing.T) {
			o := newOwner(t, `variable "entry" { start = duration("30s") }; input "door" { type = int }; input "keypad" { type = int };
				filter "opens" {; from = door; when = value > 0;}; filter "far" {; from = `+c.keypad+`; when = value == 0;};
				sequence "alarm" {; from = opens; cancel = far; steps = [{ wait = `+c.wait+`, emit = value }];}; output "siren" { from = alarm }`)
			o.without("far")
			o.tellLater("door", "7")
			o.tellLater(c.keypad, "0")
			o.live(o.now + int64(time.Hour))
			o.tellLater("door", "8")
			o.without()
			o.live(o.now + int64(time.Hour))
			o.shows("siren", "8")
		})
	}
}

func TestSourcesThatShareOnlyASettingDoNotWaitForEachOther(t *testing.T) {
	for kind, reads := range map[string]string{"map": "to = on ? value : 0", "gate": "by = on"} {
		t.Run(kind, func(t *testing.T) {
			o := newOwner(t, `variable "on" { start = true }; input "smoke" { type = int }; input "photos" { type = int };`+
				kind+` "fire" {; from = smoke; `+reads+`;};`+kind+` "face" {; from = photos; `+reads+`;}; output "notices" { from = [fire, face] }`)
			o.without("face")
			o.tellLater("photos", "1")
			o.tellLater("smoke", "99")
			o.shows("notices", "99")
		})
	}
}
