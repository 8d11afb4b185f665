package runner

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/kinds"
)

// See journal/bugs/path-falls-behind-a-timer.md and journal/bugs/rare-swaps-in-the-one-test.md.

const doorRoundADelay = `input "door" { type = int }; map "far" {; from = door; to = value;};
	sequence "it" {; from = far; key = value; steps = [{ emit = -value }, { wait = "10s", emit = value * 100 }];};`

// doorRoundAPlainDelay gives the same, by timers that go on in a lasting pause.
const doorRoundAPlainDelay = `input "door" { type = int }; map "far" {; from = door; to = value * 100;}; delay "it" {; from = far; for = "10s";};
	map "less" {; from = far; to = -floor(value / 100);};`

func TestAPathKeepsItsPlaceBehindATimerInALastingPause(t *testing.T) {
	t.Parallel()
	o := newOwner(t, doorRoundAPlainDelay+`merge "both" { from = [door, less, it] }; map "twice" {; from = door; to = value * 11;};
		map "a" {; from = twice; to = value;}; map "b" {; from = a; to = value;}; map "c" {; from = b; to = value;}; output "panel" { from = [both, c] }`)
	o.lasting = true
	o.tellLater("door", "1")
	o.sleep("far")
	o.tellLater("door", "2")
	o.tellLater("door", "3")
	o.live(o.now + int64(15*time.Second))
	o.pause()
	o.live(o.now + int64(time.Second))
	o.shows("panel", "1 -1 11 100 2 -2 22 3 -3 33")
}

func TestATimerStaysAheadAtAMeetingThatWasAwayToo(t *testing.T) {
	t.Parallel()
	o := newOwner(t, doorRoundADelay+`output "panel" { from = [door, it] }`)
	o.tellLater("door", "1")
	o.without("door", "panel")
	o.tellLater("door", "2", "3")
	o.live(o.now + int64(15*time.Second))
	o.without()
	o.shows("panel", "1 -1 100 2 -2 3 -3")
}

func TestATimerBehindAJoinGoesAheadOfWhatThatHasLetOthersPass(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "photos" { type = int }; input "smoke" { type = int }; merge "all" { from = [photos, smoke] };
		sequence "it" {; from = all; key = value; steps = [{ emit = -value }, { wait = "10s", emit = value * 100 }];}; output "panel" { from = [all, it] }`)
	o.without("photos")
	o.tellLater("photos", "2", "3")
	o.tellLater("smoke", "1")
	o.live(o.now + int64(15*time.Second))
	o.shows("panel", "1 -1 100")
	o.without()
	o.shows("panel", "1 -1 100 2 -2 3 -3")
}

func TestTimersThatGoAheadMeetInTheOrderInWhichTheyWereDue(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; delay "sooner" {; from = door; for = "10s";}; delay "later" {; from = door; for = "11s";};
		map "less" {; from = sooner; to = -value;}; output "panel" { from = [later, less] }`)
	o.tellLater("door", "1")
	door, sooner := o.positions([]string{"door"})[0], o.positions([]string{"sooner"})[0]
	placement := []byte{1, 1, 1, 1, 1}
	placement[door], placement[sooner] = 0, 2
	o.place(placement...)
	o.tellLater("door", "2")
	sites := o.sites
	o.sites, o.frozen = sites[:1], true
	o.live(o.now + int64(15*time.Second))
	o.sites, o.frozen = sites, false
	o.live(o.now + int64(time.Second))
	o.shows("panel", "-1 1")
}

const spacedBesideAJoin = `input "in" { type = int }; filter "first" {; from = in; when = value < 3;}; delay "spaced" {; from = first; spacing = "10s";};
	map "hundred" {; from = spaced; to = value * 100;}; filter "rest" {; from = in; when = value >= 3;}; merge "join" { from = [hundred, rest] };
	map "a" {; from = rest; to = -value;}; map "b" {; from = a; to = value;}; output "out" { from = [join, b] }`

func TestASpacedValuePushesNoPathOutOfItsPlace(t *testing.T) {
	t.Parallel()
	o := newOwner(t, spacedBesideAJoin)
	o.tellLater("in", "1", "2")
	o.without("in")
	o.tellLater("in", "3", "4")
	o.live(o.now + int64(time.Minute))
	o.without()
	o.shows("out", "100 200 3 -3 4 -4")
}

