package runner

import (
	"strings"
	"testing"
	"time"
)

// See journal/bugs/stuck-value-overtaken-before-a-gate.md.

const twoKeypads = `input "keypad" { type = int }; input "phone" { type = bool }; input "door" { type = int }; map "far" {; from = keypad; to = value == 1;};
	variable "armed" {; from = [far, phone]; start = true;}; gate "breach" {; from = door; by = armed;}; output "alarm" { from = breach };`

// disarmTwice has the first disarming stuck, and the door open before the second.
func disarmTwice(o *owner, stop func()) {
	stop()
	o.tellLater("keypad", "0")
	o.tellLater("door", "7")
	o.tellLater("phone", "false")
	o.tellLater("phone", "true")
	o.tellLater("door", "8")
	stop()
	o.without()
	o.shows("alarm", "8")
}

func TestNothingOvertakesAStuckValueOnTheWayToAGatesBy(t *testing.T) {
	o := newOwner(t, twoKeypads)
	disarmTwice(o, func() { o.without("far") })
	o = newOwner(t, twoKeypads)
	disarmTwice(o, func() { o.sleep("far") })
}

func TestNothingOvertakesAStuckValueOnTheWayToAGatesFrom(t *testing.T) {
	for _, reader := range []string{"", `history "log" {; from = doors; keep = "1h";}`} {
		openTwoDoors(t, reader, true).shows("alarm", "8")
	}
}

// openTwoDoors has the front door's values stuck from before the alarm is armed.
func openTwoDoors(t *testing.T, reader string, arm bool) *owner {
	o := newOwner(t, `input "front" { type = int }; input "back" { type = int }; map "far" {; from = front; to = value;}; merge "doors" { from = [far, back] };
		variable "armed" { start = false }; gate "breach" {; from = doors; by = armed;}; output "alarm" { from = breach };`+reader)
	o.without("far")
	if o.tellLater("front", "6", "7"); arm {
		o.tellLater("armed", "true")
	}
	o.tellLater("back", "8")
	o.without("far")
	o.without()
	return o
}

func TestNothingOvertakesAStuckValueWhereAGateIsOneOfTwoReaders(t *testing.T) {
	for _, reader := range []string{`output "lamp" { from = armed }`, `delay "later" {; from = armed; for = "1s";}; output "lamp" { from = later }`} {
		o := newOwner(t, twoKeypads+reader)
		disarmTwice(o, func() { o.without("far") })
		o.shows("lamp", "true false false true")
	}
}

func TestAGateJudgesInTurnValuesThatAlsoGoElsewhere(t *testing.T) {
	o := openTwoDoors(t, `output "chime" { from = doors }`, true)
	o.shows("chime", "8 6 7")
	o.shows("alarm", "8")
}

func TestClientsDoNotOvertakeAStuckValueAtAVariableThatTheyAlsoSet(t *testing.T) {
	for _, stop := range []func(*owner){func(o *owner) { o.without("far") }, func(o *owner) { o.sleep("far") }} {
		o := newOwner(t, strings.Replace(twoKeypads, "from = [far, phone]", "set = far", 1)+`output "lamp" { from = armed }`)
		stop(o)
		o.tellLater("keypad", "0")
		o.tellLater("door", "7")
		o.tellLater("armed", "true")
		o.tellLater("door", "8")
		stop(o)
		o.without()
		o.shows("alarm", "8")
		o.shows("lamp", "true false true")
	}
}

func TestAnotherReaderDoesNotKeepSmokeFromItsSiren(t *testing.T) {
	for _, reader := range []string{
		`combine "it" { from = { alert = alerts, other = other } }`,
		`gate "it" {; from = other; by = alerts; when = latest > 0;}`,
		`variable "last" {; from = alerts; start = 0;}; map "it" {; from = other; to = value + last;}`,
	} {
		o := newOwner(t, `input "smoke" { type = int }; input "photos" { type = int }; input "other" { type = int }; map "far" {; from = photos; to = value;};
			merge "alerts" { from = [smoke, far] }; output "siren" { from = alerts }; output "screen" { from = it };`+reader)
		o.without("far")
		o.tellLater("photos", "1")
		o.tellLater("smoke", "99")
		o.without("far")
		o.shows("siren", "99")
		o.without()
		if o.shows("siren", "99 1"); len(o.failures()) > 0 {
			t.Errorf("%s has reported %+v", reader, o.failures())
		}
	}
}

