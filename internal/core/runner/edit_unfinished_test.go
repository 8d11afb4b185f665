package runner

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// asks checks which components the leader would have the owner confirm, among members with these offers.
func (o *owner) asks(source, want string, offers ...[]string) {
	o.Helper()
	deploy := &record.Deploy{Program: o.checked(source, false)}
	result, rejection := preview.CheckDeploy(o.speculative, deploy, preview.Facts{Offers: offers})
	for _, change := range result.Changes {
		if len(change.Discards) > 0 {
			deploy.Discard = append(deploy.Discard, change.Component)
		}
	}
	if got := strings.Join(deploy.Discard, " "); got != want || (rejection == nil) != (want == "") {
		o.Fatalf("it asks about %q, not %q: %v", got, want, result.Changes)
	}
	if _, rejection := preview.CheckDeploy(o.speculative, deploy, preview.Facts{Offers: offers}); rejection != nil {
		o.Fatalf("once it is confirmed: %v", rejection)
	}
}

// asksIf is asks for a question that only values which wait give rise to.
func (o *owner) asksIf(waits bool, source, component string) {
	o.Helper()
	if !waits {
		component = ""
	}
	o.asks(source, component)
}

// waitsFor checks that a deploy asks about a component until all have run, and then makes it.
func (o *owner) waitsFor(source, component string) {
	o.Helper()
	o.asks(source, component)
	o.asleep = ""
	o.without()
	o.asks(source, "")
	o.put(source)
}

const forked = `input "in" { type = int }; map "it" {; from = in; to = value;};` + lamp +
	`map "on" {; from = lamp.on; to = value;}; map "off" {; from = lamp.other; to = value;};`

func TestADeployThatJoinsPathsWaitsForTheValuesPastTheirFork(t *testing.T) {
	for _, away := range [][]string{{"on", "off"}, {"off"}} {
		o := newOwner(t, forked+`output "out" { from = on }`)
		o.without(away...)
		o.tell("in", "1", "2", "3", "4")
		o.waitsFor(forked+`output "out" { from = [on, off] }`, "out")
		o.tell("in", "5", "6")
		o.shows("out", "1 3 5 6")
	}
}

func TestADeployDoesNotAskAboutValuesWhoseOrderItKeeps(t *testing.T) {
	const other = `input "x" { type = int }; map "far" {; from = x; to = value;};`
	for from, away := range map[string][]string{"[on, off]": {"lamp"}, "[on, far]": {"on", "far"}, "on": {"on", "off"}} {
		o := newOwner(t, forked+other+`output "out" { from = on }`)
		o.without(away...)
		o.tell("in", "1", "2", "3", "4")
		o.tell("x", "9")
		if said, _ := o.said(forked+other+`output "out" { from = `+from+` }; output "more" { from = off }`, false); strings.Contains(said, "the order of values") {
			t.Errorf("for %s it says %s", from, said)
		}
	}
}

func TestADeployThatShiftsAnOverdueTimerWaitsForIt(t *testing.T) {
	const spare = `input "x" { type = int }; input "y" { type = int };`
	const waits = `input "in" { type = int }; map "one" {; from = in; to = 1;}; map "two" {; from = in; to = 2;};
		delay "a" {; from = one; for = "10s";}; delay "b" {; from = two; for = "10s";}; output "out" { from = [a, b] };`
	o := newOwner(t, spare+waits)
	o.tell("in", "0")
	o.without("b", "out")
	o.asks(waits, "")
	o.live(o.now + int64(time.Minute))
	o.waitsFor(waits, "out")
	o.shows("out", "1 2")
}

// busy has a timer overdue and a value waiting where its path meets another, as there always are under steady traffic.
func busy(t *testing.T, source string) *owner {
	o := newOwner(t, source)
	o.now += int64(time.Second)
	o.tell("in", "1")
	o.without("slow", "both")
	o.tell("in", "2")
	return o
}

const echoed = `input "in" { type = int }; delay "slow" {; from = in; for = "1s";}; map "fast" {; from = in; to = -value;}; merge "both" { from = [slow, fast] };`

func TestAnUnrelatedEditDoesNotAskAboutATimerThatPassesNoOther(t *testing.T) {
	const spare, out = `input "a" { type = int };`, `output "out" { from = both }`
	for _, next := range []string{"", spare + `input "b" { type = int };`} {
		o := busy(t, spare+echoed+out)
		o.asks(next+echoed+out, "")
		o.placement = nil
		o.put(next + echoed + out)
		o.live(o.now + int64(time.Minute))
		o.shows("out", "-1 1 -2 2")
	}
}