// The broker counts on that, for what is on an output's own way.
func TestASpacedValueWhosePathsMeetFollowsAnEarlierTimerInFrontOfIt(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "in" { type = int }; delay "late" {; from = in; for = "5s";}; delay "spaced" {; from = late; spacing = "10s";};
		output "alone" { from = spaced }; output "both" { from = [spaced, late] }`)
	o.tellLater("in", "1", "2")
	o.live(o.now + int64(6*time.Second))
	o.tellLater("in", "3")
	thaw := o.freeze("late")
	o.live(o.now + int64(12*time.Second))
	o.shows("alone", "1")
	thaw()
	o.live(o.now + int64(time.Second))
	o.shows("alone", "1 2")
}

// A paused component goes on until its host hears of that. What was parked for it stays so until the leader repeats its Hold.
func TestAMeetingWaitsForValuesThatAreStillParkedOnItsHost(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "in" { type = int }; map "far" {; from = in; to = value;}; filter "none" {; from = far; when = value < 0;};
		map "a" {; from = in; to = -value;}; map "b" {; from = a; to = value;}; map "c" {; from = b; to = value;};
		merge "join" { from = [none, c] }; output "out" { from = [join, far] }`)
	thaw, far := o.freeze("far"), o.positions([]string{"far"})
	o.pause(far...)
	o.tellLater("in", "1", "2")
	o.live(o.now + int64(time.Second))
	thaw()
	o.frozen, o.slowToHold = true, true
	o.live(o.now + int64(time.Second))
	o.frozen, o.slowToHold = false, false
	o.pause(far...)
	o.live(o.now + int64(time.Second))
	o.shows("out", "1 -1 2 -2")
}

func TestAClockThatReturnsSplitsNoTurnAtAJoin(t *testing.T) {
	t.Parallel()
	for _, stillAway := range [][]string{nil, {"far"}} {
		o := newOwner(t, `input "door" { type = int }; interval "clock" { every = "1h" }; map "tick" {; from = clock; to = 0;};
			map "near" {; from = door; to = -value;}; map "far" {; from = near; to = value;};
			merge "join" {; from = [door, far, tick]; if_stuck = "wait";};
			map "a" {; from = door; to = value * 11;}; map "b" {; from = a; to = value;}; map "c" {; from = b; to = value;};
			map "d" {; from = c; to = value;}; output "panel" { from = [join, d, tick] }`)
		o.without("clock", "far")
		o.live(o.now + int64(61*time.Minute))
		o.tellLater("door", "1")
		o.without(stillAway...)
		o.without()
		o.shows("panel", "0 0 1 -1 11")
	}
}

func TestAClockThatReturnsSplitsNoTurnThatATimerHasGoneAheadOf(t *testing.T) {
	t.Parallel()
	o := newOwner(t, doorRoundAPlainDelay+`interval "clock" { every = "5s" }; map "tick" {; from = clock; to = 7;};
		merge "join" {; from = [less, it, tick]; if_stuck = "wait";}; map "a" {; from = door; to = value * 11;};
		map "b" {; from = a; to = value;}; map "c" {; from = b; to = value;}; map "d" {; from = c; to = value;}; output "panel" { from = [join, d, tick] }`)
	o.lasting = true
	o.tellLater("door", "1")
	clock, far := o.positions([]string{"clock"})[0], o.positions([]string{"far"})[0]
	o.pause(min(clock, far), max(clock, far))
	o.live(o.now + int64(7*time.Second))
	o.tellLater("door", "2")
	o.live(o.now + int64(4*time.Second))
	o.pause(far)
	o.live(o.now + int64(time.Second))
	o.pause()
	o.live(o.now + int64(time.Second))
	if got := o.printed("panel"); strings.TrimPrefix(strings.ReplaceAll(" "+got, " 7", ""), " ") != "-1 11 100 -2 22" {
		t.Errorf("the panel has %s", got)
	}
}