func TestAGateJudgesInTurnValuesThatWaitedOnlyAMoment(t *testing.T) {
	o := newOwner(t, `input "front" { type = int }; input "back" { type = int }; map "far" {; from = front; to = value;}; merge "doors" { from = [far, back] };
		output "chime" { from = doors }; variable "armed" { start = true }; gate "breach" {; from = doors; by = armed;}; output "alarm" { from = breach }`)
	o.without("far", "breach")
	o.tell("front", "6")
	o.tell("back", "8")
	o.planAfter(100*time.Millisecond, "breach")
	o.planAfter(100 * time.Millisecond)
	if o.shows("alarm", "6 8"); len(o.failures()) > 0 {
		t.Errorf("the reports are %+v", o.failures())
	}
}

func TestAGateWaitsForAHostThatHasNotYetBeenMissed(t *testing.T) {
	o := newOwner(t, twoKeypads)
	thaw := o.freeze("far")
	o.tellLater("keypad", "0")
	o.tellLater("door", "7")
	thaw()
	o.tellLater("phone", "true")
	o.tellLater("door", "8")
	o.shows("alarm", "8")
}

func TestAGateWaitsForAnEarlierValueThatIsFedLater(t *testing.T) {
	o := newOwner(t, `input "door" { type = int }; variable "armed" { start = true }; gate "breach" {; from = door; by = armed;}; output "alarm" { from = breach }`)
	sites := o.sites
	o.sites = nil
	o.tellLater("armed", "false")
	o.tellLater("door", "7")
	o.sites = sites
	sites[0].pump()
	pass(&sites[0].down, 1)
	sites[0].Round(o.now)
	o.runUntil(o.now)
	o.shows("alarm", "")
}

const watchdogBesideGate = `input "tablet" { type = bool }; input "keypad" { type = bool }; input "door" { type = int }; merge "armed" { from = [tablet, keypad] };
	gate "breach" {; from = door; by = armed;}; output "alarm" { from = breach }; watchdog "unused" {; from = armed; for = "1m";};
	variable "reminders" { start = true }; gate "remind" {; from = unused; by = reminders;}; output "notice" { from = remind }`

// See journal/bugs/watchdog-beside-a-gate.md.
func TestAWatchdogOnAnotherWayLetsNothingOvertakeInFrontOfAGate(t *testing.T) {
	t.Parallel()
	o := newOwner(t, watchdogBesideGate)
	o.without("tablet")
	o.tellLater("tablet", "false")
	for _, door := range []string{"1", "2", "3"} {
		o.tellLater("keypad", "true")
		o.tellLater("door", door)
		o.live(o.now + int64(40*time.Second))
	}
	o.without()
	o.shows("alarm", "1 2 3")
	o.shows("notice", "")
}

func TestAWatchdogBehindASequenceLetsNothingOvertakeItsCancel(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "tablet" { type = int }; input "keypad" { type = int }; output "out" { from = it };
		sequence "it" {; from = keypad; cancel = tablet; steps = [{ wait = "1m", emit = value }];}; watchdog "unused" {; from = it; for = "48h";};
		variable "reminders" { start = true }; gate "remind" {; from = unused; by = reminders;}; output "notice" { from = remind }`)
	o.without("tablet")
	o.tellLater("tablet", "0")
	o.tellLater("keypad", "1")
	o.without()
	o.live(o.now + int64(2*time.Minute))
	o.shows("out", "1")
}

func TestAWatchdogBesideAGateReportsSilenceWhileOnlyAHostlessInputHasAValue(t *testing.T) {
	t.Parallel()
	o := newOwner(t, watchdogBesideGate)
	o.without("tablet")
	o.tellLater("tablet", "false")
	if o.live(o.now + int64(3*time.Minute)); o.printed("notice") == "" {
		t.Error("the watchdog is silent")
	}
}
