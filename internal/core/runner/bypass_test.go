package runner

import (
	"fmt"
	"testing"
	"time"
)

// See journal/bugs/join-and-bypass-swap.md and other-sources-wait-at-a-meeting.md.

const bypassedDoors = twoDoors + `map "same" {; from = far; to = value;}; map "warning" {; from = same; to = -value;};`

func TestAPathThroughAJoinStaysAheadOfALongerOneAroundIt(t *testing.T) {
	t.Parallel()
	for _, absent := range [][]string{{"far"}, {"far", "panel"}} {
		o := newOwner(t, bypassedDoors+doorChime+`output "panel" { from = [doors, warning] }`)
		o.without(absent...)
		o.tellLater("front", "1")
		o.tellLater("back", "2")
		o.shows("chime", "2")
		o.without()
		o.shows("panel", "2 1 -1")
	}
}

func TestAValueThatPassedAStuckOneStaysBehindAThirdSource(t *testing.T) {
	t.Parallel()
	for _, rest := range []string{
		`merge "it" { from = [doors, warning, bell] }; output "panel" { from = it }`,
		`merge "it" { from = [doors, bell] }; output "panel" { from = [it, later] }; map "later" {; from = warning; to = value;}`,
	} {
		o := newOwner(t, bypassedDoors+`input "bell" { type = int };`+rest)
		o.without("far", "it")
		for n, input := range []string{"front", "bell", "back", "bell", "bell", "back"} {
			o.tellLater(input, fmt.Sprint(n+1))
		}
		o.without("panel")
		o.without()
		o.shows("panel", "2 3 4 5 6 1 -1")
	}
}

func TestAValueThatPassedAStuckOneKeepsItsTime(t *testing.T) {
	t.Parallel()
	o := newOwner(t, bypassedDoors+`delay "it" {; from = [doors, warning]; for = "5s";}; output "panel" { from = it }`)
	o.without("far")
	o.tellLater("front", "1")
	o.live(o.now + int64(time.Minute))
	o.tellLater("back", "2")
	o.live(o.now + int64(4*time.Second))
	o.shows("panel", "")
	o.live(o.now + int64(2*time.Second))
	o.shows("panel", "2")
}

func TestAnotherSourcePassesAMeetingWhoseBypassIsStuck(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"unplaced", "paused"} {
		o := newOwner(t, `input "smoke" { type = int }; input "photos" { type = int }; filter "faces" {; from = photos; when = value > 1;};
			map "cars" {; from = photos; to = value;}; merge "urgent" { from = [smoke, faces] }; output "out" { from = [urgent, cars] }`)
		end := outages[how](o, "cars")
		o.rest()
		o.tellLater("photos", "1")
		o.tellLater("smoke", "2")
		o.shows("out", "2")
		end()
		o.rest()
		o.shows("out", "2 1")
	}
}

// passStrictJoin has the back door pass the front one, where both also reach the panel through the component it.
func passStrictJoin(t *testing.T, it string) *owner {
	o := newOwner(t, twoDoors+`map "text" {; from = doors; to = value;}; output "chime" { from = text }; output "panel" { from = [text, warning] };
		map "warning" {; from = it; to = -value;};`+it)
	o.without("far")
	o.tellLater("front", "1")
	o.tellLater("back", "2")
	o.shows("chime", "2")
	o.without()
	return o
}

const secondJoin = `merge "it" { from = [far, back] }`

func TestASirenDoesNotWaitWithAStrictJoin(t *testing.T) {
	t.Parallel()
	for _, it := range []string{secondJoin, `variable "armed" { start = true }; gate "it" {; from = [far, back]; by = armed;}`} {
		passStrictJoin(t, it).shows("chime", "2 1")
	}
}

func TestAnotherSourceDoesNotWaitThoughItsOwnPathsMeetToo(t *testing.T) {
	t.Parallel()
	o := newOwner(t, twoDoors+`map "warning" {; from = [far, back]; to = -value;}; output "panel" { from = [doors, warning] }`)
	o.without("far")
	o.tellLater("front", "1")
	o.tellLater("back", "2")
	o.shows("panel", "2 -2")
}