func TestATicksPathsKeepTheirOrderBehindATimerThatDidNotWaitForItsClock(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `interval "clock" { every = "1h" }; fold "count" {; from = clock; start = 0; next = state + 1;};
		sequence "it" {; from = count; key = value; steps = [{ emit = -value }, { wait = "61m", emit = value * 100 }];};
		map "a" {; from = count; to = value * 11;}; map "b" {; from = a; to = value;}; output "panel" { from = [it, b] }`)
	o.live(o.now + int64(61*time.Minute))
	o.without("clock")
	o.live(o.now + int64(70*time.Minute))
	o.without()
	o.shows("panel", "-1 11 100 -2 22")
}

func TestAReadingsPathsKeepTheirOrderBehindATimerThatDidNotWaitForItsDevice(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"unplaced", "paused"} {
		o := newOwner(t, `mqtt_in "door" {; broker = "mqtt://hub.example"; topic = "door"; payload = int; emit = value;};
			sequence "it" {; from = door; key = value; steps = [{ emit = -value }, { wait = "10s", emit = value * 100 }];};
			map "a" {; from = door; to = value * 11;}; map "b" {; from = a; to = value;}; output "panel" { from = [it, b] }`)
		const one, two, three = `{"payload":"1","topic":"door"}`, `{"payload":"2","topic":"door"}`, `{"payload":"3","topic":"door"}`
		o.hear("door", one)
		o.sleep("door")
		o.hear("door", one, two, three) // The first is a repeat.
		end := outages[name](o, "door")
		o.live(o.now + int64(11*time.Second))
		end()
		o.live(o.now + int64(time.Second))
		o.shows("panel", "-1 11 100 -2 22 -3 33")
	}
}

func TestAValueThatWentAheadSeesItsOwnTimeBehindAJoin(t *testing.T) {
	t.Parallel()
	o := newOwner(t, doorRoundADelay+`input "bell" { type = int }; merge "all" { from = [it, bell] }; map "same" {; from = all; to = value;};
		delay "wait" {; from = [all, same]; for = "5s";}; output "out" { from = wait }`)
	o.tellLater("door", "1")
	o.without("door")
	o.tellLater("door", "2")
	o.tellLater("bell", "3")
	o.live(o.now + int64(10*time.Second))
	if got := o.printed("out"); strings.Contains(got, "100") {
		t.Errorf("the wait has ended early, and out has %s", got)
	}
}

func TestAValueThatWentAheadPushesNothingOutOfItsPlaceAtALaterJoin(t *testing.T) {
	t.Parallel()
	o := newOwner(t, decide(`input "door" { type = int }; input "bell" { type = int }; filter "none" {; from = bell; when = false;};
		delay "late" {; from = [door, none]; for = "10s";}; merge "join" { from = [late, bell] };
		map "a" {; from = bell; to = -value;}; map "b" {; from = a; to = value;}; map "c" {; from = b; to = value;};
		output "panel" { from = [join, c] }`, kinds.Builtin(), alwaysPass))
	o.tellLater("door", "100")
	o.without("door")
	o.tellLater("door", "200")
	o.tellLater("bell", "1")
	o.without("door", "join")
	o.tellLater("bell", "2", "3")
	o.live(o.now + int64(15*time.Second))
	o.without("door")
	if got := o.printed("panel"); strings.Replace(got, " 100", "", 1) != "1 -1 2 -2 3 -3" {
		t.Errorf("the panel has %s", got)
	}
}

func TestAValueThatReturnsSplitsNoTurnAtAMeeting(t *testing.T) {
	t.Parallel()
	o := newOwner(t, decide(`input "door" { type = int }; input "bell" { type = int }; filter "none" {; from = bell; when = false;};
		rate_limit "both" {; from = [door, none]; every = "1s";}; map "near" {; from = bell; to = -value;}; map "far" {; from = near; to = value;};
		merge "join" { from = [both, bell, far] }; map "a" {; from = bell; to = value * 11;}; map "b" {; from = a; to = value;};
		map "c" {; from = b; to = value;}; map "d" {; from = c; to = value;}; output "panel" { from = [join, d] }`, kinds.Builtin(), alwaysPass))
	o.without("door", "far")
	o.tellLater("door", "100")
	o.tellLater("bell", "1")
	o.without()
	if got := o.printed("panel"); strings.TrimSpace(strings.Replace(" "+got, " 100", "", 1)) != "1 -1 11" {
		t.Errorf("the panel has %s", got)
	}
}
