package runner

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
)

// The simulator's test of order found these. See journal/one-test.md.

func TestATimerInFrontOfAGateWaitsForAnInputWithoutAHost(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "motion" { type = int }; debounce "still" {; from = motion; for = "10s";};
		variable "home" { start = true }; gate "g" {; from = still; by = home;}; output "out" { from = g }`)
	o.tellLater("motion", "1")
	o.live(o.now + int64(time.Second))
	o.without("motion")
	o.tellLater("motion", "2")
	o.live(o.now + int64(time.Minute))
	o.without()
	o.live(o.now + int64(time.Minute))
	o.shows("out", "2")
}

func TestStartValuesKeepTheirOrderOnAnyHosts(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "in" { type = int }`)
	o.putWithout(`input "in" { type = int }; variable "first" { start = 1 }; variable "second" { start = 2 };
		map "both" {; from = [first, second]; to = value;}; gate "g" {; from = both; by = in; start = 1; when = true;};
		output "out" { from = g }`, "first", "second")
	o.move(2, []string{"first"})
	sites := o.sites
	o.sites, o.frozen = sites[:1], true
	o.live(o.now + int64(time.Second))
	o.sites, o.frozen = sites, false
	o.live(o.now + int64(time.Second))
	o.shows("out", "1 2")
}

// Values that share a log entry have one time. A host that has heard of only the first would take the other behind it.
func TestAJoinThatWaitsTakesValuesOfOneEntryAsTheyWereSaved(t *testing.T) {
	t.Parallel()
	o := newOwner(t, strings.ReplaceAll(twoJoinsOfTwoDoors, "CHOICE", "wait"))
	o.tellLater("back", "1", "2")
	sites := o.sites
	o.sites, o.now = nil, o.now+int64(time.Second)
	o.onlySave("back", "3")
	o.onlySave("front", "4")
	o.sites = sites
	o.without()
	o.shows("chime", "1 2 3 4")
}

func (o *owner) onlySave(input, text string) {
	now := o.now
	o.tell(input, text)
	o.now = now
}

func TestAJoinThatOneSourceReachesByAllInputsWaitsForThatInput(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; input "bell" { type = int };
		merge "both" {; from = [bell, door]; if_stuck = "pass";}; map "join" {; from = [door, both]; to = -value;};
		map "one" {; from = door; to = value;}; map "two" {; from = one; to = value;}; map "three" {; from = two; to = value;};
		output "panel" { from = [join, three, bell] }`)
	o.without("door")
	o.tellLater("door", "1")
	o.tellLater("bell", "2")
	o.without()
	if got := o.printed("panel"); strings.Index(got, "-1") > strings.Index(got, " 1") {
		t.Errorf("the door's shortest path is not the first in %s", got)
	}
}

func TestNoValuePassesAJoinThatWasToldToWait(t *testing.T) {
	t.Parallel()
	o := newOwner(t, decide(`input "door" { type = int }; input "bell" { type = int }; map "far" {; from = door; to = value;};
		merge "both" { from = [far, bell] }; map "warning" {; from = far; to = -value;}; output "panel" {; from = [both, warning]; if_stuck = "wait";}`, kinds.Builtin(), alwaysWait))
	o.without("far")
	o.tellLater("door", "1")
	o.tellLater("bell", "2")
	o.without()
	o.shows("panel", "1 -1 2")
}

// See journal/bugs/path-falls-behind-a-timer.md.
func TestAPathKeepsItsPlaceBehindAWatchdogThatDidNotWait(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; watchdog "dog" {; from = door; for = "10s";};
		map "quiet" {; from = dog; to = value ? 100 : 200;}; output "panel" { from = [door, quiet] }`)
	o.without("door")
	o.tellLater("door", "1")
	o.tellLater("door", "2")
	o.live(o.now + int64(time.Minute))
	o.without()
	o.shows("panel", "100 1 200 2 100")
}

// An outage that is shorter than its margin moves the last value before it to the very time of the first one after it.
func TestAValueFromBeforeAShortOutageStaysAheadOfTheNext(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "keypad" { type = int }; input "door" { type = int };
		gate "breach" {; from = door; by = keypad; when = latest > 0;}; output "alarm" { from = breach }`)
	o.retime(view.Retiming{Fresh: true, Gap: 1})
	o.without()
	o.tellLater("keypad", "1", "1")
	o.without("breach")
	o.sites = nil
	o.onlySave("keypad", "0")
	const gap = int64(200 * time.Millisecond)
	o.retime(view.Retiming{Fresh: true, Gap: gap, Margin: 3 * gap})
	o.onlySave("door", "7")
	o.without()
	o.shows("alarm", "")
}

func TestNowDoesNotGoBackBehindAJoinThatSeesThePresent(t *testing.T) {
	t.Parallel()
	relay := component.Kind{Name: "relay", Build: func(b component.Builder) component.Processor {
		b.Port("", b.From())
		return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error { ctx.Emit(0, v); return nil })
	}}
	o := newOwner(t, `input "a" { type = int }; input "b" { type = int }; relay "both" { from = [a, b] };
		fold "it" {; from = both; start = fromunix(0); next = now; emit = state >= previous;}; output "out" { from = it }`, relay)
	o.without("a")
	o.tellLater("a", "1")
	o.tellLater("b", "2")
	o.without()
	o.shows("out", "true true")
}

// The first values of two inputs in one log entry would otherwise be one turn.
func TestPathsBehindAJoinKeepTwoValuesOfOneEntryApart(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "a" { type = int }; input "b" { type = int }; merge "both" { from = [a, b] };
		map "less" {; from = both; to = -value;}; output "out" { from = [both, less] }`)
	o.sites = nil
	o.onlySave("a", "1")
	o.onlySave("b", "2")
	o.without()
	o.shows("out", "1 -1 2 -2")
}

