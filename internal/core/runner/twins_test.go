package runner

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/stuck-value-overtaken-before-a-gate.md.

const (
	twoDoors  = `input "front" { type = int }; input "back" { type = int }; map "far" {; from = front; to = value;}; merge "doors" { from = [far, back] };`
	doorChime = `output "chime" { from = doors };`
	doorAlarm = `variable "armed" { start = true }; gate "breach" {; from = doors; by = armed;}; output "alarm" { from = breach };`
)

func TestAValueThatFailsInAJoinAndItsTwinIsReportedOnce(t *testing.T) {
	o := newOwner(t, twoDoors+strings.ReplaceAll(doorChime+doorAlarm, "doors", "shares")+`map "shares" {; from = doors; to = div(6, value);}`)
	o.without("far")
	o.tellLater("front", "1")
	o.tellLater("back", "0", "2")
	o.shows("chime", "3")
	o.without()
	if o.shows("alarm", "6 3"); len(o.failures()) != 1 || o.failures()[0].Component != "shares" {
		t.Errorf("the reports are %+v", o.failures())
	}
}

func TestAJoinWithStateHasOneOrderForAllItsReaders(t *testing.T) {
	o := newOwner(t, twoDoors+strings.ReplaceAll(doorChime+doorAlarm, "doors", "digits")+
		`fold "digits" {; from = doors; start = 0; next = 10 * state + value;}; output "bell" { from = doors }`)
	o.without("far")
	o.tellLater("front", "1")
	o.tellLater("back", "2")
	o.shows("bell", "2")
	o.without()
	o.shows("alarm", "1 12")
	o.shows("chime", "1 12")
}

func TestATwinComesAtOnceButGoesOnlyWhenLevelWithItsJoin(t *testing.T) {
	without, with := twoDoors+doorChime, twoDoors+doorChime+doorAlarm
	o := newOwner(t, without)
	o.sleep("doors")
	o.tellLater("back", "1")
	o.asks(with, "breach")
	o.put(with)
	o.sleep("")

	o.without("far")
	o.tellLater("front", "2")
	o.tellLater("back", "3")
	elsewhere := without + strings.Replace(doorAlarm, "from = doors", "from = back", 1)
	o.asks(elsewhere, "breach chime")
	o.without()
	o.asks(elsewhere, "")
	o.put(elsewhere)
	o.tellLater("back", "4")
	o.shows("chime", "1 3 2 4")
}

func TestATwinThatComesOrGoesChangesNoPresentValue(t *testing.T) {
	const plain = `variable "app" { start = 1 }; variable "dial" { start = 2 }; merge "doors" { from = [app, dial] }; input "ask" { type = int };
		variable "last" {; from = doors; start = 0;}; output "lamp" { from = last };` + doorChime
	elsewhere := plain + strings.Replace(doorAlarm, "from = doors", "from = ask", 1)
	o := newOwner(t, elsewhere)
	o.tellLater("app", "3")
	lamp, chime := o.printed("lamp"), o.printed("chime")
	o.put(plain + doorAlarm)
	o.put(elsewhere)
	o.put(elsewhere + `output "now" { from = last }`)
	o.shows("lamp", lamp)
	o.shows("chime", chime)
	o.shows("now", "3")
}

func TestARenamedJoinKeepsWhatWaitsForItAndItsTwin(t *testing.T) {
	source := twoDoors + doorChime + doorAlarm
	o := newOwner(t, source)
	o.without("doors", "doors.twin")
	o.tellLater("back", "1")
	o.put(strings.Replace(strings.ReplaceAll(source, "doors", "ways"), "{ from = [far, back] }", `{; from = [far, back]; renamed_from = "doors";}`, 1))
	o.shows("chime", "1")
	o.shows("alarm", "1")
}

func TestATileOfAJoinDoesNotWaitWithAGate(t *testing.T) {
	o := newOwner(t, twoDoors+doorAlarm+`tile "latest" { from = doors }`)
	o.without("far")
	o.tellLater("front", "1")
	o.tellLater("back", "2")
	o.shows(o.running.Tiles[0].From, "2")
}

func TestADisarmingInAnInputWithoutAHostIsNotOvertakenBeforeAWait(t *testing.T) {
	for _, kind := range []string{"delay", "debounce"} {
		o := newOwner(t, strings.Replace(twoKeypads, "by = armed", "by = calm", 1)+kind+` "calm" {; from = armed; for = "1s";}`)
		o.without("keypad")
		for _, sent := range [][2]string{{"keypad", "0"}, {"door", "7"}, {"phone", "true"}, {"door", "8"}} {
			o.live(o.now + int64(2*time.Second))
			o.tell(sent[0], sent[1])
		}
		o.without()
		o.shows("alarm", "8")
	}
}

