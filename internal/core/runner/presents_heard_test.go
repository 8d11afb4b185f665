package runner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// See journal/bugs/other-reader-voids-present.md.

const heardWindow = plainDoors + doorChime + `output "panel" { from = [doors, window] };`

func TestAReaderOfAJoinGetsAPresentValueThatAnotherHasHeard(t *testing.T) {
	t.Parallel()
	const panel = `output "panel" { from = [it, window] }; output "out" { from = it };`
	for name, c := range map[string]struct{ source, want string }{
		"at once":          {plainDoors + strings.ReplaceAll(panel, "it", "doors"), "7 8"},
		"by a shared map":  {plainDoors + panel + `map "it" {; from = doors; to = -value;}`, "-7 -8"},
		"by two paths":     {plainDoors + panel + `map "less" {; from = doors; to = -value;}; merge "it" { from = [doors, less] }`, "7 -7 8 -8"},
		"unless filtered":  {plainDoors + panel + `filter "it" {; from = doors; when = value > 7;}`, "8"},
		"by its own state": {heardWindow + `fold "it" {; from = doors; start = 0; next = state + value;}; output "out" { from = it }`, "7 15"},
		"in a field": {heardWindow + `combine "both" { from = { a = doors, b = one } }; variable "one" { start = 1 };
			map "it" {; from = both; to = value.a + value.b;}; output "out" { from = it }`, "8 9"},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t, c.source)
			o.put(withWindow(c.source))
			o.shows("panel", "7")
			o.restart()
			o.put(withWindow(c.source) + `; input "more" { type = int }`)
			o.tellLater("window", "8")
			o.shows("out", c.want)
		})
	}
}

func TestAGateIsSteeredByAPresentValueThatAnotherReaderHasHeard(t *testing.T) {
	t.Parallel()
	const source = heardWindow + `input "in" { type = int }; gate "it" {; from = in; by = doors; when = latest == 7;}; output "out" { from = it }`
	o := newOwner(t, source)
	o.tellLater("front", "1")
	o.put(withWindow(source))
	o.tellLater("in", "5")
	o.shows("out", "5")
}

func TestEachReaderOfAJoinGetsOnlyThePresentValueThatItLacks(t *testing.T) {
	t.Parallel()
	const source = heardWindow + `variable "hatch" { start = 9 }; output "loft" { from = [doors, hatch] }`
	o := newOwner(t, source)
	o.put(strings.Replace(source, "[front, back]", "[front, back, window, hatch]", 1))
	o.shows("chime", "7 9")
	o.shows("panel", "7 9")
	o.shows("loft", "9 7")
}

func TestAbsencesChangeNothingThatAJoinWithholds(t *testing.T) {
	t.Parallel()
	const source = heardWindow + `variable "hatch" { start = 9 }; output "loft" { from = [doors, hatch] }`
	for _, absent := range []string{"", "chime", "doors", "panel"} {
		t.Run(fmt.Sprint("without ", absent), func(t *testing.T) {
			o := newOwner(t, source)
			o.sleep(absent)
			o.put(withWindow(source))
			o.put(strings.Replace(source, "[front, back]", "[front, back, window, hatch]", 1))
			o.tellLater("window", "8")
			o.sleep("")
			o.shows("chime", "7 9 8")
			o.shows("panel", "7 9 8 8")
		})
	}
}

func TestADeployNamesAReaderThatASharedStateKeepsFromAPresentValue(t *testing.T) {
	t.Parallel()
	const panel, out = `output "panel" { from = [it, window] };`, `output "out" { from = it }`
	const changed = `changed "it" { from = doors };`
	for name, c := range map[string]struct{ rest, asks, gets string }{
		"behind the join":    {rest: changed + panel + out, asks: "out"},
		"a timer":            {rest: `debounce "it" {; from = doors; for = "1s";};` + panel + out, asks: "out"},
		"the join itself":    {rest: `changed "it" { from = [front, back] };` + panel + out, asks: "out"},
		"a further block":    {rest: changed + panel + `map "on" {; from = it; to = value;}; output "out" { from = on }`, asks: "on"},
		"nobody has heard":   {rest: changed + out, gets: "7"},
		"all have heard":     {rest: changed + panel + `output "out" { from = [it, window] }`, gets: "7"},
		"a state of its own": {rest: changed + `output "panel" { from = [doors, window] };` + out, gets: "7"},
	} {
		t.Run(name, func(t *testing.T) {
			source := plainDoors + c.rest
			o, edited := newOwner(t, source), strings.ReplaceAll(source, "[front, back]", "[front, back, window]")
			o.asks(edited, c.asks)
			o.put(edited)
			o.live(o.now + int64(time.Minute))
			o.shows("out", c.gets)
		})
	}
}

func TestASharedStateDoesNotRepeatAPresentValueForAReaderThatHasHeard(t *testing.T) {
	t.Parallel()
	for _, it := range []string{`changed "it" { from = doors };`, `debounce "it" {; from = doors; for = "1s";};`} {
		source := plainDoors + it + `output "lock" { from = [it, window] }; output "out" { from = it }`
		o := newOwner(t, source)
		o.put(strings.Replace(withWindow(source), "[it, window]", "it", 1))
		o.live(o.now + int64(time.Minute))
		o.shows("lock", "7")
	}
}

