package runner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/other-sources-wait-at-a-meeting.md.

const (
	plainJoin   = `map "urgent" {; from = [smoke, faces]; to = value;}`
	countedJoin = `fold "urgent" {; from = [smoke, faces]; start = 0; next = value;}`
	plainEnd    = `map "all" {; from = [urgent, cars]; to = value;}`
)

func sharedWith(changes ...string) string {
	return strings.NewReplacer(changes...).Replace(sharedConnection)
}

// skimSmoke has the smoke 99 pass the photo 2.
func skimSmoke(t *testing.T, source string) *owner {
	o := newOwner(t, source)
	o.without("cars")
	o.tellLater("photos", "2")
	o.tellLater("smoke", "99")
	o.shows("out", "99")
	return o
}

func TestAnotherSourceDoesNotWaitBehindAValueThatWaitsForItsSibling(t *testing.T) {
	t.Parallel()
	o := skimSmoke(t, sharedConnection)
	o.tellLater("photos", "3")
	o.tellLater("smoke", "98")
	o.without("cars")
	o.tellLater("smoke", "97")
	o.shows("out", "99 98 97")
	o.without()
	o.tellLater("smoke", "96")
	o.shows("out", "99 98 97 22 12 23 13 96")
}

func TestAnotherSourcePassesThoughItEnteredBeforeTheLossWasNoticed(t *testing.T) {
	t.Parallel()
	o := newOwner(t, sharedConnection)
	thaw := o.freeze("cars")
	o.tellLater("photos", "2")
	o.tellLater("smoke", "99")
	thaw()
	o.without("cars")
	o.shows("out", "99")
	o.without()
	o.shows("out", "99 22 12")
}

func TestASourceWaitsBehindAValueWithWhichItSharesAState(t *testing.T) {
	t.Parallel()
	later := `map "joined" {; from = [smoke, faces]; to = value;}; fold "urgent" {; from = joined; start = 0; next = value;}`
	for _, join := range []string{countedJoin, later} {
		o := newOwner(t, sharedWith(plainJoin, join))
		thaw := o.freeze("cars")
		o.tellLater("photos", "2")
		o.tellLater("smoke", "99")
		thaw()
		o.without("cars")
		o.tellLater("smoke", "98")
		o.shows("out", "")
		o.without()
		o.shows("out", "22 12 99 98")
	}
}

// See journal/bugs/readers-of-a-merge-disagree.md.
func TestAllReadersOfAJoinSeeOneOrder(t *testing.T) {
	t.Parallel()
	later := `map "joined" {; from = [smoke, faces]; to = value;}; merge "urgent" { from = joined }`
	for _, c := range []struct{ join, read string }{{plainJoin, "urgent"}, {later, "urgent"}, {later, "joined"}} {
		o := newOwner(t, sharedWith(plainJoin, c.join)+`; output "chime" { from = `+c.read+` }`)
		o.without("cars")
		o.tellLater("photos", "2")
		o.tellLater("smoke", "99")
		o.shows("chime", "12 99")
		o.without()
		o.shows("out", "22 12 99")
	}
}

// See journal/bugs/skimmed-display-fills-the-body.md.
func TestAnOutputWithoutAHostKeepsNoMoreForHavingSkimmed(t *testing.T) {
	t.Parallel()
	for skimmed := range 3 {
		o := newOwner(t, sharedWith(plainEnd+";", "", "{ from = all }", "{; from = [urgent, cars]; keep = 3;}"))
		o.without("cars")
		for n := range 2 {
			if o.tellLater("photos", "2"); n < skimmed {
				o.tellLater("smoke", "99")
			}
		}
		o.without("out")
		for n := range 10 {
			o.tellLater("smoke", fmt.Sprint(n))
		}
		for expiries := o.saved.OutlivedInQueues(o.now, nil); len(expiries) > 0; expiries = o.saved.OutlivedInQueues(o.now, nil) {
			o.command(record.Command{Expire: expiries})
			o.command(record.Command{Expire: expiries}) // One that is repeated changes nothing.
			o.runUntil(o.now)
		}
		node := o.saved.Graph.Nodes[o.positions([]string{"out"})[0]]
		if waiting := o.saved.Flows[o.saved.Graph.Edges[node.In].Stream].Head - o.saved.Cursors[node.In]; waiting != 3 {
			t.Errorf("after %d were skimmed, %d values wait", skimmed, waiting)
		}
		if o.without(); o.saved.Flows[node.Outbox].Head != uint64(4+skimmed+10) {
			t.Errorf("after %d were skimmed, the output has numbered %d values", skimmed, o.saved.Flows[node.Outbox].Head)
		}
	}
}

