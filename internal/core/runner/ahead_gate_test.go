package runner

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/timer-ahead-at-a-gate.md.

const watchdogBeforeAGate = `input "beat" { type = int }; input "keypad" { type = bool }; watchdog "dog" {; from = beat; for = "10s";};
	filter "silent" {; from = dog; when = value;}; gate "breach" {; from = silent; by = armed;}; output "alarm" { from = breach };`

const armedByKeypad = `map "armed" {; from = keypad; to = value;}`

// armedAndBeating has the gate open, and the watchdog's timer set.
func armedAndBeating(t *testing.T, armed string) *owner {
	o := newOwner(t, watchdogBeforeAGate+armed)
	o.tellLater("keypad", "true")
	o.tellLater("beat", "1")
	return o
}

func TestAWatchdogInFrontOfAGateGoesAheadIfNothingElseWaits(t *testing.T) {
	t.Parallel()
	o := armedAndBeating(t, armedByKeypad)
	o.without("beat")
	o.tellLater("beat", "2")
	o.live(o.now + int64(time.Minute))
	o.shows("alarm", "true")
}

func TestAWatchdogPassesNoValueThatAGateMustTakeFirst(t *testing.T) {
	t.Parallel()
	for _, away := range [][]string{{"beat"}, {"beat", "keypad"}, {"beat", "armed"}} {
		o := armedAndBeating(t, armedByKeypad)
		o.without(away...)
		o.tellLater("beat", "2")
		o.tellLater("keypad", "false")
		o.live(o.now + int64(time.Minute))
		o.without()
		o.live(o.now + int64(time.Minute))
		o.shows("alarm", "")
	}
}

func TestAWatchdogPassesNoTimerThatAGateMustTakeFirst(t *testing.T) {
	t.Parallel()
	o := armedAndBeating(t, `delay "late" {; from = beat; for = "5s";}; map "off" {; from = late; to = false;}; merge "armed" { from = [keypad, off] }`)
	o.without("beat")
	o.tellLater("beat", "2")
	o.live(o.now + int64(time.Minute))
	o.without()
	o.live(o.now + int64(time.Minute))
	o.shows("alarm", "")
}

func TestATimerBehindAnAbsentClockPassesNothingThatAGateMustTakeFirst(t *testing.T) {
	t.Parallel()
	for how, placed := range map[string]byte{"unplaced": 0, "frozen": 2} {
		t.Run(how, func(t *testing.T) {
			o := newOwner(t, `interval "clock" { every = "1h" }; map "tick" {; from = clock; to = 1;}; delay "late" {; from = tick; for = "70m";};
				input "keypad" { type = bool }; gate "breach" {; from = late; by = armed;}; output "alarm" { from = breach };`+armedByKeypad)
			o.tellLater("keypad", "true")
			o.live(o.now + int64(time.Hour+time.Second))
			placement := []byte{1, 1, 1, 1, 1, 1, 1}
			placement[o.positions([]string{"clock"})[0]], placement[o.positions([]string{"armed"})[0]] = 0, placed
			o.place(placement...)
			o.runUntil(o.now)
			sites := o.sites
			o.sites, o.frozen = sites[:1], true
			o.live(o.now + int64(65*time.Minute))
			o.tellLater("keypad", "false")
			o.live(o.now + int64(6*time.Minute))
			o.sites, o.frozen = sites, false
			o.live(o.now + int64(time.Second))
			o.without("clock")
			o.shows("alarm", "")
		})
	}
}

// Where nothing is compared, the watchdog must report, and the other timer must wait for the value that cancels it or not.
func TestAWatchdogReportsBeforeAnEarlierTimerThatWaits(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "beat" { type = int }; input "door" { type = int }; watchdog "dog" {; from = beat; for = "10s";}; map "state" {; from = dog; to = value ? 100 : -100;};
		delay "late" {; from = beat; for = "5s";}; map "on" {; from = late; to = true;}; gate "open" {; from = door; by = on;};
		output "out" { from = open }; output "panel" { from = [state, late] }`)
	o.tellLater("beat", "1")
	o.without("beat")
	o.tellLater("beat", "2")
	o.live(o.now + int64(9*time.Second))
	o.shows("panel", "100")
	o.without()
	o.shows("panel", "100 -100 1 2")
}

// disarmInALastingPause has a timer fall due while a door is stuck, and a "disarm" waits behind that.
func disarmInALastingPause(t *testing.T) *owner {
	o := newOwner(t, `input "door" { type = int }; map "far" {; from = door; to = value;}; delay "it" {; from = far; for = "10s";};
		input "keypad" { type = bool }; gate "breach" {; from = it; by = keypad;}; output "alarm" { from = breach }; output "log" { from = it }`)
	o.lasting = true
	o.tellLater("keypad", "true")
	o.tellLater("door", "1")
	o.sleep("far")
	o.tellLater("door", "2")
	o.tellLater("keypad", "false")
	o.live(o.now + int64(15*time.Second))
	return o
}

func TestATimerInALastingPausePassesNothingThatAGateMustTakeFirst(t *testing.T) {
	t.Parallel()
	o := disarmInALastingPause(t)
	o.pause()
	o.live(o.now + int64(time.Minute))
	o.shows("alarm", "")
	o.shows("log", "1 2")
}

func TestATimerMakesRoomThoughAValueWaitsAtAGateBehindIt(t *testing.T) {
	if t.Parallel(); known.Bug(t, "log has , not 1") {
		return
	}
	disarmInALastingPause(t).shows("log", "1")
}
