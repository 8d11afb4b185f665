package runner

import (
	"strings"
	"testing"
)

// See journal/bugs/new-twin-starts-empty.md.

const (
	plainDoors = `input "front" { type = int }; input "back" { type = int }; variable "window" { start = 7 }; merge "doors" { from = [front, back] };`
	doorPanel  = `output "panel" { from = [doors, front, back] };`
)

// eachTwinMaker gives the readers of a join, and an addition that moves the chime among them to a twin.
func eachTwinMaker(t *testing.T, test func(t *testing.T, readers, more string)) {
	behind := func(text string) string { return strings.ReplaceAll(text, "doors", "text") }
	for name, c := range map[string][2]string{
		"panel":        {doorChime, doorPanel},
		"gate":         {doorChime, doorAlarm},
		"behind a map": {`map "text" {; from = doors; to = value;};` + behind(doorChime), behind(doorAlarm)},
	} {
		t.Run(name, func(t *testing.T) { test(t, c[0], c[1]) })
	}
}

// newReader names the block of an addition that would get the values which wait. A deploy asks about that, and not about the chime.
func newReader(more string) string {
	if more == doorPanel {
		return "panel"
	}
	return "breach"
}

func withWindow(source string) string {
	return strings.Replace(source, "[front, back]", "[front, back, window]", 1)
}

func TestANewTwinTakesWhatWaitsForItsJoin(t *testing.T) {
	eachTwinMaker(t, func(t *testing.T, readers, more string) {
		o := newOwner(t, plainDoors+readers)
		o.without("chime")
		o.tellLater("back", "1")
		o.without("chime", "doors")
		o.tellLater("front", "2", "3")
		o.asks(plainDoors+readers+more, newReader(more))
		o.put(plainDoors + readers + more)
		o.restart()
		o.without()
		o.tellLater("front", "4")
		o.shows("chime", "1 2 3 4")
	})
}

func TestANewTwinIsOwedWhatItsJoinIsOwed(t *testing.T) {
	eachTwinMaker(t, func(t *testing.T, readers, more string) {
		o := newOwner(t, plainDoors+readers)
		o.sleep("doors")
		o.put(withWindow(plainDoors) + readers)
		o.tellLater("window", "8")
		o.put(withWindow(plainDoors) + readers + more)
		o.sleep("")
		o.shows("chime", "7 8")
	})
}

func TestANewTwinGetsThePresentValueOfANewSource(t *testing.T) {
	eachTwinMaker(t, func(t *testing.T, readers, more string) {
		o := newOwner(t, plainDoors+readers)
		o.put(withWindow(plainDoors) + readers + more)
		o.shows("chime", "7")
	})
}

func TestAReaderThatLeavesATwinWhichIsAheadGetsNoValueTwice(t *testing.T) {
	o := newOwner(t, twoDoors+doorChime+doorAlarm)
	o.without("far", "chime")
	o.tellLater("front", "1")
	o.tellLater("back", "2", "3")
	o.replace(o.checked(twoDoors+doorChime, true), "chime", "armed", "breach", "alarm")
	o.without()
	if got := o.printed("chime"); got != "1 2 3" && got != "2 3 1" {
		t.Errorf("chime has %s", got)
	}
}

func TestANewTwinTakesWhatWaitsBehindAnotherJoin(t *testing.T) {
	const source = plainDoors + `map "text" {; from = doors; to = value;}; output "chime" { from = text };`
	for _, more := range []string{doorAlarm, doorPanel} {
		o, next := newOwner(t, source), source+strings.Replace(more, "doors", "text", 1)
		o.without("chime")
		o.tellLater("back", "1")
		o.without("chime", "text")
		o.tellLater("back", "2")
		o.without("chime", "text", "doors")
		o.tellLater("front", "3")
		o.asks(next, newReader(more))
		o.put(next)
		o.without()
		o.shows("chime", "1 2 3")
	}
}

func TestADeployAsksIfBothSidesOfANewTwinNeedWhatWaitsBehindAnotherJoin(t *testing.T) {
	const source = plainDoors + `map "text" {; from = doors; to = value;}; output "chime" { from = text };
		fold "count" {; from = text; start = 0; next = state + 1;};`
	o := newOwner(t, source)
	o.without("text")
	o.tellLater("back", "1")
	o.asks(source+strings.Replace(doorAlarm, "doors", "count", 1), "breach chime")
}

func TestANewTwinIsOwedAPresentValueFromAStreamThatItTakesOver(t *testing.T) {
	const (
		both = `variable "app" { start = 7 }; variable "dial" { start = 7 }; merge "doors" { from = [app, dial] }; output "bell" { from = doors };`
		more = both + `map "text" {; from = doors; to = value;}; output "chime" { from = text };`
	)
	o := newOwner(t, both+`input "back" { type = int };`+strings.Replace(more[len(both):], "doors", "back", 1))
	o.sleep("text")
	o.put(more)
	o.tellLater("app", "8")
	next := more + strings.Replace(doorAlarm, "doors", "text", 1)
	o.asks(next, "")
	o.put(next)
	o.sleep("")
	o.shows("chime", "7 8")
}
