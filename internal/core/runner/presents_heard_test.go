package runner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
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

func TestAReaderGetsAPresentValueThroughAStateThatItSharesWithOneThatHasHeard(t *testing.T) {
	if t.Parallel(); known.Bug(t, "out has , not 7") {
		return
	}
	const source = plainDoors + `changed "it" { from = doors }; output "panel" { from = [it, window] }; output "out" { from = it }`
	o := newOwner(t, source)
	o.put(withWindow(source))
	o.shows("out", "7")
}

func TestAWithheldValueFollowsOlderOnesThatAreStuckInFrontOfTheJoin(t *testing.T) {
	if t.Parallel(); known.Bug(t, "chime has 7 1, not 1 7") {
		return
	}
	o := newOwner(t, heardWindow)
	o.sleep("doors")
	o.tellLater("front", "1")
	o.put(withWindow(heardWindow))
	o.sleep("")
	o.shows("chime", "1 7")
}