func TestATimerDoesNotPassAnotherInTwoDeploys(t *testing.T) {
	const x, y = `input "x" { type = int };`, `input "y" { type = int };`
	const waits = `input "in" { type = int }; delay "a" {; from = in; for = "10s";}; map "between" {; from = in; to = 1;};
		delay "b" {; from = in; for = "10s";}; output "out" { from = [a, b] };`
	o := newOwner(t, waits)
	o.tell("in", "0")
	o.without("a", "out")
	o.live(o.now + int64(time.Minute))
	o.asks(x+y+waits, "out")
	o.asks(x+waits, "")
	o.placement = make([]byte, 6)
	o.later(x + waits)
	o.asks(x+y+waits, "out")
}

func TestValuesThatWaitedAreJudgedByWhatAGateReadBeforeItWasRewired(t *testing.T) {
	alarm := func(by string) string {
		return `input "door" { type = int }; variable "old" { start = false }; variable "new" { start = true };
			map "far" {; from = door; to = value;}; gate "g" {; from = far; by = ` + by + `;}; output "alarm" { from = g }`
	}
	for _, asleep := range []string{"g", "far"} {
		o := newOwner(t, alarm("old"))
		o.sleep(asleep)
		o.tell("door", "1")
		o.waitsFor(alarm("new"), "g")
		o.tell("door", "2")
		o.shows("alarm", "2")
	}
}

func relayed(to string) string {
	return `input "door" { type = int }; input "set" { type = int }; filter "some" {; from = set; when = value > 0;};
		variable "mode" {; from = some; start = 0;}; map "armed" {; from = mode; to = ` + to + `;}; map "relay" {; from = armed; to = value;};`
}

const guarded = `gate "g" {; from = door; by = relay;}; output "alarm" { from = g };`

func TestANewSlotDoesNotEndOnAValueOfTheOldProgram(t *testing.T) {
	for _, inTwoSteps := range []bool{false, true} {
		o := newOwner(t, relayed("value > 1"))
		o.sleep("relay")
		o.tell("set", "1")
		o.asks(relayed("value > 1")+guarded, "")
		if inTwoSteps {
			o.asks(relayed("value > 0"), "")
			o.later(relayed("value > 0"))
		}
		o.waitsFor(relayed("value > 0")+guarded, "g")
		o.tell("door", "2")
		o.shows("alarm", "2")
	}
}

func TestAKeptSlotWhoseSourceHasABacklogDoesNotEndOnAValueOfTheOldProgram(t *testing.T) {
	o := newOwner(t, relayed("value > 1")+guarded)
	o.without("relay")
	o.tell("set", "1")
	o.asks(relayed("value > 0")+guarded, "")
	o.without("relay", "some")
	o.tell("set", "0")
	o.waitsFor(relayed("value > 0")+guarded, "armed g")
	o.tell("door", "2")
	o.shows("alarm", "2")
}

func TestAValueBetweenTwoDeploysIsJudgedByThePresentValueOfTheFirst(t *testing.T) {
	gate := func(plus string) string {
		return `input "ask" { type = int }; variable "temp" { start = 0 }; map "level" {; from = temp; to = value + ` + plus + `;};
			gate "g" {; from = ask; by = level; when = true; emit = latest;}; output "out" { from = g };`
	}
	o := newOwner(t, gate("10"))
	o.sleep("g")
	o.later(gate("20"))
	o.asks(gate("30"), "")
	o.tell("ask", "0")
	o.asks(gate("20")+unrelated, "")
	former := o.checked(gate("30"), false)
	former.Edit.InTurn = false
	if _, rejection := preview.CheckDeploy(o.speculative, &record.Deploy{Program: former}, preview.Facts{}); rejection == nil {
		t.Error("a deploy in language 4 does not wait")
	}
	o.asks(gate("30"), "")
	o.put(gate("30"))
	o.sleep("")
	o.tell("ask", "0")
	o.shows("out", "20 30")
}

func TestAnEditedComponentOfMixedTypesTakesItsBacklogBeforeAPresentValue(t *testing.T) {
	lamp := func(from string) string {
		return `input "wall" { type = int }; variable "master" { start = 0.5 }; output "lamp" { from = ` + from + ` }`
	}
	o := newOwner(t, lamp("wall"))
	o.sleep("lamp")
	o.tell("wall", "1", "2")
	o.later(lamp("[wall, master]"))
	o.sleep("")
	o.shows("lamp", "1 2 0.5")
}