func TestADeployThatMovesAnyPathToOrFromATwinWaitsUntilTheTwoAreLevel(t *testing.T) {
	const base = twoDoors + doorAlarm + `variable "house" { start = 0 }; output "bell" { from = doors };`
	text := func(to string) string {
		return `map "text" {; from = doors; to = ` + to + `;}; output "chime" { from = text };`
	}
	const guarded = `gate "second" {; from = text; by = armed;};`
	for name, c := range map[string]struct{ before, after, absent, upset string }{
		"through a new component":    {text("value"), text("value + house"), "far", "text"},
		"from behind the gate":       {`output "chime" { from = breach }`, doorChime, "far", "chime"},
		"past a gate that is behind": {`output "chime" { from = breach }`, doorChime, "breach", "chime"},
		"an edit of both":            {text("div(6, value)") + guarded, text("value") + guarded, "far", "text"},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t, base+c.before)
			o.without(c.absent)
			o.tellLater("front", "2")
			o.tellLater("back", "0")
			o.asks(base+c.after, c.upset)
			o.without()
			o.asks(base+c.after, "")
		})
	}
}

func TestAPathThatMeetsTheGatesAgainKeepsItsOrder(t *testing.T) {
	o := newOwner(t, twoDoors+doorChime+doorAlarm+
		`map "opened" {; from = doors; to = value;}; map "warning" {; from = breach; to = -value;}; output "panel" { from = [opened, warning] }`)
	o.without("far")
	o.tellLater("front", "1")
	o.tellLater("back", "2")
	o.shows("chime", "2")
	o.without()
	o.shows("panel", "1 -1 2 -2")
}

func TestAddingAGateKeepsWhatWaitsForAnotherReaderOfItsJoin(t *testing.T) {
	o := newOwner(t, twoDoors+doorChime)
	o.sleep("chime")
	for n, alarm := range []string{doorAlarm, strings.Replace(doorAlarm, "from = doors", "from = back", 1), doorAlarm} {
		o.tellLater("back", fmt.Sprint(n))
		o.asks(twoDoors+doorChime+alarm, "")
		o.put(twoDoors + doorChime + alarm)
	}
	o.tellLater("front", "3")
	o.restart()
	o.sleep("")
	o.shows("chime", "0 1 2 3")
	o.shows("alarm", "1 2 3")
}

func TestAStreamGoesToANewTwinThoughTheJoinHasNotTakenAll(t *testing.T) {
	o := newOwner(t, twoDoors+doorChime)
	o.without("chime")
	o.tellLater("back", "1")
	o.without("chime", "doors")
	o.tellLater("back", "2")
	o.asks(twoDoors+doorChime+doorAlarm, "breach")
	o.put(twoDoors + doorChime + doorAlarm)
	o.without()
	o.shows("chime", "1 2")
	o.shows("alarm", "2")
}

// See journal/bugs/twins-lose-values.md.
func TestAddingAGateKeepsWhatWaitsForReadersThatPartWays(t *testing.T) {
	if known.Bug(t, `it asks about "chime breach"`) {
		return
	}
	const counted = twoDoors + doorChime + `fold "count" {; from = doors; start = 0; next = state + 1;};`
	o := newOwner(t, counted)
	o.without("chime", "count")
	o.tellLater("back", "1")
	o.asks(counted+strings.Replace(doorAlarm, "doors", "count", 1), "breach")
}

// See journal/bugs/new-twin-starts-empty.md.
func TestAddingAGateKeepsWhatWaitsBetweenTwoComponentsThatGetTwins(t *testing.T) {
	if known.Bug(t, `it asks about "breach chime"`) {
		return
	}
	const source = plainDoors + `map "text" {; from = doors; to = value;}; output "chime" { from = text };
		fold "count" {; from = text; start = 0; next = state + 1;};`
	o := newOwner(t, source)
	o.without("text")
	o.tellLater("back", "1")
	o.asks(source+strings.Replace(doorAlarm, "doors", "count", 1), "breach")
}

func TestASirenDoesNotWaitWithAGateThatSharesAState(t *testing.T) {
	if known.Bug(t, "chime has , not 1") {
		return
	}
	o := newOwner(t, twoDoors+strings.ReplaceAll(doorChime+doorAlarm, "doors", "count")+`fold "count" {; from = doors; start = 0; next = state + 1;}`)
	o.without("far")
	o.tellLater("front", "1")
	o.tellLater("back", "2")
	o.shows("chime", "1")
}
