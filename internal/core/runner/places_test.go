package runner

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// See journal/bugs/rare-swaps-in-the-one-test.md.

func TestTwoValuesThatWereOvertakenAtDifferentJoinsShareNoTurn(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "a" { type = int }; input "b" { type = int }; input "c" { type = int };
		merge "first" { from = [a, b] }; merge "second" { from = [first, c] };
		map "same" {; from = second; to = value;}; map "less" {; from = same; to = -value;}; output "out" { from = [second, less] }`)
	o.without("b", "c", "out")
	o.tellLater("b", "3")
	o.tellLater("c", "2")
	o.tellLater("a", "1")
	o.without("b", "out")
	o.without("out")
	o.without()
	o.shows("out", "1 -1 2 -2 3 -3")
}

func TestTimersThatGoAheadTogetherShareNoTurnAfterAPlan(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; delay "late" {; from = door; for = "10s";};
		map "less" {; from = late; to = -value;}; output "out" { from = [late, less] }`)
	o.tellLater("door", "1")
	o.live(o.now + int64(5*time.Second))
	o.tell("door", "2", "3")
	o.without("door")
	o.tellLater("door", "4")
	o.live(o.now + int64(3*time.Second))
	o.without("door")
	o.live(o.now + int64(10*time.Second))
	o.shows("out", "1 -1 2 -2 3 -3")
}

// forTimersThatGoAhead runs a test with both blocks whose timers pass a pause of far: a delay in a lasting one, and a keyed
// one that has another source to serve. The output must have want once far has returned, and in the end the rest too.
func forTimersThatGoAhead(t *testing.T, test func(o *owner, want, rest string)) {
	const far = `input "door" { type = int }; sequence "far" {; from = door; key = value; steps = [{ emit = value }, { wait = "10s", emit = value * 10 }];};`
	t.Run("delay", func(t *testing.T) {
		o := newOwner(t, far+`delay "near" {; from = far; for = "20s";}; map "less" {; from = near; to = -value;}; output "out" { from = [far, less] }`)
		o.lasting = true
		test(o, "1 2 -1 -2 10 20", " -10 -20")
	})
	t.Run("keyed", func(t *testing.T) {
		test(newOwner(t, far+`input "other" { type = int }; output "out" { from = [far, near] };
			sequence "near" {; from = [far, other]; key = value; steps = [{ emit = -value }, { wait = "20s", emit = 0 }];}`), "1 -1 2 -2 0 0 10 -10 20 -20", " 0 0")
	})
}

func TestATimerThatReturnsGoesAheadBehindThoseThatPassedIt(t *testing.T) {
	t.Parallel()
	forTimersThatGoAhead(t, func(o *owner, want, rest string) {
		o.tellLater("door", "1")
		o.tellLater("door", "2")
		o.without("door")
		o.pause(o.positions([]string{"far"})...)
		o.tellLater("door", "3")
		o.live(o.now + int64(25*time.Second))
		o.pause()
		o.live(o.now + int64(time.Second))
		o.shows("out", want)
		o.live(o.now + int64(time.Minute))
		o.shows("out", want+rest)
	})
}

func TestTheValuesOfADelayThatWasPassedKeepTheirAges(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; delay "it" {; from = door; for = "10s";};
		watchdog "dog" {; from = it; for = "20s";}; map "quiet" {; from = dog; to = 0;}; output "out" { from = [it, quiet] }`+actOnIt)
	o.lasting = true
	start := o.now
	o.tellLater("door", "1")
	o.live(o.now + int64(2*time.Second))
	o.tellLater("door", "2")
	door, it := o.positions([]string{"door"})[0], o.positions([]string{"it"})[0]
	o.pause(door, it)
	o.tellLater("door", "3")
	o.live(o.now + int64(25*time.Second))
	o.pause(door)
	o.live(o.now + int64(time.Second))
	o.bornAt(start, 10, 12)
}

func TestATimerThatAValuePushesKeepsItsTime(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "a" { type = int }; input "b" { type = int }; input "c" { type = int }; input "d" { type = int };
		delay "first" {; from = [a, b]; for = "5s";}; delay "second" {; from = [first, c]; for = "6s"; if_stuck = "wait";};
		merge "both" { from = [second, d] }; output "out" { from = both }`)
	o.tellLater("c", "1")
	due := o.now + int64(5*time.Second)
	o.without("a", "both")
	o.tellLater("a", "2")
	o.tellLater("b", "3")
	o.tellLater("d", "4")
	o.live(o.now + int64(6*time.Second))
	o.without("a")
	if clock := o.saved.Accounts[o.positions([]string{"both"})[0]].Clock; !strings.Contains(o.printed("out"), "1") || clock < due {
		t.Errorf("out has %s, and the join has seen a time %v before the wait's end", o.printed("out"), time.Duration(due-clock))
	}
}

