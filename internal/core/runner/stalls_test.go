package runner

import (
	"strings"
	"testing"
	"time"
)

const (
	// In oneInputAlarm, 0 disarms, 1 arms, and any other value is a door.
	oneInputAlarm = `input "keypad" { type = int }; filter "switches" {; from = keypad; when = value < 2;}; map "far" {; from = switches; to = value == 1;};
		filter "doors" {; from = keypad; when = value >= 2;}; gate "breach" {; from = doors; by = far;};`
	twoInputAlarm = `input "keypad" { type = int }; input "door" { type = int }; map "far" {; from = keypad; to = value == 1;};
		map "doors" {; from = door; to = value;}; gate "breach" {; from = doors; by = far;};`
)

// tellLater sends values a little after all that went before.
func (o *owner) tellLater(input string, texts ...string) {
	o.now += int64(time.Millisecond)
	o.tell(input, texts...)
}

func TestAGateWaitsForEarlierValuesInFrontOfAComponentThatDoesNotRun(t *testing.T) {
	for door, source := range map[string]string{"keypad": oneInputAlarm, "door": twoInputAlarm} {
		for how, stop := range map[string]func(*owner, string){"unplaced": func(o *owner, name string) { o.without(name) }, "paused": (*owner).sleep} {
			for _, stopped := range []string{"far", "doors", "keypad"} {
				t.Run(door+"/"+how+"/"+stopped, func(t *testing.T) {
					o := newOwner(t, source+`output "alarm" { from = breach }`)
					o.tellLater("keypad", "1")
					stop(o, stopped)
					o.tellLater("keypad", "0")
					o.tellLater(door, "7")
					o.tellLater("keypad", "1")
					o.tellLater(door, "8")
					o.without()
					o.shows("alarm", "8")
				})
			}
		}
	}
}

func TestAGateGoesOnWhileNothingWaitsForTheComponentThatDoesNotRun(t *testing.T) {
	o := newOwner(t, oneInputAlarm+`output "alarm" { from = breach }`)
	o.tellLater("keypad", "1")
	o.without("far")
	o.tellLater("keypad", "7", "0", "8")
	o.shows("alarm", "7")
}

func TestOtherSourcesPassValuesThatWaitForAComponentThatDoesNotRun(t *testing.T) {
	for _, from := range []string{"[breach, smoke]", "[breach, doors, smoke]"} {
		o := newOwner(t, oneInputAlarm+`input "smoke" { type = int }; debounce "calm" {; from = `+from+`; for = "1s";}; output "siren" { from = calm }`)
		o.without("far", "calm")
		o.tellLater("keypad", "1", "7")
		o.tellLater("smoke", "99")
		o.without("far")
		o.shows("siren", "99")
	}
}

func TestATimerWaitsForAValueThatMayCancelIt(t *testing.T) {
	o := newOwner(t, `input "door" { type = int }; map "far" {; from = door; to = value;};
		held "open" {; from = far; when = value > 0; for = "10m";}; output "warning" { from = open }`)
	o.tellLater("door", "1")
	o.without("far")
	o.tellLater("door", "0")
	o.live(o.now + int64(time.Hour))
	o.without()
	o.shows("warning", "")
}

func TestAWatchdogReportsASourceThatDoesNotRun(t *testing.T) {
	o := newOwner(t, `input "beat" { type = int }; watchdog "dog" {; from = beat; for = "10m";}; output "out" { from = dog }`)
	o.without("beat")
	o.tellLater("beat", "1")
	o.live(o.now + int64(time.Hour))
	o.shows("out", "true")
}

const sharedConnection = `input "smoke" { type = int }; input "photos" { type = int };
	map "faces" {; from = photos; to = value + 10;}; map "cars" {; from = photos; to = value + 20;};
	map "urgent" {; from = [smoke, faces]; to = value;}; map "all" {; from = [urgent, cars]; to = value;}; output "out" { from = all }`

func TestAnotherSourcePassesOnAConnectionThatTheStuckOneCannotReach(t *testing.T) {
	for before, earlier := range map[string][]string{"": nil, "21 11 ": {"1"}} {
		o := newOwner(t, sharedConnection)
		for _, photo := range earlier {
			o.tellLater("photos", photo)
		}
		o.without("faces", "cars")
		o.tellLater("photos", "2")
		o.tellLater("smoke", "99")
		o.without("faces", "cars")
		o.shows("out", before+"99")
		o.without()
		o.shows("out", before+"99 22 12")
	}
}

func TestAValueThatPassedBeforeItsPathStoppedStillWaitsForItsSibling(t *testing.T) {
	o := newOwner(t, sharedConnection)
	o.without("cars")
	o.tellLater("photos", "2")
	o.without("faces", "cars")
	o.tellLater("smoke", "99")
	o.without()
	o.shows("out", "99 22 12")
}

func TestAValueThatPassedByAFormerPathStillWaitsForItsSibling(t *testing.T) {
	o := newOwner(t, sharedConnection)
	o.without("cars")
	o.tellLater("photos", "2")
	o.keepOff(strings.NewReplacer("faces", "people", "10", "30").Replace(sharedConnection), []string{"people", "cars"})
	o.without()
	o.shows("out", "22 12")
}

// The photo that the smoke overtakes must not take a later turn, or it would reach "last" behind its sibling.
func TestAnotherSourcePassesThoughThePathsMeetOnceMore(t *testing.T) {
	o := newOwner(t, `input "photos" { type = int }; input "smoke" { type = int }; map "faces" {; from = photos; to = value + 10;};
		map "cars" {; from = photos; to = value + 20;}; map "plates" {; from = cars; to = value;}; map "urgent" {; from = [faces, smoke]; to = value;};
		map "all" {; from = [photos, urgent]; to = value;}; map "last" {; from = [all, plates]; to = value;}; output "out" { from = last }`)
	o.without("faces")
	o.tellLater("photos", "2")
	o.tellLater("smoke", "99")
	o.without("faces")
	o.shows("out", "99")
	o.without()
	o.shows("out", "99 2 22 12")
}