// See journal/bugs/new-gate-arms-the-past.md.
func TestADeployAsksBeforeANewConnectionBringsEarlierValuesToALaterSetting(t *testing.T) {
	t.Parallel()
	const base = `input "door" { type = int }; input "side" { type = int }; input "armed" { type = bool }; variable "level" { start = 1 };
		map "opened" {; from = door; to = value;}; output "diary" { from = opened }; output "out" { from = it };`
	const plain, gate = `merge "it" { from = [side] }`, `gate "it" {; from = %s; by = armed;};`
	for name, c := range map[string]struct{ before, after string }{
		"a new gate":          {plain, `merge "it" { from = [side, alarm] }; gate "alarm" {; from = opened; by = armed;}`},
		"behind a new block":  {plain, `merge "it" { from = [side, alarm] }; map "same" {; from = opened; to = value;}; gate "alarm" {; from = same; by = armed;}`},
		"a kept gate":         {fmt.Sprintf(gate, "side"), fmt.Sprintf(gate, "[side, opened]")},
		"a variable's reader": {plain, `merge "it" { from = [side, scaled] }; map "scaled" {; from = opened; to = value * level;}`},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t, base+c.before)
			o.sleep("opened")
			o.tellLater("armed", "false")
			o.tellLater("door", "1", "2")
			o.tellLater("armed", "true")
			if text, asks := o.said(base+c.after, false); !asks || !strings.Contains(text, "judge by what is so now") {
				t.Fatalf("asks is %v, and it says %s", asks, text)
			}
			o.sleep("")
			o.asks(base+c.after, "")
			o.put(base + c.after)
			o.tellLater("door", "3")
			o.shows("out", "3")
		})
	}
}

// See journal/bugs/new-gate-arms-the-past.md.
func TestANewReaderGetsNoValueFromBeforeItsDeploy(t *testing.T) {
	t.Parallel()
	const base = `input "in" { type = int }; input "side" { type = int }; input "other" { type = int }; map "far" {; from = in; to = value;};
		delay "slow" {; from = far; for = "1s";}; output "diary" { from = slow };`
	const sum = `fold "sum" {; from = %s; start = 0; next = state + value;}; output "out" { from = sum };`
	for name, c := range map[string]struct{ asleep, before, after, asked string }{
		"a fold":             {"far", "", fmt.Sprintf(sum, "far"), "sum"},
		"an output":          {"far", "", `output "out" { from = far }`, "out"},
		"behind a new block": {"far", "", `map "same" {; from = far; to = value;};` + fmt.Sprintf(sum, "same"), "sum"},
		"a kept fold":        {"far", fmt.Sprintf(sum, "side"), fmt.Sprintf(sum, "[side, far]"), "sum"},
		"behind an input":    {"in", "", fmt.Sprintf(sum, "in"), "sum"},
		"behind late timers": {"slow", "", fmt.Sprintf(sum, "slow"), "sum"},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t, base+c.before)
			if c.asleep != "slow" {
				o.sleep(c.asleep)
			}
			o.tell("in", "1", "2")
			o.sleep(c.asleep)
			o.live(o.now + int64(time.Minute))
			o.tell("other", "0") // so that the log knows the time
			o.asks(base+c.after, c.asked)
			o.sleep("")
			o.live(o.now + int64(time.Minute))
			o.asks(base+c.after, "")
			o.put(base + c.after)
			o.tellLater("in", "10")
			o.live(o.now + int64(time.Minute))
			o.shows("out", "10")
		})
	}
}

func TestADeployAsksBeforeANewReaderGetsTheAnswersToEarlierRequests(t *testing.T) {
	t.Parallel()
	const base = `input "in" { type = int }; request "r" {; from = in; url = "http://shop"; emit = request;}; output "diary" { from = r };`
	const sum = `fold "sum" {; from = r; start = 0; next = state + value;}; output "out" { from = sum }`
	o := newOwner(t, base)
	o.tellLater("in", "1")
	o.asks(base+sum, "sum")
	o.asks(base+`output "early" { from = in }`, "")
	o.endAction("r", 1)
	o.asks(base+sum, "")
}

func TestADeployDoesNotAskAboutWaitingValuesThatReachNothingNew(t *testing.T) {
	t.Parallel()
	const base = `input "in" { type = int }; input "door" { type = int }; variable "unit" { start = 1 }; map "far" {; from = in; to = value;};`
	text := func(to string) string {
		return `map "text" {; from = far; to = ` + to + `;}; output "out" { from = text };`
	}
	const gate = `map "armed" {; from = far; to = value > 0;}; gate "g" {; from = door; by = armed;}; output "alarm" { from = g };`
	for _, edit := range [][2]string{
		{text("value"), text("value") + `output "early" { from = in }`},
		{text("value"), text("value") + gate},
		{text("value") + gate, text("value") + gate + `output "siren" { from = g }`},
	} {
		o := newOwner(t, base+edit[0])
		o.sleep("far")
		o.tellLater("in", "1")
		o.asks(base+edit[1], "")
	}
}
