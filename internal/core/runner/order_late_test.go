package runner

import (
	"testing"
	"time"
)

func TestANewWatchdogCountsFromTheDeployThoughOlderValuesReachIt(t *testing.T) {
	const beats = `input "beat" { type = int }; map "far" {; from = beat; to = value;};`
	for _, replans := range []bool{false, true} {
		o := newOwner(t, beats)
		o.sleep("far")
		o.tell("beat", "1")
		o.now += int64(time.Hour)
		o.put(beats + `watchdog "dog" {; from = far; for = "10m";}; output "out" { from = dog }`)
		if !replans {
			o.pause()
		} else {
			o.sleep("")
		}
		o.live(o.now + int64(9*time.Minute))
		o.shows("out", "")
		o.live(o.now + int64(2*time.Minute))
		o.shows("out", "true")
	}
}

func TestNoKindOfLateTickMakesABacklogSeeThePresent(t *testing.T) {
	const always = `map "on" {; from = tick; to = true;};`
	for name, tick := range map[string]string{
		"interval": `interval "tick" { every = "1m" };`,
		"schedule": `schedule "tick" {; at = "00:05"; late = "run";};`,
		"spacing":  `delay "tick" {; from = kick; for = "1m"; spacing = "1s";};`,
		"loop":     `delay "tick" {; from = [kick, again]; for = "1m"; type = int;}; map "again" {; from = tick; to = value;};`,
	} {
		for where, off := range map[string][]string{"all": {"tick", "on", "g", "open"}, "gate": {"tick", "on", "g"}} {
			t.Run(name+"/"+where, func(t *testing.T) {
				o := newOwner(t, `zone = "UTC"; input "door" { type = bool }; input "kick" { type = int };`+tick+always+
					`gate "g" {; from = door; by = on;}; held "open" {; from = g; for = "10m";}; map "one" {; from = open; to = 1;}; output "out" { from = one }`)
				o.tell("kick", "1")
				o.without()
				o.without(off...)
				for _, open := range []string{"true", "false", "true", "false"} {
					o.now += int64(15 * time.Minute)
					o.tell("door", open)
				}
				o.now += int64(time.Hour)
				o.without()
				o.shows("out", "1 1")
			})
		}
	}
}

// The valve opens late, and stays open for its full hour. The owner must not have to wait for the end of that to shut it.
func TestAWaitThatALateTimerStartsHoldsUpNoValue(t *testing.T) {
	o := newOwner(t, `input "in" { type = int }; route "r" {; from = in; ports = { shut = value == 0 };}; delay "open" {; from = r.other; for = "1m";};
		delay "hour" {; from = open; for = "1h";}; map "shut" {; from = hour; to = 0;}; output "valve" { from = [open, shut, r.shut] }`)
	o.tell("in", "1")
	o.now += int64(8 * time.Hour)
	o.live(o.now + int64(time.Minute))
	o.tell("in", "0")
	o.shows("valve", "1 0")
}

func TestAScriptThatTicksForgetsThatItWasLate(t *testing.T) {
	o := newOwner(t, `input "in" { type = int }; script "it" {; from = in; start = { at = null }; next = { at = coalesce(state.at, now + "1m") };
		deadline = state.at; timeout = { at = now + "1m" }; send = value == null ? [] : [1];}; output "out" { from = it }`)
	o.tell("in", "1")
	o.now += int64(8 * time.Hour)
	o.live(o.now + int64(24*time.Hour))
	o.tell("in", "1")
	o.live(o.now + int64(time.Second))
	o.shows("out", "1 1")
}