func TestATimerThatAStepLeavesOverdueKeepsItsPathsInOrder(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; input "bell" { type = int }; delay "late" {; from = door; for = "1m";};
		merge "join" {; from = [late, bell]; if_stuck = "wait";}; map "echo" {; from = join; to = value;}; output "chime" { from = [join, echo] };
		map "a" {; from = late; to = -value;}; map "b" {; from = a; to = value;}; output "panel" { from = [join, b] }`)
	o.retime(view.Retiming{Fresh: true, Gap: 1})
	o.without()
	o.tellLater("door", "1")
	o.restartAll(20 * tenth)
	o.without()
	o.tellLater("bell", "2")
	o.retime(view.Retiming{By: int64(3 * time.Hour), Joins: true})
	o.without()
	o.live(o.now + int64(time.Second))
	o.shows("panel", "2 1 -1")
}

func TestTimersThatGoAheadKeepTheirPathsInOrderBesideAJoinThatWaits(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; input "bell" { type = int }; debounce "calm" {; from = door; key = value; for = "10s";};
		delay "late" {; from = [calm, bell]; for = "1s"; if_stuck = "wait";}; map "less" {; from = [late, calm]; to = -value;};
		output "out" { from = [less, calm] }`)
	o.tell("door", "1", "2")
	o.without("door")
	o.tellLater("door", "3")
	o.tellLater("bell", "4")
	o.live(o.now + int64(15*time.Second))
	o.without()
	o.live(o.now + int64(15*time.Second))
	o.shows("out", "1 -1 2 -2 -1 -2 -4 3 -3 -3")
}

func TestATimerThatReturnsFollowsOneWhoseStepIsStillOnItsWay(t *testing.T) {
	t.Parallel()
	forTimersThatGoAhead(t, func(o *owner, want, rest string) {
		o.move(2, []string{"near"})
		start := o.now
		o.tellLater("door", "1")
		o.tellLater("door", "2")
		placement := slices.Clone(o.saved.View.Plan.Placement)
		placement[o.positions([]string{"door"})[0]] = 0
		o.place(placement...)
		o.pause(o.positions([]string{"far"})...)
		o.tellLater("door", "3")
		o.live(start + int64(19*time.Second))
		sites := o.sites
		o.sites, o.frozen, o.now = sites[:1], true, start+int64(21*time.Second)
		for near := sites[1]; ; { // It fires its timers, and then its link stands still.
			pass(&near.down, len(near.down))
			if near.Round(o.now); len(near.units[o.positions([]string{"near"})[0]].pending) < 2 {
				break
			}
			pass(&near.up, len(near.up))
		}
		o.pause()
		o.live(o.now + int64(time.Second))
		o.sites, o.frozen = sites, false
		o.live(o.now + int64(time.Second))
		o.shows("out", want)
		o.live(o.now + int64(time.Minute))
		o.shows("out", want+rest)
	})
}

func TestATimerKeepsItsPlaceThoughAnUnrelatedPauseEnds(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; delay "sooner" {; from = door; for = "10s";}; delay "later" {; from = door; for = "11s";};
		map "less" {; from = sooner; to = -value;}; output "panel" { from = [later, less] }; input "photos" { type = int }`)
	o.tellLater("door", "1")
	placement := []byte{1, 1, 1, 1, 1, 1}
	placement[o.positions([]string{"door"})[0]], placement[o.positions([]string{"sooner"})[0]] = 0, 2
	o.place(placement...)
	o.tellLater("door", "2")
	o.pause(o.positions([]string{"photos"})...)
	sites := o.sites
	o.sites, o.frozen = sites[:1], true
	o.live(o.now + int64(15*time.Second))
	o.sites, o.frozen = sites, false
	o.pause()
	o.live(o.now + int64(time.Second))
	o.shows("panel", "-1 1")
}

func TestTwoClocksThatReturnToJoinsInARowShareNoTurn(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; interval "one" { every = "1h" }; interval "two" { every = "61m" };
		map "ten" {; from = one; to = 10;}; map "twenty" {; from = two; to = 20;};
		merge "first" {; from = [door, ten]; if_stuck = "wait";}; merge "second" {; from = [first, twenty]; if_stuck = "wait";};
		map "same" {; from = second; to = value;}; map "less" {; from = same; to = -value;}; output "out" { from = [door, second, less] }`)
	o.without("one", "two")
	o.live(o.now + int64(62*time.Minute))
	o.tellLater("door", "1")
	o.without("one", "out")
	o.without("out")
	o.without()
	o.shows("out", "10 -10 20 -20 1 1 -1")
}

func TestTimersThatReturnTogetherKeepTheirOrderToTheNanosecond(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; filter "even" {; from = door; when = value == 2;}; filter "odd" {; from = door; when = value == 1;};
		delay "second" {; from = even; for = "10s";}; delay "first" {; from = odd; for = "10s";}; output "out" { from = [second, first] }`)
	o.lasting = true
	o.tell("door", "1")
	o.tell("door", "2")
	paused := o.positions([]string{"door", "second", "first"})
	slices.Sort(paused)
	o.pause(paused...)
	o.tellLater("door", "3")
	o.live(o.now + int64(15*time.Second))
	o.pause(paused[0])
	o.live(o.now + int64(time.Second))
	o.shows("out", "1 2")
}

func TestTimersKeepTheirAgesBehindOneThatTookThePlaceOfItsReturn(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; filter "ones" {; from = door; when = value == 1;}; delay "it" {; from = ones; for = "10s";};
		map "less" {; from = it; to = -value;}; output "out" { from = [it, less] }`+actOnIt)
	o.lasting, o.frozen, o.config.Slack = true, true, 5*time.Second
	o.without()
	start := o.now
	for _, second := range []time.Duration{0, 2, 3} {
		o.live(start + int64(second*time.Second))
		o.tellLater("door", "1")
	}
	door, it := o.positions([]string{"door"})[0], o.positions([]string{"it"})[0]
	o.pause(door, it)
	o.tellLater("door", "2")
	o.live(start + int64(16*time.Second))
	o.pause(door)
	o.live(o.now + int64(time.Second/2))
	o.pause()
	o.live(o.now + int64(10*time.Second))
	o.bornAt(start, 10, 12, 13)
}