// The bell's copy would be stuck too, and hold up its other one, if it had not been dropped.
func TestAJoinThatOneSourceReachesByAllInputsWaitsForAJoinWithoutAHost(t *testing.T) {
	t.Parallel()
	o := newOwner(t, decide(`input "door" { type = int }; input "bell" { type = int }; filter "rare" {; from = bell; when = value > 9;};
		merge "both" { from = [rare, door] }; map "join" {; from = [both, bell]; to = -value;};
		output "panel" {; from = [join, door]; if_stuck = "wait";}`, kinds.Builtin(), alwaysPass))
	o.without("both")
	o.tellLater("door", "1", "2")
	o.tellLater("bell", "3")
	o.without()
	o.shows("panel", "1 -1 2 -2 -3")
}

// Timers that go just before a late value share its place, and so are told apart by how many values have been emitted there.
func TestAPlanAmongTimersThatShareAPlaceKeepsTheirOrder(t *testing.T) {
	t.Parallel()
	interruptTimersThatShareAPlace(t, func(o *owner) { o.without("out") })
}

// The value and the block's last turn were saved in different epochs, which an outage makes them remember.
func TestAnOutageAmongTimersThatShareAPlaceKeepsTheirOrder(t *testing.T) {
	t.Parallel()
	interruptTimersThatShareAPlace(t, func(o *owner) { o.restartAll(20 * tenth) })
}

func interruptTimersThatShareAPlace(t *testing.T, interrupt func(*owner)) {
	o := newOwner(t, `input "in" { type = int }; delay "late" {; from = in; for = "1s";};
		sequence "it" {; from = late; key = value; steps = [{ emit = value }, { wait = "9s", emit = value + 10 }];};
		map "same" {; from = it; to = value;}; map "less" {; from = it; to = -value;}; output "out" { from = [same, less] }`)
	o.retime(view.Retiming{Fresh: true, Gap: 1})
	o.without()
	o.tellLater("in", "1", "2")
	o.live(o.now + int64(2*time.Second))
	o.without("late")
	o.tellLater("in", "3")
	o.live(o.now + int64(time.Minute))
	o.without("it")

	it, _ := o.saved.Graph.Index("it")
	o.config.Instances[it].Apart = true // so that its timers and its value take a step each
	o.move(0, []string{"out"})
	for o.speculative.Flows[o.saved.Graph.Nodes[it].Out].Head < 4 {
		o.advance(o.sites[0])
	}
	interrupt(o)
	o.without()
	o.shows("out", "1 -1 2 -2 11 -11 12 -12 3 -3")
}

func TestAJoinThatOneSourceReachesByAllInputsWaitsBehindAnotherLikeIt(t *testing.T) {
	t.Parallel()
	o := newOwner(t, decide(`input "door" { type = int }; input "key" { type = int }; input "bell" { type = int };
		merge "entry" { from = [door, key] }; filter "rare" {; from = [key, bell]; when = value > 9;};
		merge "both" { from = [rare, entry] }; map "join" {; from = [both, bell]; to = -value;};
		output "panel" {; from = [join, entry]; if_stuck = "wait";}`, kinds.Builtin(), alwaysWait))
	o.without("door")
	o.tellLater("door", "1", "2")
	o.tellLater("bell", "3")
	o.without()
	o.shows("panel", "1 -1 2 -2 -3")
}

const threeTimersOfOneTime = `input "in" { type = int }; script "many" {; from = in; start = 0; next = 0; send = [1, 2, 3];}; delay "late" {; from = many; for = "1s";};`

// The overdue timer goes right after the turn that set it, and so must not have the next one's.
func TestAnOverdueTimerHasATurnOfItsOwnAmongTimersOfOneTime(t *testing.T) {
	t.Parallel()
	o := newOwner(t, threeTimersOfOneTime+`script "it" {; from = late; start = 0; next = value; deadline = state > 0 ? fromunix(1) : null; timeout = -state; send = value == null ? [state] : [];};
		map "a" {; from = it; to = value;}; map "b" {; from = a; to = value;}; output "out" { from = [late, b] }`)
	o.tellLater("in", "0")
	o.live(o.now + int64(2*time.Second))
	o.shows("out", "1 -1 2 -2 3 -3")
}

// A host that is unsure of the time places a spaced value earlier than the turn in which it came.
func TestASpacedValueHasATurnOfItsOwnAmongTimersOfOneTime(t *testing.T) {
	t.Parallel()
	o := newOwner(t, threeTimersOfOneTime+`delay "it" {; from = late; spacing = "1h";}; map "less" {; from = it; to = -value;};
		map "a" {; from = late; to = value;}; map "b" {; from = a; to = value;}; output "near" { from = [late, less] }; output "far" { from = [b, less] }`)
	o.move(2, []string{"it"})
	o.sites[1].Margin = 20 * time.Millisecond
	o.tellLater("in", "0")
	o.live(o.now + int64(2*time.Second))
	o.shows("near", "1 -1 2 3")
	o.shows("far", "1 -1 2 3")
}