func TestAWithheldValueFollowsOlderOnesThatAreStuckInFrontOfTheJoin(t *testing.T) {
	t.Parallel()
	o := newOwner(t, heardWindow)
	o.sleep("doors")
	o.tellLater("front", "1")
	o.put(withWindow(heardWindow))
	o.sleep("")
	o.shows("chime", "1 7")
}

// putScattered is put while a component has no host, and the others have any.
func (o *owner) putScattered(source, absent string) {
	o.running = o.checked(source, false)
	o.now += int64(time.Millisecond)
	o.command(record.Command{Deploy: &record.Deploy{Program: o.running}})
	o.config.Instances = program.Load(o.running, o.kinds)
	o.scatter(absent)
}

func (o *owner) scatter(absent string) {
	for _, c := range o.running.Components {
		if o.placement = append(o.placement, byte(1+o.random.IntN(3))); strings.TrimSuffix(c.Name, ".twin") == absent {
			o.placement[len(o.placement)-1] = 0
		}
	}
	o.now += int64(2 * time.Second)
	o.replan(3)
	o.runUntil(o.now)
}

// Without the panel, the join emits the present value itself.
func TestAWithheldValueHasThePlaceThatTheJoinWouldHaveGivenIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const source = plainDoors + `map "far" {; from = doors; to = value;}; map "near" {; from = far; to = value;}; input "smoke" { type = int };
		fold "sum" {; from = near; start = 0; next = 10 * state + value;}; output "sums" { from = sum }; output "siren" { from = [near, smoke] };
		gate "loud" {; from = smoke; by = sum; when = latest % 10 == 7;}; output "alarms" { from = loud };`
	for seed := range uint64(120) {
		absent, panel := []string{"doors", "far", "near"}[seed%3], []string{"", `output "panel" { from = [near, window] };`}[seed/3%2]
		o := newOwner(t, source+panel)
		o.random = rand.New(rand.NewPCG(seed, 5))
		o.scatter(absent)
		o.tellLater("front", "1")
		if o.putScattered(withWindow(source+panel), absent); seed/6%2 == 0 {
			o.putScattered(withWindow(source+panel)+`input "more" { type = int }`, absent)
		}
		o.tellLater("smoke", "9")
		o.tellLater("back", "2")
		o.shows("siren", "9")
		o.scatter("")
		o.shows("siren", "9 1 7 2")
		o.shows("sums", "1 17 172")
		o.shows("alarms", "9")
	}
}

func TestAWithheldValueFillsASlotAfterOlderOnesThatAreStuck(t *testing.T) {
	t.Parallel()
	const source = heardWindow + `input "in" { type = int }; gate "it" {; from = in; by = doors; when = latest == 7;}; output "out" { from = it }`
	for seed := range uint64(20) {
		o := newOwner(t, source)
		o.random = rand.New(rand.NewPCG(seed, 5))
		o.scatter("doors")
		o.tellLater("front", "1")
		o.putScattered(withWindow(source), "doors")
		o.scatter("")
		o.tellLater("in", "5")
		o.shows("out", "5")
	}
}

func TestAWithheldValueDoesNotWaitForAnotherSourceOfARunningJoin(t *testing.T) {
	t.Parallel()
	source := strings.Replace(heardWindow, `input "front" { type = int }`, `input "photos" { type = int }; map "front" {; from = photos; to = value;}`, 1)
	o := newOwner(t, source)
	o.scatter("front")
	o.tellLater("photos", "1")
	o.putScattered(withWindow(source), "front")
	o.shows("chime", "7")
}

// chimeBesideSmoke has another newly connected source emit while the chime's withheld value waits.
func chimeBesideSmoke(t *testing.T, seed uint64) string {
	const source = heardWindow + `; variable "smoke" { start = 100 };`
	o := newOwner(t, source)
	o.random = rand.New(rand.NewPCG(seed, 5))
	o.scatter("doors")
	if o.tellLater("front", "1"); seed%2 == 1 {
		o.putScattered(withWindow(source), "doors")
	}
	o.putScattered(strings.Replace(withWindow(source), `"chime" { from = doors }`, `"chime" { from = [doors, smoke] }`, 1), "doors")
	o.tellLater("smoke", "101")
	o.scatter("")
	return o.printed("chime")
}

func TestAWithheldValueOutlastsAValueOfAnotherNewSource(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		if got := chimeBesideSmoke(t, seed); strings.Join(slices.Sorted(strings.FieldsSeq(got)), " ") != "1 100 101 7" {
			t.Fatalf("seed %d: chime has %s", seed, got)
		}
	}
}

func TestADeployAsksBeforeAnotherNewSourceCouldTakeAWithheldValuePastStuckOnes(t *testing.T) {
	t.Parallel()
	const source = heardWindow + `; variable "smoke" { start = 100 };`
	edited := strings.Replace(withWindow(source), `"chime" { from = doors }`, `"chime" { from = [doors, smoke] }`, 1)
	for _, twoDeploys := range []bool{false, true} {
		t.Run(fmt.Sprint(twoDeploys), func(t *testing.T) {
			o := newOwner(t, source)
			o.scatter("doors")
			o.tellLater("front", "1")
			o.asks(withWindow(source), "")
			if twoDeploys {
				o.putScattered(withWindow(source), "doors")
			}
			o.asks(edited, "chime")
			o.scatter("")
			o.asks(edited, "")
			o.putScattered(edited, "")
			o.tellLater("smoke", "101")
			o.shows("chime", "1 7 100 101")
		})
	}
}