func TestAJoinThatLetsOthersPassDoesSoWhereItsPathsMeet(t *testing.T) {
	t.Parallel()
	o := newOwner(t, sharedWith(plainJoin, strings.Replace(countedJoin, "}", `if_stuck = "pass";}`, 1)))
	o.without("cars")
	o.tellLater("photos", "2")
	o.tellLater("smoke", "99")
	o.shows("out", "12 99")
	// Nobody gains by it while the smoke has no host.
	o.without("cars", "smoke")
	o.tellLater("photos", "3")
	o.shows("out", "12 99")
	o.without()
	o.shows("out", "12 99 22 23 13")
}

func TestAValueThatAJoinHasOvertakenHoldsUpNothingBehindIt(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; input "bell" { type = int }; input "spare" { type = int };
		map "near" {; from = door; to = value;}; map "far" {; from = near; to = -value;};
		merge "both" { from = [door, far, bell] }; map "a" {; from = both; to = value;}; map "b" {; from = a; to = value;}; map "long" {; from = b; to = value * 10;};
		merge "meeting" { from = [both, long] }; output "out" { from = [meeting, spare] }`)
	o.without("far")
	o.tellLater("door", "1")
	o.live(o.now + int64(time.Second))
	o.shows("out", "") // Its sibling may still go first, by the shorter path.
	o.tellLater("bell", "2")
	o.live(o.now + int64(time.Second))
	o.shows("out", "1 10 2 20")
	o.without()
	o.shows("out", "1 10 2 20 -1 -10")
}

func TestADeployRepeatsNoValueThatWasSkimmed(t *testing.T) {
	t.Parallel()
	o := skimSmoke(t, sharedConnection)
	o.keepOff(`input "bell" { type = int }; output "chime" { from = bell };`+sharedConnection, []string{"cars"})
	o.without()
	o.shows("out", "99 22 12")
}

func TestAnOutputThatIsLeftWithOneInputRepeatsNoValueThatWasSkimmed(t *testing.T) {
	t.Parallel()
	direct := sharedWith(plainEnd+";", "", "from = all", "from = [urgent, cars]")
	o := skimSmoke(t, direct)
	o.keepOff(strings.Replace(direct, "[urgent, cars]", "urgent", 1), []string{"cars", "out"})
	o.tellLater("smoke", "98")
	if outputs := o.speculative.Forwardable(0); len(outputs) > 0 {
		t.Error("a plan could hand the output all that follows its cursor")
	}
	o.without("cars")
	o.shows("out", "99 12 98")
}

const calmEnd = `debounce "all" {; from = [urgent, cars]; for = "100ms";}`

// The timers wait for the photo, which would cancel that of a later smoke.
func TestAValueDoesNotPassAnotherThatWouldCancelItsTimer(t *testing.T) {
	t.Parallel()
	for _, end := range []string{calmEnd, `merge "met" { from = [urgent, cars] }; debounce "all" {; from = met; for = "100ms";}`} {
		o := smokeBehindAPhoto(t, sharedWith(plainEnd, end))
		o.without()
		o.without()
		o.shows("out", "12 99")
	}
}

func TestAnotherSourcePassesOnItsWayToTimers(t *testing.T) {
	if t.Parallel(); known.Bug(t, "out has , not 99") {
		return
	}
	smokeBehindAPhoto(t, sharedWith(plainEnd, calmEnd)).shows("out", "99")
}

func smokeBehindAPhoto(t *testing.T, source string) *owner {
	o := newOwner(t, source)
	o.without("cars")
	o.tellLater("photos", "2")
	o.without("cars")
	o.tellLater("smoke", "99")
	o.without("cars")
	return o
}

func TestAnotherSourceStillPassesAfterADeploy(t *testing.T) {
	t.Parallel()
	o := skimSmoke(t, sharedConnection)
	o.keepOff(sharedConnection+`; input "bell" { type = int }; output "chime" { from = bell }`, []string{"cars"})
	o.tellLater("smoke", "98")
	o.keepOff(sharedWith("value + 10", "value + 30")+`; input "bell" { type = int }; output "chime" { from = [bell, photos] }`, []string{"cars"})
	o.tellLater("smoke", "97")
	o.shows("out", "99 98 97")
	o.without()
	o.shows("out", "99 98 97 22 12")
}

func TestAnotherSourceStillPassesAfterADeployThatChangesItsPath(t *testing.T) {
	if t.Parallel(); known.Bug(t, "out has 99, not 99 98") {
		return
	}
	o := skimSmoke(t, sharedConnection)
	o.keepOff(sharedWith("[smoke, faces]", "[smoke, faces, bell]")+`; input "bell" { type = int }`, []string{"cars"})
	o.tellLater("smoke", "98")
	o.shows("out", "99 98")
}

// The first smoke waits, since the join had a second reader. The next would not have to.
func TestNoValuePassesItsOwnSourceAfterADeployThatUntiesIt(t *testing.T) {
	t.Parallel()
	o := smokeBehindAPhoto(t, sharedConnection+`; filter "none" {; from = urgent; when = false;}`)
	o.keepOff(sharedConnection, []string{"cars"})
	o.keepOff(sharedConnection+`; input "bell" { type = int }`, []string{"cars"})
	o.tellLater("smoke", "98")
	o.without()
	o.shows("out", "22 12 99 98")
}

// The join needs no choice, since the door reaches it by both its inputs.
const roundAJoin = `input "door" { type = int }; input "bell" { type = int }; merge "both" {; from = [bell, door]; if_stuck = "pass";};
	map "join" {; from = [door, both]; to = -value;}; map "a" {; from = door; to = value;}; map "b" {; from = a; to = value;};
	map "round" {; from = b; to = value * 10;}; output "panel" { from = [join, round, bell] }`

func ringPastAStuckDoor(t *testing.T, source string) *owner {
	o := newOwner(t, source)
	o.without("door")
	o.tellLater("door", "1", "3")
	o.tellLater("door", "4")
	o.tellLater("bell", "2")
	return o
}

func TestAnotherSourcePassesAValueInAnInputAtAJoinThatNeedsNoChoice(t *testing.T) {
	t.Parallel()
	for _, late := range []string{"", "panel"} {
		o := ringPastAStuckDoor(t, roundAJoin)
		o.shows("panel", "2 -2")
		if late != "" {
			o.without(late)
		}
		o.without()
		o.tellLater("door", "5")
		o.shows("panel", "2 -2 -1 -1 10 -3 -3 30 -4 -4 40 -5 -5 50")
	}
}

// A later turn would change what the gate passes, or when the timer fires.
func TestAValueInAnInputKeepsItsTurnOnTheWayToAGateOrTimers(t *testing.T) {
	t.Parallel()
	for _, further := range []string{`gate "it" {; from = bell; by = door; when = true;}`, `debounce "it" {; from = door; for = "1s";}`} {
		o := ringPastAStuckDoor(t, roundAJoin+";"+further+`; output "out" { from = it }`)
		o.shows("panel", "2")
		o.without()
		o.shows("panel", "2 -1 10 -3 30 -4 40 -2 -1 -3 -4")
	}
}

// Small windows part the inlets from each other, and a custom kind takes its values apart from the loop.
func TestSkimmingTakesEachValueOnceAndInOrderThroughAnyPlans(t *testing.T) {
	t.Parallel()
	relay := component.Kind{Name: "relay", Build: func(b component.Builder) component.Processor {
		b.Port("", b.From())
		return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error { ctx.Emit(0, v); return nil })
	}}
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 2))
		end := []string{plainEnd, `relay "all" { from = [urgent, cars] }`}[seed%2]
		o := newOwner(t, sharedWith(plainEnd, end, "value + 10", "value * 10 + 2", "value + 20", "value * 10 + 1"), relay)
		o.config.WindowBytes = []int{64, 1 << 20}[seed/2%2]
		var photos, smoke []int
		for range 12 {
			placement := make([]byte, len(o.saved.Graph.Nodes))
			for c := range placement {
				placement[c] = byte(1 + random.IntN(2))
			}
			placement[0], placement[1], placement[o.positions([]string{"cars"})[0]] = 1, 2, byte(random.IntN(4)/3)
			o.place(placement...)
			for range random.IntN(40) {
				if n := len(photos)/2 + 1; random.IntN(2) == 0 {
					photos = append(photos, n*10+1, n*10+2)
					o.slipIn("photos", n)
				} else {
					smoke = append(smoke, -len(smoke)-1)
					o.slipIn("smoke", -len(smoke))
				}
				o.advance(o.sites[random.IntN(len(o.sites))])
			}
			if random.IntN(2) == 0 {
				o.rest()
				o.showsOf(func(n int) bool { return n < 0 }, smoke)
			}
		}
		o.without()
		o.showsOf(func(n int) bool { return n < 0 }, smoke)
		o.showsOf(func(n int) bool { return n > 0 }, photos)
	}
}

// slipIn sends a number while no runner works.
func (o *owner) slipIn(input string, n int) {
	sites := o.sites
	o.sites = nil
	o.tellLater(input, fmt.Sprint(n))
	o.sites = sites
}

// showsOf is shows for some of the numbers at out.
func (o *owner) showsOf(counts func(int) bool, want []int) {
	var got []int
	for text := range strings.FieldsSeq(o.printed("out")) {
		if n, _ := strconv.Atoi(text); counts(n) {
			got = append(got, n)
		}
	}
	if o.Helper(); !slices.Equal(got, want) {
		o.Fatalf("out has %v, not %v", got, want)
	}
}
